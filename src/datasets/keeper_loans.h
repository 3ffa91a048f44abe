// Lets a node that has no heap for keepers count its datasets' primaries all the same, a few
// datasets at a time. Otherwise nobody would retain or promote a cached copy that is the last.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "datasets/site.h"

namespace plasmid::datasets {

class KeeperLoans {
 public:
  // Its own node has declined to be this key's keeper.
  void ask(const Key& key) { waiting_.insert(key); }
  // The next key whose turn has come. Turns go round the keys, so each gets one.
  std::optional<Key> grant(Beats now) {
    if (waiting_.empty() || granted_at_.size() == kMost) return std::nullopt;
    const auto next = waiting_.upper_bound(last_);
    last_ = waiting_.extract(next == waiting_.end() ? waiting_.begin() : next).value();
    granted_at_.emplace(last_, now);
    return last_;
  }
  bool has(const Key& key) const { return granted_at_.contains(key); }
  // True if the key's turn has just ended, so that its keeper must go. A turn outlasts its first
  // beat, or the holder's reply to the last advice would ask for another at once.
  bool end_if_due(const Key& key, bool is_done, Beats now) {
    const auto loan = granted_at_.find(key);
    if (loan == granted_at_.end() || now - loan->second < (is_done ? 1 : kLongest)) return false;
    granted_at_.erase(loan);
    return true;
  }

 private:
  static constexpr std::size_t kMost = 16;
  static constexpr Beats kLongest = 2 * kTicksPerTimeout;

  std::set<Key> waiting_;
  std::map<Key, Beats> granted_at_;
  Key last_;
};

}  // namespace plasmid::datasets
