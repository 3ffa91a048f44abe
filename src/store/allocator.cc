#include "store/allocator.h"

#include <iterator>

namespace plasmid {

Allocator::Allocator(std::uint64_t capacity) : capacity_(capacity / kGranule * kGranule) {
  add_hole({0, capacity_});
}

std::optional<Extent> Allocator::allocate(std::uint64_t length, std::uint64_t alignment) {
  auto best = by_length_.lower_bound({length, 0});
  if (best != by_length_.end() &&
      round_up(best->second, alignment) + length > best->second + best->first) {
    best = by_length_.lower_bound({length + alignment - kGranule, 0});  // Fits wherever it starts.
  }
  if (best == by_length_.end()) return std::nullopt;

  const Extent hole{best->second, best->first};
  const Extent taken{round_up(hole.offset, alignment), length};
  remove_hole(hole);
  add_hole({hole.offset, taken.offset - hole.offset});
  add_hole({taken.end(), hole.end() - taken.end()});
  used_ += length;
  return taken;
}

Extent Allocator::release(Extent extent) {
  used_ -= extent.length;
  if (auto after = length_by_offset_.find(extent.end()); after != length_by_offset_.end()) {
    extent.length += after->second;
    remove_hole({after->first, after->second});
  }
  if (auto next = length_by_offset_.lower_bound(extent.offset); next != length_by_offset_.begin()) {
    const Extent before{std::prev(next)->first, std::prev(next)->second};
    if (before.end() == extent.offset) {
      extent = {before.offset, before.length + extent.length};
      remove_hole(before);
    }
  }
  add_hole(extent);
  return extent;
}

Extent Allocator::slide_down(Extent extent) {
  const Extent hole = release(extent);
  remove_hole(hole);
  add_hole({hole.offset + extent.length, hole.length - extent.length});
  used_ += extent.length;
  return {hole.offset, extent.length};
}

void Allocator::add_hole(Extent hole) {
  if (hole.length == 0) return;
  length_by_offset_.emplace(hole.offset, hole.length);
  by_length_.emplace(hole.length, hole.offset);
}

void Allocator::remove_hole(Extent hole) {
  length_by_offset_.erase(hole.offset);
  by_length_.erase({hole.length, hole.offset});
}

}  // namespace plasmid
