// Running totals over all of a node's datasets, so that no question about room has to walk them.
#pragma once

#include <optional>
#include <set>

#include "datasets/site.h"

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
    std::uint64_t cached_puts = 0;  // Whole or not.

    bool operator==(const Amounts&) const = default;
  };

  struct Entry {
    Amounts amounts;
    Time last_use;  // Only if it is evictable.

    bool operator==(const Entry&) const = default;
  };

  void replace(const Key& key, const Entry& old, const Entry& latest) {
    if (old == latest) return;
    for (const auto field :
         {&Amounts::whole, &Amounts::primaries, &Amounts::quota_bytes, &Amounts::promised_bytes,
          &Amounts::bytes, &Amounts::evictable_bytes, &Amounts::cached_puts}) {
      totals_.*field += latest.amounts.*field - old.amounts.*field;
    }
    if (old.amounts.evictable_bytes > 0) evictable_.erase({old.last_use, key});
    if (latest.amounts.evictable_bytes > 0) evictable_.emplace(latest.last_use, key);
  }

  const Amounts& totals() const { return totals_; }

  std::optional<Key> least_recently_used() const {
    return evictable_.empty() ? std::nullopt : std::optional(evictable_.begin()->second);
  }

 private:
  Amounts totals_;
  std::set<std::pair<Time, Key>> evictable_;
};

}  // namespace plasmid::datasets
