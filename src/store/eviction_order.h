// The order in which unpinned cache is evicted: first what was read only once, and then what is
// likely to be read again, each least recently used first. So a run of arguments, however long,
// does not evict an index. This is 2Q with no fixed shares. journal/eviction.md has the rivals.
#pragma once

#include <cstdint>
#include <vector>

#include "store/copy.h"

namespace plasmid {

class EvictionOrder {
 public:
  explicit EvictionOrder(std::uint64_t capacity) : capacity_(capacity) {}

  // A copy leaves by unlinking itself.
  void add(Copy& copy);
  // Null if there is none.
  Copy* next();
  // For one that has been next before, and was added again.
  void make_cold(Copy& copy);
  void on_evicted(const Copy& copy);

 private:
  // Remembers an eviction, so that an object which is fetched again counts as read twice. Otherwise
  // a new favourite could never displace the old ones.
  struct Ghost {
    std::uint32_t fingerprint : 31 = 0;
    std::uint32_t is_large : 1 = 0;  // It lasts longer, and no small one overwrites it.
    std::uint32_t evicted_at = 0;
  };

  static bool is_wanted(const Copy& copy);
  std::uint32_t clock() const;
  bool is_fresh(const Ghost& ghost) const;
  bool was_lately_evicted(const Copy& copy) const;

  std::uint64_t capacity_;
  LruList spent_;
  LruList wanted_;
  LruList cold_spent_;
  LruList cold_wanted_;
  std::vector<Ghost> ghosts_;  // By hash. Empty until the first eviction.
  std::uint64_t evicted_bytes_ = 0;
};

}  // namespace plasmid
