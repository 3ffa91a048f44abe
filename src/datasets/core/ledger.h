// Running totals over all of a node's datasets, so that no question about room has to walk them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "datasets/core/site.h"

namespace plasmid::datasets {

class Ledger {
 public:
  // One dataset's part of the totals, or the totals.
  struct Amounts {
    std::uint64_t whole = 0;
    std::uint64_t primaries = 0;  // Whole or not, as for the next two.
    std::uint64_t quota_bytes = 0;
    std::uint64_t promised_bytes = 0;  // Room that primaries are yet to take.
    std::uint64_t bytes = 0;
    std::uint64_t evictable_bytes = 0;
    std::uint64_t spillable_bytes = 0;  // Kept, unused, and not yet on its way to the disk.
    std::uint64_t in_writing = 0;
    std::uint64_t cached_puts = 0;  // Whole or not.

    bool operator==(const Amounts&) const = default;
  };

  struct Entry {
    Amounts amounts;
    Time last_use;  // Only if it is evictable or spillable.

    bool operator==(const Entry&) const = default;
  };

  void replace(const Key& key, const Entry& old, const Entry& latest) {
    if (old == latest) return;
    for (const auto field :
         {&Amounts::whole, &Amounts::primaries, &Amounts::quota_bytes, &Amounts::promised_bytes,
          &Amounts::bytes, &Amounts::evictable_bytes, &Amounts::spillable_bytes,
          &Amounts::in_writing, &Amounts::cached_puts}) {
      totals_.*field += latest.amounts.*field - old.amounts.*field;
    }
    if (old.amounts.evictable_bytes > 0) evictable_.erase({old.last_use, key});
    if (latest.amounts.evictable_bytes > 0) evictable_.emplace(latest.last_use, key);
    if (old.amounts.spillable_bytes > 0) spillable_.erase({old.last_use, key});
    if (latest.amounts.spillable_bytes > 0) {
      spillable_[{latest.last_use, key}] = latest.amounts.spillable_bytes;
    }
  }

  const Amounts& totals() const { return totals_; }
  bool is_within(std::uint64_t quota, const Need& need) const {
    return quota == 0 || need.quota <= quota - std::min(quota, totals_.quota_bytes);
  }

  std::optional<Key> least_recently_used() const {
    return evictable_.empty() ? std::nullopt : std::optional(evictable_.begin()->second);
  }

  // The least recently used that fit in so much of the disk, until they come to the bytes `wanted`.
  struct Spillable {
    std::vector<Key> keys;
    std::uint64_t bytes = 0;
  };
  Spillable choose_to_spill(std::uint64_t wanted, std::uint64_t disk) const {
    Spillable chosen;
    for (const auto& [place, bytes] : spillable_) {
      if (chosen.bytes >= wanted || disk == 0) break;
      if (chosen.bytes + bytes > disk) continue;
      chosen.keys.push_back(place.second);
      chosen.bytes += bytes;
    }
    return chosen;
  }
  std::uint64_t spillable_bytes(std::uint64_t disk) const {
    return totals_.spillable_bytes <= disk ? totals_.spillable_bytes
                                           : choose_to_spill(disk, disk).bytes;
  }

 private:
  Amounts totals_;
  std::set<std::pair<Time, Key>> evictable_;
  std::map<std::pair<Time, Key>, std::uint64_t> spillable_;
};

}  // namespace plasmid::datasets
