// A table of one owner's objects, keyed by their numbers, that can hold millions.
//
// Numbers count up, so the table keeps a separate small hash table for each run of them. It
// therefore grows and shrinks one run at a time and never pauses for long, and objects that were
// made together are in cache together. Any insertion or erasure may move the values.
#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <vector>

#include "base/check.h"
#include "base/map.h"

namespace plasmid {

// Any insertion or erasure may move the values.
template <class Value>
class NumberMap {
 public:
  // A run with every number present all but fills a Map of 30,720 places, or of 3,840 if the values
  // are too large for so many to stay in cache.
  static constexpr std::uint64_t kRunLength = sizeof(Value) > 16 ? 3'250 : 26'000;

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  Value* find(std::uint64_t number) {
    const auto run = runs_.find(number / kRunLength);
    return run == runs_.end() ? nullptr : find_in(run->second, number);
  }
  const Value* find(std::uint64_t number) const {
    return const_cast<NumberMap*>(this)->find(number);
  }

  Value& at(std::uint64_t number) {
    Value* value = find(number);
    check(value != nullptr, "the table has this number");
    return *value;
  }

  Value& operator[](std::uint64_t number) {
    auto& run = runs_[number / kRunLength];
    // It is likely to fill as the last one has, and is spared growing step by step.
    if (run.empty() && is_full((number / kRunLength) - 1)) run.reserve(kRunLength);
    const auto [entry, is_new] = run.try_emplace(number);
    size_ += is_new ? 1 : 0;
    return entry->second;
  }

  // REQUIRES: it is present.
  void erase(std::uint64_t number) {
    const auto run = runs_.find(number / kRunLength);
    size_ -= run->second.erase(number);
    if (run->second.empty()) {
      runs_.erase(run);
    } else {
      shrink_if_sparse(run->second);
    }
  }

  // Calls `visit(number, value)`, which must not insert or erase.
  template <class Visit>
  void for_each(Visit visit) {
    for (auto& [index, run] : runs_) {
      for (auto& [number, value] : run) visit(number, value);
    }
  }
  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& [index, run] : runs_) {
      for (const auto& [number, value] : run) visit(number, value);
    }
  }

  // Any `count` of the numbers, or all if there are fewer.
  std::vector<std::uint64_t> some(std::size_t count) const {
    std::vector<std::uint64_t> numbers;
    for (const auto& [index, run] : runs_) {
      for (const auto& [number, value] : run) {
        if (numbers.size() == count) return numbers;
        numbers.push_back(number);
      }
    }
    return numbers;
  }

  // The lowest numbers, in order: at least one unless it is empty, and at most `count`.
  std::vector<std::uint64_t> lowest(std::size_t count) const {
    std::vector<std::uint64_t> numbers;
    if (empty()) return numbers;
    for (const auto& [number, value] : runs_.begin()->second) numbers.push_back(number);
    std::ranges::sort(numbers);
    numbers.resize(std::min(count, numbers.size()));
    return numbers;
  }

 private:
  bool is_full(std::uint64_t index) const {
    const auto run = runs_.find(index);
    return run != runs_.end() && run->second.size() == kRunLength;
  }

  boost::container::flat_map<std::uint64_t, Map<std::uint64_t, Value>> runs_;
  std::size_t size_ = 0;
};

}  // namespace plasmid
