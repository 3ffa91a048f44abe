#include "base/number_set.h"

#include <algorithm>

#include "base/check.h"

namespace plasmid {

NumberSet NumberSet::of(std::span<const std::uint64_t> numbers) {
  NumberSet set;
  for (std::size_t i = 0; i < numbers.size();) {
    const std::uint64_t word = numbers[i] / kWordBits;
    std::uint64_t bits = 0;
    for (; i < numbers.size() && numbers[i] / kWordBits == word; ++i) {
      bits |= std::uint64_t{1} << (numbers[i] % kWordBits);
    }
    set.add({word, word + 1, bits});
  }
  return set;
}

bool NumberSet::contains(std::uint64_t number) const {
  const std::uint64_t word = number / kWordBits;
  const auto after = runs_.upper_bound(word);
  if (after == runs_.begin()) return false;
  const Run& run = std::prev(after)->second;
  return word < run.end && ((run.bits >> (number % kWordBits)) & 1) != 0;
}

void NumberSet::split_at(std::uint64_t word) {
  const auto after = runs_.lower_bound(word);
  if (after == runs_.begin()) return;
  Run& run = std::prev(after)->second;
  if (run.end <= word) return;
  runs_.emplace_hint(after, word, Run{word, run.end, run.bits});
  run.end = word;
}

// Joins each run that begins at one of these words to the one before it, if they are alike.
void NumberSet::join(std::uint64_t first, std::uint64_t last) {
  auto at = runs_.lower_bound(first);
  if (at == runs_.begin()) ++at;
  while (at != runs_.end() && at->first <= last) {
    Run& before = std::prev(at)->second;
    const bool is_alike = before.end == at->first && before.bits == at->second.bits;
    if (is_alike) before.end = at->second.end;
    at = is_alike ? runs_.erase(at) : std::next(at);
  }
}

std::vector<NumberSet::Run> NumberSet::add(const Run& run) {
  check(run.is_valid(), "a run has some numbers");
  split_at(run.first);
  split_at(run.end);
  std::vector<Run> added;
  auto at = runs_.lower_bound(run.first);
  for (std::uint64_t word = run.first; word < run.end; word = (at++)->second.end) {
    if (at == runs_.end() || at->first > word) {
      const std::uint64_t end = at == runs_.end() ? run.end : std::min(at->first, run.end);
      at = runs_.emplace_hint(at, word, Run{word, end, 0});
    }
    const std::uint64_t new_bits = run.bits & ~at->second.bits;
    if (new_bits != 0) added.push_back({word, at->second.end, new_bits});
    at->second.bits |= run.bits;
  }
  join(run.first, run.end);
  return added;
}

std::vector<NumberSet::Run> NumberSet::runs(std::size_t most) const {
  std::vector<Run> lowest;
  for (auto at = runs_.begin(); at != runs_.end() && lowest.size() < most; ++at) {
    lowest.push_back(at->second);
  }
  return lowest;
}

std::vector<NumberSet::Run> NumberSet::take_runs(std::size_t most) {
  std::vector<Run> lowest = runs(most);
  if (!lowest.empty()) runs_.erase(runs_.begin(), runs_.upper_bound(lowest.back().first));
  return lowest;
}

}  // namespace plasmid
