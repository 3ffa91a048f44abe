// Hands out ranges of the store. It picks the smallest hole that fits, and of those the lowest, and
// joins neighbouring holes on release. Its records are in the node's private memory and not in the
// store, so no worker can damage them.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/layout.h"
#include "store/sorted_pairs.h"

namespace plasmid {

class Allocator {
 public:
  explicit Allocator(std::uint64_t capacity);

  // REQUIRES: both are multiples of kGranule, and neither is zero.
  std::optional<Extent> allocate(std::uint64_t length, std::uint64_t alignment = kGranule);
  // The hole that allocate() would use.
  std::optional<Extent> best_fit(std::uint64_t length, std::uint64_t alignment = kGranule) const;
  // REQUIRES: `hole` is one of the holes, and `part` lies within it.
  void take(Extent hole, Extent part);
  // REQUIRES: it lies within a hole.
  void take(Extent part);
  // Returns the hole that the extent has become part of.
  Extent release(Extent extent);

  // The hole that ends at `offset`. Empty if there is none.
  Extent hole_before(std::uint64_t offset) const;
  // The first hole that starts at `offset` or later.
  std::optional<Extent> hole_from(std::uint64_t offset) const;
  // These two go through the holes by falling length.
  std::optional<Extent> largest_hole() const { return next_smaller_hole({capacity_, capacity_}); }
  std::optional<Extent> next_smaller_hole(Extent hole) const;

  std::uint64_t capacity() const { return capacity_; }
  std::uint64_t used() const { return used_; }

 private:
  void add_hole(Extent hole);
  void remove_hole(Extent hole);

  std::uint64_t capacity_;
  std::uint64_t used_ = 0;
  SortedPairs by_offset_;  // (offset, length)
  SortedPairs by_length_;  // (length, offset)
};

}  // namespace plasmid
