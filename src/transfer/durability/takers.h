// Chooses the nodes to which a draining node gives its copies of jobs' objects. It cannot leave
// that to a steward, which may be as short of time as this node is, or dead.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>

#include "transfer/liveness/roster.h"

namespace plasmid {

class Takers {
 public:
  using Nodes = boost::container::small_vector<PeerId, 2>;

  // One object's progress through the members.
  struct Tried {
    Nodes counted;  // They have vouched, or have yet to answer.
    Nodes refused;  // On these terms.
    wire::Keep terms = wire::Keep::kIfRoomy;
  };

  Takers(const Context& context, Peers& peers, const Roster& roster)
      : context_(context), peers_(peers), roster_(roster) {}

  // The terms get harder whenever all have refused. None once they have refused the hardest.
  std::optional<PeerId> choose(Tried& tried, std::uint64_t size);

  // It comes last for a while.
  void on_stalled(PeerId node) { stalled_at_[node] = context_.now; }
  bool is_last_resort(PeerId node) const;
  // The other members that have not said that they are draining, and are not gone.
  std::size_t count() const;

 private:
  std::optional<PeerId> best(const Tried& tried);

  const Context& context_;
  Peers& peers_;
  const Roster& roster_;
  Map<PeerId, std::uint64_t> given_;  // Bytes.
  Map<PeerId, Time> stalled_at_;
};

}  // namespace plasmid
