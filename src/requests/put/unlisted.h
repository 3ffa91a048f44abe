// Objects whose puts are over, but which their worker's call may yet take back: a scatter that
// begins again frees all that it has saved, and a put frees what loses its key. Lists leave them
// out until the call is done with them, or the worker has ended.
#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/number_set.h"
#include "base/time.h"
#include "wire/job_calls.h"

namespace plasmid {

class Unlisted {
 public:
  // `until` is as in wire::AskShare.
  void add(wire::Tag until, const ObjectId& first, std::uint64_t count) {
    if (until != 0 && count > 0)
      numbers_[{first.owner, until}].add(NumberSet::between(first.number, first.number + count));
  }
  // But not those that have been taken back.
  void show(OwnerId share, std::span<const std::uint64_t> numbers) {
    auto next = numbers_.lower_bound({share, 0});
    if (next == numbers_.end() || next->first.first != share) return;
    const NumberSet less = NumberSet::of(numbers);
    while (next != numbers_.end() && next->first.first == share) {
      if (next->first.second != kUntilFreed) next->second.remove(less);
      next = next->second.empty() ? numbers_.erase(next) : std::next(next);
    }
  }
  // They stay unlisted until their free has been recorded.
  void take_back(OwnerId share, std::span<const std::uint64_t> numbers) {
    NumberSet theirs;
    collect(share, true, theirs);
    if (theirs.empty()) return;
    NumberSet others = theirs;
    others.remove(NumberSet::of(numbers));
    theirs.remove(others);
    show(share, numbers);
    if (!theirs.empty()) numbers_[{share, kUntilFreed}].add(theirs);
  }
  template <class IsFreed>
  void forget_the_freed(IsFreed is_freed) {
    for (auto& [of, numbers] : numbers_) {
      if (of.second != kUntilFreed) continue;
      std::vector<std::uint64_t> freed;
      for (auto next = numbers.next(); next && is_freed(ObjectId{of.first, *next});
           next = numbers.next(*next + 1))
        freed.push_back(*next);
      numbers.remove(NumberSet::of(freed));
    }
    std::erase_if(numbers_, [](const auto& entry) { return entry.second.empty(); });
  }
  void end_scatter(wire::Tag scatter) {
    std::erase_if(numbers_, [=](const auto& entry) { return entry.first.second == scatter; });
  }

  // At the worker's end. Gives those whose keys it has not asked for, which nobody can ever name.
  std::map<OwnerId, NumberSet> take_unnamed() {
    std::map<OwnerId, NumberSet> unnamed;
    for (auto& [of, numbers] : std::exchange(numbers_, {})) {
      if (of.second == wire::AskShare::kUntilNamed) unnamed.emplace(of.first, std::move(numbers));
    }
    return unnamed;
  }

  // Without `of_keys`, those that wait for their keys are left out.
  void collect(OwnerId share, bool of_keys, NumberSet& into) const {
    for (auto next = numbers_.lower_bound({share, 0});
         next != numbers_.end() && next->first.first == share; ++next) {
      if (of_keys || next->first.second != wire::AskShare::kUntilNamed) into.add(next->second);
    }
  }

  // While the catalog is asked for keys, others may see them before this node does.
  void begin_naming(OwnerId share, Time now) { naming_.emplace(share, now); }
  void end_naming(OwnerId share, Time began) { naming_.erase(naming_.find({share, began})); }
  bool is_naming_since(OwnerId share, Time time) const {
    const auto oldest = naming_.lower_bound({share, Time::min()});
    return oldest != naming_.end() && oldest->first == share && oldest->second <= time;
  }

 private:
  static constexpr wire::Tag kUntilFreed = wire::AskShare::kUntilNamed - 1;

  std::map<std::pair<OwnerId, wire::Tag>, NumberSet> numbers_;
  std::multiset<std::pair<OwnerId, Time>> naming_;
};

}  // namespace plasmid
