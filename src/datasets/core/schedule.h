// The beat in which each key next needs attention, so that a beat costs nothing for the others.
#pragma once

#include <limits>
#include <optional>
#include <set>

#include "base/containers.h"
#include "datasets/core/site.h"

namespace plasmid::datasets {

inline constexpr Beats kNoBeat = std::numeric_limits<Beats>::max();

class Schedule {
 public:
  // A key that is due sooner stays so.
  void add(const Key& key, Beats beat) {
    if (beat == kNoBeat) return;
    Beats& due = by_key_.try_emplace(key, kNoBeat).first->second;
    if (due <= beat) return;
    by_beat_.erase({due, key});
    by_beat_.emplace(due = beat, key);
  }

  bool is_empty() const { return by_beat_.empty(); }
  bool has_due(Beats now) const { return !is_empty() && by_beat_.begin()->first <= now; }

  // The key that has been due for longest. REQUIRES: !is_empty()
  Key take() {
    const Key key = by_beat_.extract(by_beat_.begin()).value().second;
    by_key_.erase(key);
    shrink_if_sparse(by_key_);
    return key;
  }

 private:
  Map<Key, Beats> by_key_;
  std::set<std::pair<Beats, Key>> by_beat_;
};

}  // namespace plasmid::datasets
