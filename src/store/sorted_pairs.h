// An ordered set of pairs that takes about 10 bytes for each, where std::set takes 64. A store may
// have millions of holes, and freeing objects must not make a node grow.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

namespace plasmid {

class SortedPairs {
 public:
  using Pair = std::pair<std::uint64_t, std::uint64_t>;

  // The least that is not below `pair`.
  std::optional<Pair> at_least(const Pair& pair) const;
  // The greatest that is below `pair`.
  std::optional<Pair> below(const Pair& pair) const;

  // REQUIRES: it is absent, and present, in that order.
  void insert(const Pair& pair);
  void erase(const Pair& pair);

 private:
  // The pairs that are stored as two of `Word`.
  template <class Word>
  class Part {
   public:
    std::optional<Pair> at_least(const Pair& pair) const;
    std::optional<Pair> below(const Pair& pair) const;
    void insert(const Pair& pair);
    void erase(const Pair& pair);

   private:
    using Leaf = std::vector<std::pair<Word, Word>>;

    bool empty() const { return leaves_.size() == 1 && leaves_.begin()->second.empty(); }

    // Each leaf is sorted, and has the pairs from its key up to the next key. Only the first, whose
    // key is the least possible, can be empty.
    std::map<Pair, Leaf> leaves_{{Pair{}, Leaf{}}};
  };

  // The last to be inserted is kept apart. A hole that is being carved up, or that is growing, is
  // erased again at once.
  std::optional<Pair> latest_;
  Part<std::uint32_t> narrow_;
  Part<std::uint64_t> wide_;  // Those with a number that needs over 32 bits.
};

}  // namespace plasmid
