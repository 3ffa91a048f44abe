// A table for numbers that are given out in order, so that most neighbours of a key are keys too.
//
// It keeps no key with a value: each block of 64 numbers has a bitmap, and its values in order. So
// a value costs under two bytes beyond its own size, where a NumberMap adds 8 to 32. It is
// the worse choice for keys that lie far apart. Any insertion or erasure may move the values.
#pragma once

#include <bit>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"

namespace plasmid {

template <class Value>
class DenseMap {
 public:
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  Value* find(std::uint64_t number) {
    const auto group = groups_.find(number / kGroupLength);
    Block* block = group == groups_.end() ? nullptr : group->second.find(number / kBlockLength);
    return block == nullptr ? nullptr : block->find(number);
  }
  const Value* find(std::uint64_t number) const {
    return const_cast<DenseMap*>(this)->find(number);
  }

  Value& at(std::uint64_t number) {
    Value* value = find(number);
    check(value != nullptr, "the table has this number");
    return *value;
  }

  Value& operator[](std::uint64_t number) {
    Block& block = groups_[number / kGroupLength][number / kBlockLength];
    if (block.find(number) == nullptr) ++size_;
    return block[number];
  }

  // REQUIRES: it is present.
  void erase(std::uint64_t number) {
    const auto group = groups_.find(number / kGroupLength);
    --size_;
    if (group->second[number / kBlockLength].erase(number) &&
        group->second.erase(number / kBlockLength)) {
      groups_.erase(group);
    }
  }

  // Calls `visit(number, value)` in order. It must not insert or erase.
  template <class Visit>
  void for_each(Visit visit) {
    for_some(0, SIZE_MAX, visit);
  }

  // The same from the block that has `first`, until about `count` values have been visited. Returns
  // the number to go on from, or none at the end.
  template <class Visit>
  std::optional<std::uint64_t> for_some(std::uint64_t first, std::size_t count, Visit visit) {
    std::size_t visited = 0;
    std::optional<std::uint64_t> next;
    for (auto at = groups_.lower_bound(first / kGroupLength); at != groups_.end() && !next; ++at) {
      at->second.for_each(at->first, [&](std::uint64_t index, Block& block) {
        if (index < first / kBlockLength || next) return;
        visited < count ? block.for_each(index, visit) : void(next = index * kBlockLength);
        visited += block.size();
      });
    }
    return next;
  }
  template <class Visit>
  std::optional<std::uint64_t> for_some(std::uint64_t first, std::size_t count, Visit visit) const {
    return const_cast<DenseMap*>(this)->for_some(
        first, count, [&](std::uint64_t number, const Value& value) { visit(number, value); });
  }

  // The lowest `count` numbers, or all if there are fewer.
  std::vector<std::uint64_t> some(std::size_t count) const {
    std::vector<std::uint64_t> numbers;
    for_some(0, count, [&](std::uint64_t number, const Value& /*value*/) {
      if (numbers.size() < count) numbers.push_back(number);
    });
    return numbers;
  }

 private:
  static constexpr std::uint64_t kBlockLength = 64;
  static constexpr std::uint64_t kGroupLength = kBlockLength * kBlockLength;

  // Only a key's lowest six bits count. An erased value keeps its slot until half of them are
  // empty, or each erasure would move all that follow it.
  template <class T>
  struct Packed {
    T* find(std::uint64_t key) { return (present & bit_of(key)) != 0 ? &*place_of(key) : nullptr; }
    T& operator[](std::uint64_t key) {
      if ((slots & bit_of(key)) == 0) values.emplace(place_of(key));
      slots |= bit_of(key);
      present |= bit_of(key);
      return *place_of(key);
    }
    // True if that was the last.
    bool erase(std::uint64_t key) {
      present &= ~bit_of(key);
      *place_of(key) = T();
      if (2 * size() > values.size()) return false;
      std::vector<T> kept;
      kept.reserve(size());
      for_each(0, [&](std::uint64_t /*key*/, T& value) { kept.push_back(std::move(value)); });
      values = std::move(kept);
      return (slots = present) == 0;
    }
    template <class Visit>
    void for_each(std::uint64_t high_bits, Visit&& visit) {
      for (std::uint64_t left = present; left != 0; left &= left - 1)
        visit((high_bits * 64) + std::countr_zero(left), *place_of(std::countr_zero(left)));
    }
    std::size_t size() const { return std::popcount(present); }

    static std::uint64_t bit_of(std::uint64_t key) { return std::uint64_t{1} << (key % 64); }
    auto place_of(std::uint64_t key) {
      const std::uint64_t below = bit_of(key) - 1;
      return values.begin() +
             ((slots & below) == below ? static_cast<int>(key % 64) : std::popcount(slots & below));
    }

    std::uint64_t present = 0;
    std::uint64_t slots = 0;
    std::vector<T> values;
  };
  using Block = Packed<Value>;

  // A tree of single blocks would be twice as deep, and miss the cache on most of its levels.
  std::map<std::uint64_t, Packed<Block>> groups_;
  std::size_t size_ = 0;
};

}  // namespace plasmid
