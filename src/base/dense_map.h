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
    const auto found = blocks_.find(number / kBlockLength);
    if (found == blocks_.end() || !found->second.has(number)) return nullptr;
    return &*found->second.place_of(number);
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
    Block& block = blocks_.try_emplace(blocks_.end(), number / kBlockLength)->second;
    if (block.has(number)) return *block.place_of(number);
    ++size_;
    block.present |= bit_of(number);
    return *block.values.emplace(block.place_of(number));
  }

  // REQUIRES: it is present.
  void erase(std::uint64_t number) {
    const auto found = blocks_.find(number / kBlockLength);
    Block& block = found->second;
    --size_;
    block.present &= ~bit_of(number);
    if (block.present == 0) return static_cast<void>(blocks_.erase(found));
    block.values.erase(block.place_of(number));
    if (block.values.size() <= block.values.capacity() / 4) block.values.shrink_to_fit();
  }

  // Calls `visit(number, value)` in order. It must not insert or erase.
  template <class Visit>
  void for_each(Visit visit) {
    for (auto& [index, block] : blocks_) visit_block(index, block, visit);
  }

  // The same from the block that has `first`, until about `count` values have been visited. Returns
  // the number to go on from, or none at the end.
  template <class Visit>
  std::optional<std::uint64_t> for_some(std::uint64_t first, std::size_t count, Visit visit) {
    std::size_t visited = 0;
    for (auto next = blocks_.lower_bound(first / kBlockLength); next != blocks_.end(); ++next) {
      if (visited >= count) return next->first * kBlockLength;
      visit_block(next->first, next->second, visit);
      visited += next->second.values.size();
    }
    return std::nullopt;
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

  static std::uint64_t bit_of(std::uint64_t number) {
    return std::uint64_t{1} << (number % kBlockLength);
  }

  struct Block {
    std::uint64_t present = 0;
    std::vector<Value> values;

    bool has(std::uint64_t number) const { return (present & bit_of(number)) != 0; }
    auto place_of(std::uint64_t number) {
      return values.begin() + std::popcount(present & (bit_of(number) - 1));
    }
  };

  template <class MaybeConstBlock, class Visit>
  static void visit_block(std::uint64_t index, MaybeConstBlock& block, Visit& visit) {
    std::uint64_t left = block.present;
    for (auto& value : block.values) {
      visit((index * kBlockLength) + std::countr_zero(left), value);
      left &= left - 1;
    }
  }

  std::map<std::uint64_t, Block> blocks_;
  std::size_t size_ = 0;
};

}  // namespace plasmid
