#include "store/sorted_pairs.h"

#include <algorithm>
#include <iterator>

namespace plasmid {
namespace {

constexpr std::size_t kMostInLeaf = 128;
constexpr std::size_t kGrowth = 16;  // A vector's own doubling would waste a third.

bool is_narrow(const SortedPairs::Pair& pair) { return (pair.first | pair.second) <= UINT32_MAX; }

template <class Leaf>
auto place_in(Leaf& leaf, const SortedPairs::Pair& pair) {
  return std::ranges::lower_bound(leaf, pair, {},
                                  [](SortedPairs::Pair widened) { return widened; });
}

}  // namespace

template <class Word>
std::optional<SortedPairs::Pair> SortedPairs::Part<Word>::at_least(const Pair& pair) const {
  if (empty()) return std::nullopt;
  const auto next = leaves_.upper_bound(pair);
  const Leaf& leaf = std::prev(next)->second;
  if (const auto found = place_in(leaf, pair); found != leaf.end()) return *found;
  return next == leaves_.end() ? std::nullopt : std::optional<Pair>(next->second.front());
}

template <class Word>
std::optional<SortedPairs::Pair> SortedPairs::Part<Word>::below(const Pair& pair) const {
  if (empty()) return std::nullopt;
  const auto at = std::prev(leaves_.upper_bound(pair));
  const auto found = place_in(at->second, pair);
  if (found != at->second.begin()) return *std::prev(found);
  if (at == leaves_.begin() || std::prev(at)->second.empty()) return std::nullopt;
  return std::prev(at)->second.back();
}

template <class Word>
void SortedPairs::Part<Word>::insert(const Pair& pair) {
  const auto next = leaves_.upper_bound(pair);
  Leaf& leaf = std::prev(next)->second;
  if (leaf.size() == leaf.capacity()) leaf.reserve(leaf.size() + kGrowth);
  leaf.insert(place_in(leaf, pair), pair);
  if (leaf.size() < kMostInLeaf) return;
  const auto middle = leaf.begin() + kMostInLeaf / 2;
  leaves_.emplace_hint(next, *middle, Leaf(middle, leaf.end()));
  leaf = Leaf(leaf.begin(), middle);
}

template <class Word>
void SortedPairs::Part<Word>::erase(const Pair& pair) {
  const auto at = std::prev(leaves_.upper_bound(pair));
  Leaf& leaf = at->second;
  leaf.erase(place_in(leaf, pair));
  if (leaf.empty() && at != leaves_.begin()) {
    leaves_.erase(at);
  } else if (leaf.capacity() > leaf.size() + 2 * kGrowth) {
    leaf = Leaf(leaf.begin(), leaf.end());
  }
}

std::optional<SortedPairs::Pair> SortedPairs::at_least(const Pair& pair) const {
  const auto least = [](const std::optional<Pair>& a, const std::optional<Pair>& b) {
    return a && b ? std::min(a, b) : std::max(a, b);
  };
  return least(least(narrow_.at_least(pair), wide_.at_least(pair)),
               latest_ >= pair ? latest_ : std::nullopt);
}

std::optional<SortedPairs::Pair> SortedPairs::below(const Pair& pair) const {
  return std::max(
      {narrow_.below(pair), wide_.below(pair), latest_ < pair ? latest_ : std::nullopt});
}

void SortedPairs::insert(const Pair& pair) {
  const std::optional<Pair> earlier = std::exchange(latest_, pair);
  if (earlier) is_narrow(*earlier) ? narrow_.insert(*earlier) : wide_.insert(*earlier);
}

void SortedPairs::erase(const Pair& pair) {
  if (latest_ == pair) return latest_.reset();
  is_narrow(pair) ? narrow_.erase(pair) : wide_.erase(pair);
}

}  // namespace plasmid
