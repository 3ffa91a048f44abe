// The source's plan for a broadcast. Blocks are dealt into stripes, and each stripe flows down a tree
// of its own. A node relays in one tree and is a leaf in the others, so all upload equally.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "transfer/peers.h"

namespace plasmid {

inline constexpr std::size_t kStripes = 6;
using Parents = std::array<PeerId, kStripes>;  // kSelf is the source.

class Trees {
 public:
  void add(PeerId peer);
  // It relays no more.
  void demote(PeerId peer);
  // One report may be a mere reset, so the child is told to try again.
  void on_lost(PeerId child, PeerId parent) {
    add(child);
    if (++losses_[parent] == 4) remove(parent);
  }
  void remove(PeerId peer);

  // The nodes whose parents are not what they were last told.
  std::map<PeerId, Parents> take_changes();

 private:
  // A heap of kStripes children each, with the relays at the top.
  struct Tree {
    std::vector<PeerId> order;
    std::size_t relays = 0;

    PeerId parent_at(std::size_t place) const;
    void demote(PeerId peer);
  };

  std::array<Tree, kStripes> trees_;
  std::map<PeerId, Parents> told_;
  std::map<PeerId, int> losses_;
  bool changed_ = false;
};

}  // namespace plasmid
