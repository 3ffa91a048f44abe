// Unpinned copies, least recently used first.
//
// The compactor needs them by where they lie instead, and no put should pay for that. So it has
// them *filed*: moved, by the same hook, to a list for each region of the store. Those that are
// filed lose their order among themselves, but stay ahead of all that were used since.
#pragma once

#include <cstdint>
#include <vector>

#include "store/copy.h"

namespace plasmid {

class Shelf {
 public:
  explicit Shelf(std::uint64_t capacity);
  Shelf(const Shelf&) = delete;
  Shelf& operator=(const Shelf&) = delete;
  // A dropped copy that still has adopters belongs to its shelf.
  ~Shelf();

  // A copy leaves by unlinking itself.
  void add(Copy& copy) { unfiled_.push_back(copy); }
  Copy* oldest();  // Null if there is none.

  // Files at most so many, and says how many.
  std::uint64_t file_oldest(std::uint64_t most);
  bool is_filed() const { return unfiled_.empty(); }
  // For a filed copy that has been moved.
  void file(Copy& copy);

  // Of the region that `offset` is in.
  std::uint64_t region_end(std::uint64_t offset) const {
    return ((offset >> shift_) + 1) << shift_;
  }
  // Adds the filed copies that start between `offset` and region_end(offset).
  void collect_from(std::uint64_t offset, std::vector<Copy*>& copies);

 private:
  std::uint64_t capacity_;
  int shift_;
  List<Copy> unfiled_;
  std::vector<List<Copy>> regions_;  // Empty until something is filed.
  std::size_t first_in_use_ = 0;     // None before it has a copy.
};

}  // namespace plasmid
