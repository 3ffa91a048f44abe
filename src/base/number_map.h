// A table that owns one owner's objects, keyed by their numbers, and can hold millions.
//
// Numbers count up, so the table keeps a separate small hash table for each run of them. It
// therefore grows and shrinks one run at a time and never pauses for long. Consecutive numbers lie
// side by side, eight to a cache line, since calls mostly name objects in the order of their
// making. See journal/small-objects.md.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"

namespace plasmid {

template <class T, class Deleter = std::default_delete<T>>
class NumberMap {
 public:
  using Pointer = std::unique_ptr<T, Deleter>;

  static constexpr std::uint64_t kRunLength = 32'768;

  bool empty() const { return runs_.empty(); }
  std::size_t size() const {
    std::size_t all = 0;
    for (const auto& [index, run] : runs_) all += run.size();
    return all;
  }

  T* find(std::uint64_t number) const {
    const auto run = runs_.find(number / kRunLength);
    return run == runs_.end() ? nullptr : run->second.find(number % kRunLength);
  }

  // REQUIRES: it is absent.
  T& insert(std::uint64_t number, Pointer value) {
    runs_[number / kRunLength].insert(number % kRunLength, value.get());
    return *value.release();
  }

  // REQUIRES: it is present.
  Pointer take(std::uint64_t number) {
    const auto run = runs_.find(number / kRunLength);
    check(run != runs_.end(), "the table has this number");
    Pointer value(run->second.take(number % kRunLength));
    if (run->second.size() == 0) runs_.erase(run);
    return value;
  }

  // Calls `visit(number, value)`, which must not insert or take.
  template <class Visit>
  void for_each(Visit visit) const {
    for_some(0, SIZE_MAX, visit);
  }

  // The same for a step of a pass, which begins at zero. It visits whole runs, until it has seen
  // `count` values, and gives the number at which the next step begins, if any is left.
  template <class Visit>
  std::optional<std::uint64_t> for_some(std::uint64_t from, std::size_t count, Visit visit) const {
    auto run = runs_.lower_bound(from / kRunLength);
    for (std::size_t seen = 0; run != runs_.end() && seen < count; ++run) {
      run->second.for_each(run->first * kRunLength, visit);
      seen += run->second.size();
    }
    return run == runs_.end() ? std::nullopt : std::optional(run->first * kRunLength);
  }

  // The lowest numbers, in order: at least one unless it is empty, and at most `count`.
  std::vector<std::uint64_t> lowest(std::size_t count) const {
    std::vector<std::uint64_t> numbers;
    for_some(0, 1, [&](std::uint64_t number, T& /*value*/) { numbers.push_back(number); });
    if (!std::ranges::is_sorted(numbers)) std::ranges::sort(numbers);
    numbers.resize(std::min(count, numbers.size()));
    return numbers;
  }

 private:
  // Open addressing. A slot is one word: the key above the 48 bits of the value's address, or zero.
  // A run is at most half full, until it has a slot for each key and so is a plain array.
  class Run {
   public:
    Run() = default;
    Run(Run&& other) noexcept { *this = std::move(other); }
    Run& operator=(Run&& other) noexcept {
      slots_.swap(other.slots_);
      std::swap(size_, other.size_);
      return *this;
    }
    ~Run() {
      for_each(0, [](std::uint64_t /*number*/, T& value) { Deleter()(&value); });
    }

    std::size_t size() const { return size_; }
    T* find(std::uint64_t key) const { return value_in(slots_[place_of(key)]); }

    void insert(std::uint64_t key, T* value) {
      if (2 * size_ >= slots_.size() && !is_array()) resize(2 * slots_.size());
      const auto address = reinterpret_cast<std::uintptr_t>(value);
      check(address != 0 && key_in(address) == 0, "an address has 48 bits");
      std::uint64_t& slot = slots_[place_of(key)];
      check(slot == 0, "the table has one value for a number");
      slot = (key << kAddressBits) | address;
      ++size_;
    }

    T* take(std::uint64_t key) {
      const std::size_t place = place_of(key);
      T* value = value_in(std::exchange(slots_[place], 0));
      check(value != nullptr, "the table has this number");
      if (!is_array()) close_gap(place);
      if (--size_ < slots_.size() / 8) resize(slots_.size() / 2);
      return value;
    }

    template <class Visit>
    void for_each(std::uint64_t first, Visit&& visit) const {
      for (const std::uint64_t slot : slots_) {
        if (slot != 0) visit(first + key_in(slot), *value_in(slot));
      }
    }

   private:
    static constexpr int kAddressBits = 48;
    static constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

    static std::uint64_t key_in(std::uint64_t slot) { return slot >> kAddressBits; }
    static T* value_in(std::uint64_t slot) {
      return std::bit_cast<T*>(slot - (key_in(slot) << kAddressBits));
    }

    bool is_array() const { return slots_.size() == kRunLength; }
    std::size_t mask() const { return slots_.size() - 1; }
    std::size_t spread(std::uint64_t value) const {
      return (value * kGoldenRatio) >> std::countl_zero(mask());
    }
    std::size_t home_of(std::uint64_t key) const {
      const std::uint64_t lap = key >> std::countr_zero(slots_.size());
      return (key + spread(lap * kGoldenRatio)) & mask();
    }
    // The step is long, or a key would have to walk the length of any row of keys that it meets.
    std::size_t after(std::size_t place) const { return (place + (spread(1) | 1)) & mask(); }

    // Where the key is, or else where it would go.
    std::size_t place_of(std::uint64_t key) const {
      std::size_t place = home_of(key);
      while (slots_[place] != 0 && key_in(slots_[place]) != key) place = after(place);
      return place;
    }

    // Inserts again the keys whose search would now stop at this empty slot.
    void close_gap(std::size_t gap) {
      for (std::size_t place = after(gap); slots_[place] != 0; place = after(place)) {
        put(std::exchange(slots_[place], 0));
      }
    }

    void put(std::uint64_t slot) { slots_[place_of(key_in(slot))] = slot; }

    void resize(std::size_t slots) {
      std::vector<std::uint64_t> old(std::max<std::size_t>(slots, 4));
      old.swap(slots_);
      for (const std::uint64_t slot : old) {
        if (slot != 0) put(slot);
      }
    }

    std::vector<std::uint64_t> slots_;  // A power of two of them.
    std::size_t size_ = 0;
  };

  boost::container::flat_map<std::uint64_t, Run> runs_;  // None is empty.
};

}  // namespace plasmid
