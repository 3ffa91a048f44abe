#include "base/layout.h"

#include <algorithm>

#include "base/bytes.h"

namespace plasmid {
namespace {

// A swarm wants thousands of blocks, each large enough to be worth its messages. It keeps a dozen
// in flight, and small reads queue behind those, so a dozen are about a millisecond of a fast link.
// Blocks are larger only where their list would otherwise be too long.
std::uint64_t block_size_for(std::uint64_t size) {
  // With its frame's head this fits the largest packet that the kernel builds, where 64 KiB would
  // leave a tail for a second one.
  constexpr std::uint64_t kUnit = 60 * kKiB;
  constexpr std::uint64_t kWantedBlocks = 6000;
  constexpr std::uint64_t kUsualMostUnits = 2;
  constexpr std::uint64_t kMostBlocks = 8 * kUnit / kSumBytes;  // The list is a block too.
  const std::uint64_t units = (size + kUnit - 1) / kUnit;
  const std::uint64_t usual = std::clamp<std::uint64_t>(units / kWantedBlocks, 1, kUsualMostUnits);
  return kUnit * std::max(usual, (units + kMostBlocks - 1) / kMostBlocks);
}

}  // namespace

void Layout::cut_into_blocks() {
  block_size_ = block_size_for(size_);
  data_blocks_ = static_cast<std::uint32_t>((size_ + block_size_ - 1) / block_size_);
}

Extent Layout::extent(std::uint32_t block) const {
  if (block == data_blocks_) return {round_up(size_, kPage), data_blocks_ * kSumBytes};
  const std::uint64_t offset = block * block_size_;
  return {offset, std::min(block_size_, size_ - offset)};
}

std::uint64_t Layout::expected(Bytes stored, std::uint64_t ref_checksum,
                               std::uint32_t block) const {
  if (block == root()) return ref_checksum;
  return load<std::uint64_t>(extent_of_sum(block).of(stored));
}

void Layout::add_sum(MutableBytes stored, std::uint32_t block) const {
  const std::uint64_t sum = checksum_of(extent(block).of(stored));
  std::ranges::copy(bytes_of(sum), extent_of_sum(block).of(stored).begin());
}

bool Layout::is_intact(Bytes stored, std::uint64_t ref_checksum, std::uint32_t block) const {
  return checksum_of(extent(block).of(stored)) == expected(stored, ref_checksum, block);
}

std::optional<std::uint32_t> Layout::find_damage(Bytes stored, std::uint64_t ref_checksum,
                                                 std::uint32_t first, std::uint32_t end) const {
  if (first == 0 && !is_intact(stored, ref_checksum, root())) return root();
  for (std::uint32_t block = first; block < end && block != root(); ++block) {
    if (!is_intact(stored, ref_checksum, block)) return block;
  }
  return std::nullopt;
}

std::optional<std::uint32_t> Layout::audit(Bytes stored, std::uint64_t ref_checksum,
                                           std::uint32_t block) const {
  if (!is_intact(stored, ref_checksum, root())) return root();
  if (block != root() && !is_intact(stored, ref_checksum, block)) return block;
  return std::nullopt;
}

std::uint64_t add_checksums(MutableBytes stored, std::uint64_t size) {
  const Layout layout(size);
  for (std::uint32_t block = 0; block < layout.root(); ++block) layout.add_sum(stored, block);
  return checksum_of(layout.extent(layout.root()).of(stored));
}

}  // namespace plasmid
