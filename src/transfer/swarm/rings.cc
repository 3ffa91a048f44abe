#include "transfer/swarm/rings.h"

#include <algorithm>

#include "base/checksum.h"

namespace plasmid {

std::uint64_t Rings::place_of(PeerId peer, std::size_t ring) const {
  return checksum_of(bytes_of(hash_value(peers_->address(peer)) + ring));
}

void Rings::add(PeerId peer) {
  for (std::size_t i = 0; i < rings_.size(); ++i) rings_[i].emplace(place_of(peer, i), peer);
}

void Rings::remove(PeerId peer) {
  for (std::size_t i = 0; i < rings_.size(); ++i) rings_[i].erase(place_of(peer, i));
}

std::vector<PeerId> Rings::around(PeerId peer, std::size_t depth) const {
  std::vector<PeerId> others;
  for (std::size_t i = 0; i < rings_.size(); ++i) {
    const auto& ring = rings_[i];
    const std::uint64_t place = place_of(peer, i);
    const std::size_t below = ring.index_of(ring.lower_bound(place)) + ring.size() - 1;
    const std::size_t above = ring.index_of(ring.upper_bound(place));
    for (std::size_t step = 0; step < std::min(depth, ring.size()); ++step) {
      for (const std::size_t index : {below - step, above + step}) {
        const PeerId other = ring.nth(index % ring.size())->second;
        if (other != peer && std::ranges::count(others, other) == 0) others.push_back(other);
      }
    }
  }
  return others;
}

}  // namespace plasmid
