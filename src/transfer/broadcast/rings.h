// Says who should trade blocks with whom. Each node has a place on each of three rings, and its
// neighbours are the nodes next to it on those rings.
//
// So every node has six neighbours, in whatever order the nodes joined, and every link of a swarm
// carries the same load in both directions. Swarms among the same nodes also share their
// connections and their packets, whichever nodes their sources are.
//
// The rings are sorted by rack, or else by address, which keeps most traffic off the racks'
// uplinks. On the third ring, one node in three has a random place among the others that do, so
// that any two nodes are only a few hops apart.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/random.h"
#include "cluster/peers.h"

namespace plasmid {

class Rings {
 public:
  static constexpr std::size_t kMostNeighbours = 6;

  explicit Rings(const Peers& peers) : peers_(&peers) {}

  void add(PeerId peer);
  bool contains(PeerId peer) const { return rings_[0].contains(place_of(peer, 0)); }

  // The others up to `depth` places to either side of `peer`, which need not have been added.
  std::vector<PeerId> around(PeerId peer, std::size_t depth = 1) const;
  // REQUIRES: someone has been added.
  PeerId any(Random& random) const { return rings_[0].nth(random.below(rings_[0].size()))->second; }

 private:
  using Place = std::pair<std::uint32_t, std::uint64_t>;

  Place place_of(PeerId peer, std::size_t ring) const;

  const Peers* peers_;
  std::array<boost::container::flat_map<Place, PeerId>, 3> rings_;
};

}  // namespace plasmid
