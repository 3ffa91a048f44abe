// The parents of one large fetch, as the source's Trees name them.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "transfer/source.h"

namespace plasmid {

class Neighbours {
 public:
  Neighbours(Peers& peers, Sources& sources, const Ref& ref)
      : peers_(peers), sources_(sources), id_(ref.id), home_(peers.id_of(ref.home)) {}

  // Takes a new list of parents, one for each stripe, and returns those to ask.
  std::vector<PeerId> adopt(std::span<const Address> parents);
  std::uint64_t stripes_of(PeerId peer) const;
  bool has_room() const { return true; }

  std::size_t feeders() const;
  void on_changed() { least_backlog_ = ~0U; }
  void on_leaving(const Source& source);
  Source* find_displaced();

  // `backlog` blocks are on offer. If that keeps growing, this node is too slow to relay.
  void note_backlog(std::uint32_t backlog);

 private:
  Peers& peers_;
  Sources& sources_;
  ObjectId id_;
  PeerId home_;
  std::map<PeerId, std::uint64_t> parents_;
  std::uint32_t least_backlog_ = ~0U;
  bool demoted_ = false;
};

}  // namespace plasmid
