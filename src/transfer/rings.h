// Who should trade blocks with whom. A node has a place on each of three rings, by hashes of its
// address, and its neighbours are the nodes next to it there.
//
// So everyone has six, in whatever order they came, and every link of a swarm carries the same load
// both ways. Any two nodes are a few hops apart. And swarms among the same nodes, whoever their
// sources, share their connections and their packets.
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
