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
  take(hole, taken);
  return taken;
}

void Allocator::take(Extent hole, Extent part) {
  reshape_hole(hole, {part.end(), hole.end() - part.end()});
  add_hole({hole.offset, part.offset - hole.offset});
  used_ += part.length;
}

Extent Allocator::release(Extent extent) {
  used_ -= extent.length;
  const auto next = length_by_offset_.lower_bound(extent.offset);
  Extent before{extent.offset, 0};
  Extent after{extent.end(), 0};
  if (next != length_by_offset_.end() && next->first == after.offset) after.length = next->second;
  if (next != length_by_offset_.begin()) {
    const Extent previous{std::prev(next)->first, std::prev(next)->second};
    if (previous.end() == extent.offset) before = previous;
  }
  const Extent joined{before.offset, after.end() - before.offset};
  if (before.length > 0 && after.length > 0) remove_hole(after);
  if (joined.length == extent.length) {
    add_hole(joined);
  } else {
    reshape_hole(before.length > 0 ? before : after, joined);
  }
  return joined;
}

Extent Allocator::hole_before(std::uint64_t offset) const {
  const auto next = length_by_offset_.lower_bound(offset);
  if (next == length_by_offset_.begin()) return {offset, 0};
  const Extent hole{std::prev(next)->first, std::prev(next)->second};
  return hole.end() == offset ? hole : Extent{offset, 0};
}

void Allocator::add_hole(Extent hole) {
  if (hole.length == 0) return;
  length_by_offset_.emplace(hole.offset, hole.length);
  by_length_.emplace(hole.length, hole.offset);
}

// As removing one and adding the other, but without a trip to the heap.
void Allocator::reshape_hole(Extent from, Extent to) {
  if (to.length == 0) return remove_hole(from);
  auto by_offset = length_by_offset_.extract(from.offset);
  by_offset.key() = to.offset;
  by_offset.mapped() = to.length;
  length_by_offset_.insert(std::move(by_offset));
  auto by_length = by_length_.extract({from.length, from.offset});
  by_length.value() = {to.length, to.offset};
  by_length_.insert(std::move(by_length));
}

void Allocator::remove_hole(Extent hole) {
  length_by_offset_.erase(hole.offset);
  by_length_.erase({hole.length, hole.offset});
}

}  // namespace plasmid
