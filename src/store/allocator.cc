#include "store/allocator.h"

#include "base/check.h"

namespace plasmid {
namespace {

// Holes are recorded in granules, so that 32 bits do for the first 256 GiB.
SortedPairs::Pair granules(std::uint64_t first, std::uint64_t second) {
  return {round_up(first, kGranule) / kGranule, second / kGranule};
}

std::optional<SortedPairs::Pair> bytes(const std::optional<SortedPairs::Pair>& pair) {
  if (!pair) return std::nullopt;
  return SortedPairs::Pair{pair->first * kGranule, pair->second * kGranule};
}

}  // namespace

Allocator::Allocator(std::uint64_t capacity) : capacity_(capacity / kGranule * kGranule) {
  add_hole({0, capacity_});
}

std::optional<Extent> Allocator::best_fit(std::uint64_t length, std::uint64_t alignment) const {
  auto best = bytes(by_length_.at_least(granules(length, 0)));
  if (best && round_up(best->second, alignment) + length > best->second + best->first) {
    best = bytes(by_length_.at_least(
        granules(length + alignment - kGranule, 0)));  // Fits wherever it starts.
  }
  if (!best) return std::nullopt;
  return Extent{best->second, best->first};
}

std::optional<Extent> Allocator::allocate(std::uint64_t length, std::uint64_t alignment) {
  const std::optional<Extent> hole = best_fit(length, alignment);
  if (!hole) return std::nullopt;
  const Extent taken{round_up(hole->offset, alignment), length};
  take(*hole, taken);
  return taken;
}

void Allocator::take(Extent hole, Extent part) {
  remove_hole(hole);
  add_hole({part.end(), hole.end() - part.end()});
  add_hole({hole.offset, part.offset - hole.offset});
  used_ += part.length;
}

void Allocator::take(Extent part) {
  const auto hole =
      bytes(by_offset_.below(granules(part.offset + kGranule, 0))).value_or(SortedPairs::Pair{});
  check(part.end() <= hole.first + hole.second, "only free bytes are taken");
  take({hole.first, hole.second}, part);
}

Extent Allocator::release(Extent extent) {
  used_ -= extent.length;
  const Extent before = hole_before(extent.offset);
  const std::optional<Extent> next = hole_from(extent.end());
  const Extent after = next && next->offset == extent.end() ? *next : Extent{extent.end(), 0};
  const Extent joined{before.offset, after.end() - before.offset};
  remove_hole(before);
  remove_hole(after);
  add_hole(joined);
  return joined;
}

Extent Allocator::hole_before(std::uint64_t offset) const {
  const auto previous = bytes(by_offset_.below(granules(offset, 0)));
  if (!previous || previous->first + previous->second != offset) return {offset, 0};
  return {previous->first, previous->second};
}

std::optional<Extent> Allocator::hole_from(std::uint64_t offset) const {
  const auto next = bytes(by_offset_.at_least(granules(offset, 0)));
  if (!next) return std::nullopt;
  return Extent{next->first, next->second};
}

std::optional<Extent> Allocator::next_smaller_hole(Extent hole) const {
  const auto next = bytes(by_length_.below(granules(hole.length, hole.offset)));
  if (!next) return std::nullopt;
  return Extent{next->second, next->first};
}

void Allocator::add_hole(Extent hole) {
  if (hole.length == 0) return;
  by_offset_.insert(granules(hole.offset, hole.length));
  by_length_.insert(granules(hole.length, hole.offset));
}

void Allocator::remove_hole(Extent hole) {
  if (hole.length == 0) return;
  by_offset_.erase(granules(hole.offset, hole.length));
  by_length_.erase(granules(hole.length, hole.offset));
}

}  // namespace plasmid
