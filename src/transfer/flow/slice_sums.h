// The one place that vouches for a slice: a part of a block, for which an object's list has no
// checksum. A slice is tied to the ref by a chain. The list hashes to the ref's checksum, the block
// hashes to its entry in the list, and the slice is hashed in a private copy of that block.
//
// Whoever takes the slice from the store then compares it with that checksum, so damage shows
// whenever it strikes. See journal/ranges.md.
#pragma once

#include <optional>

#include "cluster/context.h"
#include "store/store.h"

namespace plasmid {

// The bytes of a block, which may be damaged, and what the ref says that they must hash to.
struct TiedBlock {
  Bytes bytes;
  std::uint64_t sum;
};

class SliceSums {
 public:
  SliceSums(const Context& context, const Store& store) : context_(context), store_(store) {}

  // Nothing if the copy's list is damaged. REQUIRES: that and the block are in memory.
  std::optional<TiedBlock> tie(const Copy& copy, std::uint32_t block);
  // The checksum that the slice had when its object was sealed. Nothing if the block is damaged.
  std::optional<std::uint64_t> sum_of(const TiedBlock& block, Extent slice);

  // Within a round, the slices of one list or block share its check.
  void end_round();

 private:
  const Context& context_;
  const Store& store_;
  Set<std::pair<std::uint64_t, std::uint64_t>> sound_lists_;  // Copies' offsets and checksums.
  Time lists_checked_at_;
  Buffer block_;
  std::optional<std::uint64_t> sum_of_block_;
};

}  // namespace plasmid
