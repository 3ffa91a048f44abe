#include "base/number_set.h"

#include <algorithm>

#include "base/check.h"

namespace plasmid {

NumberSet NumberSet::of(std::span<const std::uint64_t> numbers) {
  std::vector<std::uint64_t> sorted;
  if (!std::ranges::is_sorted(numbers)) {
    sorted.assign(numbers.begin(), numbers.end());
    std::ranges::sort(sorted);
    numbers = sorted;
  }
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

NumberSet NumberSet::between(std::uint64_t first, std::uint64_t end) {
  NumberSet set;
  if (first >= end) return set;
  const std::uint64_t first_word = first / kWordBits;
  const std::uint64_t last_word = (end - 1) / kWordBits;
  const std::uint64_t below = ~(UINT64_MAX << (first % kWordBits));
  const std::uint64_t above = ~(UINT64_MAX >> (kWordBits - 1 - ((end - 1) % kWordBits)));
  set.add({first_word, last_word + 1, UINT64_MAX});
  if (below != 0) set.remove({first_word, first_word + 1, below});
  if (above != 0) set.remove({last_word, last_word + 1, above});
  return set;
}

bool NumberSet::contains(std::uint64_t number) const {
  const auto after = runs_.upper_bound(number / kWordBits);
  return after != runs_.begin() && std::prev(after)->second.contains(number);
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

void NumberSet::add(const NumberSet& more) {
  for (const auto& [word, run] : more.runs_) add(run);
}

void NumberSet::remove(const Run& run) {
  split_at(run.first);
  split_at(run.end);
  for (auto at = runs_.lower_bound(run.first); at != runs_.end() && at->first < run.end;)
    at = (at->second.bits &= ~run.bits) == 0 ? runs_.erase(at) : std::next(at);
  if (!runs_.empty()) join(run.first, run.end);
}

void NumberSet::remove(const NumberSet& less) {
  for (const auto& [word, run] : less.runs_) remove(run);
}

auto NumberSet::first_from(std::uint64_t word) const
    -> std::map<std::uint64_t, Run>::const_iterator {
  const auto after = runs_.upper_bound(word);
  return after != runs_.begin() && std::prev(after)->second.end > word ? std::prev(after) : after;
}

std::optional<std::uint64_t> NumberSet::next(std::uint64_t from) const {
  const std::uint64_t word = from / kWordBits;
  auto at = first_from(word);
  if (at != runs_.end() && at->first <= word) {
    const std::uint64_t rest = at->second.bits >> (from % kWordBits);
    if (rest != 0) return from + std::countr_zero(rest);
    if (at->second.end == word + 1) ++at;
  }
  if (at == runs_.end()) return std::nullopt;
  return (std::max(at->first, word + 1) * kWordBits) + std::countr_zero(at->second.bits);
}

std::vector<NumberSet::Run> NumberSet::runs(std::size_t most, std::uint64_t from_word) const {
  std::vector<Run> lowest;
  for (auto at = first_from(from_word); at != runs_.end() && lowest.size() < most; ++at) {
    lowest.push_back({std::max(at->first, from_word), at->second.end, at->second.bits});
  }
  return lowest;
}

std::vector<NumberSet::Run> NumberSet::lacking(const Run& run) const {
  NumberSet rest;
  rest.add(run);
  for (auto at = first_from(run.first); at != runs_.end() && at->first < run.end; ++at)
    rest.remove(at->second);
  return rest.runs();
}

std::vector<NumberSet::Run> NumberSet::take_runs(std::size_t most) {
  std::vector<Run> lowest = runs(most);
  if (!lowest.empty()) runs_.erase(runs_.begin(), runs_.upper_bound(lowest.back().first));
  return lowest;
}

}  // namespace plasmid
