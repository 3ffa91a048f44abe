#include "transfer/broadcast/rings.h"

#include <algorithm>

#include "base/bytes.h"

namespace plasmid {

// Without a label, a ring goes through the addresses in several passes, and takes every fourth or
// every sixth on each. So the rings give a node different neighbours, all of them near.
Rings::Place Rings::place_of(PeerId peer, std::size_t ring) const {
  constexpr std::array<std::uint32_t, 3> kPasses{1, 4, 6};
  constexpr std::uint32_t kOneTravellerIn = 3;
  const Address& address = peers_->address(peer);
  const std::uint64_t hash = checksum_of(bytes_of(hash_value(address) + ring));
  if (ring == 2 && (hash >> 32U) % kOneTravellerIn == 0) return {~0U, hash};
  const auto rack = static_cast<std::uint32_t>(peers_->rack(peer));
  if (rack != 0) return {rack << 8U, hash};
  std::uint64_t host = 0;
  for (const std::uint8_t byte : std::span(address.ip).last(6)) host = (host << 8U) | byte;
  return {static_cast<std::uint32_t>((host + address.port) % kPasses[ring]),
          (host << 16U) | address.port};
}

void Rings::add(PeerId peer) {
  for (std::size_t i = 0; i < rings_.size(); ++i) rings_[i].emplace(place_of(peer, i), peer);
}

std::vector<PeerId> Rings::around(PeerId peer, std::size_t depth) const {
  std::vector<PeerId> others;
  for (std::size_t i = 0; i < rings_.size(); ++i) {
    const auto& ring = rings_[i];
    const Place place = place_of(peer, i);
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
