#include "transfer/trees.h"

#include <algorithm>

namespace plasmid {

// Places that the relays have no room for are spread over the lower half of them.
PeerId Trees::Tree::parent_at(std::size_t place) const {
  if (place == 0) return kSelf;
  const std::size_t parent = (place - 1) / kStripes;
  if (parent < relays) return order[parent];
  if (relays == 0) return order[parent];
  return order[relays - 1 - (place % ((relays + 1) / 2))];
}

void Trees::Tree::demote(PeerId peer) {
  const auto place = static_cast<std::size_t>(std::ranges::find(order, peer) - order.begin());
  if (place < relays) std::swap(order[place], order[--relays]);
}

void Trees::add(PeerId peer) {
  changed_ = true;
  told_.erase(peer);
  if (std::ranges::count(trees_[0].order, peer) > 0) return;
  for (Tree& tree : trees_) tree.order.push_back(peer);
  Tree& own = *std::ranges::min_element(trees_, {}, &Tree::relays);
  std::swap(own.order[own.relays++], own.order.back());
}

void Trees::demote(PeerId peer) {
  changed_ = true;
  for (Tree& tree : trees_) tree.demote(peer);
}

void Trees::remove(PeerId peer) {
  demote(peer);
  told_.erase(peer);
  for (Tree& tree : trees_) {
    const auto place = std::ranges::find(tree.order, peer);
    if (place == tree.order.end()) return;
    *place = tree.order.back();
    tree.order.pop_back();
  }
}

std::map<PeerId, Parents> Trees::take_changes() {
  if (!std::exchange(changed_, false)) return {};
  std::map<PeerId, Parents> plan;
  for (std::size_t stripe = 0; stripe < kStripes; ++stripe) {
    const Tree& tree = trees_[stripe];
    for (std::size_t i = 0; i < tree.order.size(); ++i) plan[tree.order[i]][stripe] = tree.parent_at(i);
  }
  std::erase_if(plan, [&](const auto& entry) {
    const auto [told, is_new] = told_.insert(entry);
    return !is_new && std::exchange(told->second, entry.second) == entry.second;
  });
  return plan;
}

}  // namespace plasmid
