#include "transfer/flow/slice_sums.h"

namespace plasmid {

std::optional<TiedBlock> SliceSums::tie(const Copy& copy, std::uint32_t block) {
  const Layout layout = copy.layout();
  const Bytes stored = store_.bytes(copy);
  const TiedBlock tied{layout.extent(block).of(stored),
                       layout.expected(stored, copy.checksum, block)};
  if (block == layout.root()) return tied;
  if (std::exchange(lists_checked_at_, context_.now) != context_.now) sound_lists_.clear();
  const std::pair list(copy.storage().extent.offset, copy.checksum);
  if (sound_lists_.contains(list)) return tied;
  if (!layout.is_intact(stored, copy.checksum, layout.root())) return std::nullopt;
  sound_lists_.insert(list);
  return tied;
}

std::optional<std::uint64_t> SliceSums::sum_of(const TiedBlock& block, Extent slice) {
  if (slice.length == block.bytes.size()) return block.sum;
  if (sum_of_block_ != block.sum || block_.size() != block.bytes.size()) {
    block_.assign(block.bytes.begin(), block.bytes.end());
    sum_of_block_ = checksum_of(block_);
    if (sum_of_block_ != block.sum) return std::nullopt;
  }
  return checksum_of(slice.of(Bytes(block_)));
}

void SliceSums::end_round() {
  if (!sound_lists_.empty()) sound_lists_.clear();
  sum_of_block_.reset();
}

}  // namespace plasmid
