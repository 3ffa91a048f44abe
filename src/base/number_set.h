// A set of one owner's object numbers. It is a bitmap in which equal neighbouring words are kept
// once, so a range costs a few dozen bytes whatever its length, and the worst set a byte a number.
#pragma once

#include <bit>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

namespace plasmid {

class NumberSet {
 public:
  static constexpr std::uint64_t kWordBits = 64;
  static constexpr std::uint64_t kWords = std::uint64_t{1} << 58;

  // The words from `first` up to `end` all have these bits.
  struct Run {
    std::uint64_t first;
    std::uint64_t end;
    std::uint64_t bits;

    bool is_valid() const { return first < end && end <= kWords && bits != 0; }
    bool contains(std::uint64_t number) const {
      const std::uint64_t word = number / kWordBits;
      return first <= word && word < end && ((bits >> (number % kWordBits)) & 1) != 0;
    }
    // REQUIRES: it is not all numbers.
    std::uint64_t count() const { return (end - first) * std::popcount(bits); }
    bool operator==(const Run&) const = default;
  };

  static NumberSet of(std::span<const std::uint64_t> numbers);
  // The numbers from `first` up to `end`.
  static NumberSet between(std::uint64_t first, std::uint64_t end);

  bool empty() const { return runs_.empty(); }
  std::size_t run_count() const { return runs_.size(); }
  bool contains(std::uint64_t number) const;
  // Returns the numbers that are new. REQUIRES: run.is_valid()
  std::vector<Run> add(const Run& run);
  void add(const NumberSet& more);
  // REQUIRES: run.is_valid()
  void remove(const Run& run);
  void remove(const NumberSet& less);
  // The lowest number of at least `from`.
  std::optional<std::uint64_t> next(std::uint64_t from = 0) const;
  // The lowest, in order, of those from that word on.
  std::vector<Run> runs(std::size_t most = SIZE_MAX, std::uint64_t from_word = 0) const;
  // The numbers of the run that are not in the set. REQUIRES: run.is_valid()
  std::vector<Run> lacking(const Run& run) const;
  std::vector<Run> take_runs(std::size_t most);

 private:
  std::map<std::uint64_t, Run>::const_iterator first_from(std::uint64_t word) const;
  void split_at(std::uint64_t word);
  void join(std::uint64_t first, std::uint64_t last);

  std::map<std::uint64_t, Run> runs_;  // By their first words.
};

}  // namespace plasmid
