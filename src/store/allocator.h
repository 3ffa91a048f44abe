// Hands out ranges of the store. It picks the smallest hole that fits, and of those the lowest, and
// joins neighbouring holes on release. Its records are in the node's private memory and not in the
// store, so no worker can damage them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "base/layout.h"

namespace plasmid {

class Allocator {
 public:
  explicit Allocator(std::uint64_t capacity);

  // REQUIRES: both are multiples of kGranule, and neither is zero.
  std::optional<Extent> allocate(std::uint64_t length, std::uint64_t alignment = kGranule);
  // REQUIRES: `hole` is one of the holes, and `part` lies within it.
  void take(Extent hole, Extent part);
  // Returns the hole that the extent has become part of.
  Extent release(Extent extent);

  // The hole that ends at `offset`. Empty if there is none.
  Extent hole_before(std::uint64_t offset) const;
  const std::map<std::uint64_t, std::uint64_t>& holes() const { return length_by_offset_; }

  std::uint64_t capacity() const { return capacity_; }
  std::uint64_t used() const { return used_; }

 private:
  void add_hole(Extent hole);
  void reshape_hole(Extent from, Extent to);
  void remove_hole(Extent hole);

  std::uint64_t capacity_;
  std::uint64_t used_ = 0;
  std::map<std::uint64_t, std::uint64_t> length_by_offset_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> by_length_;  // (length, offset)
};

}  // namespace plasmid
