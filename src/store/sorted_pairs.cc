#include "store/sorted_pairs.h"

#include <algorithm>
#include <iterator>

namespace plasmid {
namespace {

constexpr std::size_t kMostInLeaf = 128;
constexpr std::size_t kGrowth = 16;  // A vector's own doubling would waste a third.

}  // namespace

std::optional<SortedPairs::Pair> SortedPairs::at_least(const Pair& pair) const {
  const auto next = leaves_.upper_bound(pair);
  const Leaf& leaf = std::prev(next)->second;
  if (const auto found = std::ranges::lower_bound(leaf, pair); found != leaf.end()) return *found;
  return next == leaves_.end() ? std::nullopt : std::optional(next->second.front());
}

std::optional<SortedPairs::Pair> SortedPairs::below(const Pair& pair) const {
  const auto at = std::prev(leaves_.upper_bound(pair));
  const auto found = std::ranges::lower_bound(at->second, pair);
  if (found != at->second.begin()) return *std::prev(found);
  if (at == leaves_.begin() || std::prev(at)->second.empty()) return std::nullopt;
  return std::prev(at)->second.back();
}

void SortedPairs::insert(const Pair& pair) {
  const auto next = leaves_.upper_bound(pair);
  Leaf& leaf = std::prev(next)->second;
  if (leaf.size() == leaf.capacity()) leaf.reserve(leaf.size() + kGrowth);
  leaf.insert(std::ranges::lower_bound(leaf, pair), pair);
  if (leaf.size() < kMostInLeaf) return;
  const auto middle = leaf.begin() + kMostInLeaf / 2;
  leaves_.emplace_hint(next, *middle, Leaf(middle, leaf.end()));
  leaf = Leaf(leaf.begin(), middle);
}

void SortedPairs::erase(const Pair& pair) {
  const auto at = std::prev(leaves_.upper_bound(pair));
  Leaf& leaf = at->second;
  leaf.erase(std::ranges::lower_bound(leaf, pair));
  if (leaf.empty() && at != leaves_.begin()) {
    leaves_.erase(at);
  } else if (leaf.capacity() > leaf.size() + 2 * kGrowth) {
    leaf = Leaf(leaf.begin(), leaf.end());
  }
}

}  // namespace plasmid
