// How an object is cut into blocks and checked. The layout follows from the object's size alone, so
// every node works out the same one.
//
// A small object is one block, and the ref's checksum is that block's. A large object is followed
// in the store by the list of its blocks' checksums, and the ref's checksum covers that list. The
// list is numbered as one more block, called the root, so it is announced, granted and checked like
// the others. It starts on a new page, so that the bytes before it can be files.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/units.h"

namespace plasmid {

// Every object starts on a multiple of this: a cache line.
inline constexpr std::uint64_t kGranule = 64;
inline constexpr std::uint64_t kPage = 4 * kKiB;
inline constexpr std::uint64_t kHugePage = 2 * kMiB;
inline constexpr std::uint64_t kSumBytes = sizeof(std::uint64_t);  // Of one checksum.

// The pages that lie wholly within `extent`. There may be none.
inline Extent whole_pages(Extent extent, std::uint64_t page) {
  const std::uint64_t first = round_up(extent.offset, page);
  const std::uint64_t end = extent.end() / page * page;
  return {first, end - std::min(end, first)};
}
inline Extent whole_huge_pages(Extent extent) { return whole_pages(extent, kHugePage); }

class Layout {
 public:
  static constexpr std::uint64_t kLargestSmallObject = 256 * kKiB;
  static constexpr std::uint64_t kLargestObject = std::uint64_t{1} << 44;

  // A size beyond kLargestObject is laid out as that, which no store holds.
  explicit Layout(std::uint64_t size) : size_(std::min(size, kLargestObject)), block_size_(size_) {
    if (!is_small()) cut_into_blocks();
  }

  bool is_small() const { return size_ <= kLargestSmallObject; }
  std::uint64_t block_size() const { return block_size_; }
  std::uint32_t data_blocks() const { return data_blocks_; }
  std::uint32_t all_blocks() const { return is_small() ? 1 : data_blocks_ + 1; }

  // The block that the ref's checksum covers: the list, or all of a small object.
  std::uint32_t root() const { return all_blocks() - 1; }

  // Relative to the start of the object. REQUIRES: block < all_blocks()
  Extent extent(std::uint32_t block) const;

  // Where the list has the checksum of a data block. REQUIRES: !is_small()
  Extent extent_of_sum(std::uint32_t block) const {
    return {extent(root()).offset + (block * kSumBytes), kSumBytes};
  }
  // The object's size together with its list of checksums.
  std::uint64_t stored_size() const { return is_small() ? size_ : extent(root()).end(); }

  // The room that the object takes in a store. It is never zero, so that an offset names one
  // object.
  std::uint64_t footprint(std::uint64_t alignment = kGranule) const {
    return round_up(std::max<std::uint64_t>(stored_size(), 1), alignment);
  }

  // What `block` must hash to. REQUIRES: unless it is the root, `stored` has a checked root.
  std::uint64_t expected(Bytes stored, std::uint64_t ref_checksum, std::uint32_t block) const;

  // Puts a data block's checksum in the list. REQUIRES: !is_small()
  void add_sum(MutableBytes stored, std::uint32_t block) const;

  // Hashes one block. It has the same requirement as expected().
  bool is_intact(Bytes stored, std::uint64_t ref_checksum, std::uint32_t block) const;

  // These hash blocks of a `stored` object, and give the first that is damaged. The root always
  // goes before the blocks that are checked against it.
  //
  // A whole object can be checked in steps, each over the data blocks from `first` up to `end`. The
  // step that starts at zero includes the root.
  std::optional<std::uint32_t> find_damage(Bytes stored, std::uint64_t ref_checksum,
                                           std::uint32_t first, std::uint32_t end) const;
  // One block, which may be the root.
  std::optional<std::uint32_t> audit(Bytes stored, std::uint64_t ref_checksum,
                                     std::uint32_t block) const;

 private:
  void cut_into_blocks();

  std::uint64_t size_;
  std::uint64_t block_size_;
  std::uint32_t data_blocks_ = 1;
};

// For an object that was written in place: adds its list of checksums, and returns the ref's.
std::uint64_t add_checksums(MutableBytes stored, std::uint64_t size);

}  // namespace plasmid
