// A list of unpinned copies, least recently used first.
//
// The compactor needs to find copies by where they lie instead, and no put should pay for that. So
// copies are *indexed* only when it asks: each is moved, by the same hook, to a list for its region
// of the store. Indexed copies lose their order among themselves, but all count as older than the
// copies that were used since.
#pragma once

#include <cstdint>
#include <vector>

#include "store/copy.h"

namespace plasmid {

class LruList {
 public:
  explicit LruList(std::uint64_t capacity);
  LruList(const LruList&) = delete;
  LruList& operator=(const LruList&) = delete;
  // A dropped copy that still has adopters belongs to its list.
  ~LruList();

  // A copy leaves by unlinking itself.
  void add(Copy& copy) { unindexed_.push_back(copy); }
  Copy* oldest();  // Null if there is none.

  // Indexes at most so many, and says how many.
  std::uint64_t index_oldest(std::uint64_t most);
  bool is_indexed() const { return unindexed_.empty(); }
  // Files an indexed copy under its new region, after it has been moved.
  void index(Copy& copy);

  // Of the region that `offset` is in.
  std::uint64_t region_end(std::uint64_t offset) const {
    return ((offset >> shift_) + 1) << shift_;
  }
  // Adds the indexed copies that start between `offset` and region_end(offset).
  void collect_from(std::uint64_t offset, std::vector<Copy*>& copies);

 private:
  std::uint64_t capacity_;
  int shift_;
  List<Copy> unindexed_;
  std::vector<List<Copy>> regions_;  // Empty until something is indexed.
  std::size_t first_in_use_ = 0;     // None before it has a copy.
};

}  // namespace plasmid
