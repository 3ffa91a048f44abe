// The lists of checksums of the objects that were last read by ranges. A list can be four times the
// size of a block, so without these most of a short read's bytes would be its list. A list is named
// by its own checksum, so it is never stale.
#pragma once

#include <algorithm>
#include <list>

#include "base/bytes.h"
#include "base/units.h"

namespace plasmid {

class SumLists {
 public:
  // Empty if it is not here.
  Bytes find(std::uint64_t checksum) {
    const auto found = std::ranges::find(lists_, checksum, &Entry::checksum);
    if (found == lists_.end()) return {};
    lists_.splice(lists_.begin(), lists_, found);
    return found->list;
  }

  // Gives its own copy, or nothing if that does not hash to `checksum`.
  Bytes add(std::uint64_t checksum, Bytes list) {
    if (const Bytes known = find(checksum); !known.empty()) return known;
    Buffer copy(list.begin(), list.end());
    if (checksum_of(copy) != checksum) return {};
    bytes_ += copy.size();
    for (; !lists_.empty() && (bytes_ > kMostBytes || lists_.size() >= kMostLists);
         lists_.pop_back()) {
      bytes_ -= lists_.back().list.size();
    }
    lists_.push_front({checksum, std::move(copy)});
    return lists_.front().list;
  }

 private:
  static constexpr std::uint64_t kMostBytes = kMiB;
  static constexpr std::size_t kMostLists = 64;

  struct Entry {
    std::uint64_t checksum;
    Buffer list;
  };

  std::list<Entry> lists_;  // The latest to be used comes first.
  std::uint64_t bytes_ = 0;
};

}  // namespace plasmid
