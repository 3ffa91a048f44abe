#include "ownership/holder/ends.h"

#include <algorithm>
#include <ranges>

namespace plasmid {

bool Ends::contains(std::uint64_t number) const {
  const auto found = groups_.find(group_of(number / NumberSet::kWordBits));
  return found != groups_.end() && found->second.numbers.contains(number);
}

wire::EndedRun Ends::run_for(std::uint64_t number) const {
  const std::uint64_t word = number / NumberSet::kWordBits;
  const std::uint64_t last = empty() ? 0 : by_stamp_.rbegin()->first;
  return {{word, word + 1, std::uint64_t{1} << (number % NumberSet::kWordBits)},
          std::max(last, last + 1)};
}

bool Ends::is_valid(const wire::EndedRun& ended) {
  return ended.run.is_valid() && group_of(ended.run.first) == group_of(ended.run.end - 1);
}

// What is forgotten at once is no news, or nodes would teach it to each other for ever.
Ends::Runs Ends::add(const wire::EndedRun& ended, std::size_t most) {
  const std::uint64_t key = group_of(ended.run.first);
  Group& group = groups_[key];
  run_count_ -= group.numbers.run_count();
  Runs added;
  for (const NumberSet::Run& run : group.numbers.add(ended.run))
    added.push_back({run, ended.stamp});
  run_count_ += group.numbers.run_count();
  if (added.empty()) return added;
  by_stamp_.erase({group.stamp, key});
  group.stamp = std::max(group.stamp, ended.stamp);
  by_stamp_.emplace(group.stamp, key);
  while (run_count_ > most) {
    const std::uint64_t oldest = by_stamp_.extract(by_stamp_.begin()).value().second;
    run_count_ -= groups_.extract(oldest).mapped().numbers.run_count();
  }
  return groups_.contains(key) ? added : Runs();
}

Ends::Runs Ends::all() const {
  Runs runs;
  runs.reserve(run_count_);
  for (const auto& [numbers, stamp] : std::views::values(groups_)) {
    for (const NumberSet::Run& run : numbers.runs()) runs.push_back({run, stamp});
  }
  return runs;
}

}  // namespace plasmid
