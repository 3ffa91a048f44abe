// Says who should trade blocks with whom. Each node has a place on each of three rings, given by
// hashes of its address. Its neighbours are the nodes next to it on those rings.
//
// So every node has six neighbours, in whatever order the nodes joined, and every link of a swarm
// carries the same load in both directions. Any two nodes are a few hops apart. Swarms among the
// same nodes also share their connections and their packets, whichever nodes their sources are.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <ranges>
#include <vector>

#include "base/random.h"
#include "transfer/peers.h"

namespace plasmid {

class Rings {
 public:
  explicit Rings(const Peers& peers) : peers_(&peers) {}

  void add(PeerId peer);
  void remove(PeerId peer);
  bool contains(PeerId peer) const { return rings_[0].contains(place_of(peer, 0)); }

  // The others up to `depth` places to either side of `peer`, which need not have been added.
  std::vector<PeerId> around(PeerId peer, std::size_t depth = 1) const;
  auto all() const { return std::views::values(rings_[0]); }
  // REQUIRES: someone has been added.
  PeerId any(Random& random) const { return rings_[0].nth(random.below(rings_[0].size()))->second; }

 private:
  std::uint64_t place_of(PeerId peer, std::size_t ring) const;

  const Peers* peers_;
  std::array<boost::container::flat_map<std::uint64_t, PeerId>, 3> rings_;
};

}  // namespace plasmid
