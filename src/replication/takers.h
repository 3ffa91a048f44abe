// Chooses the nodes to which a draining node gives its copies. It cannot leave that to a steward or
// a worker, which may be as short of time as this node is, or dead.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>

#include "cluster/detector/roster.h"

namespace plasmid {

class Takers {
 public:
  using Nodes = boost::container::small_vector<PeerId, 2>;

  enum class Need : std::uint8_t {
    kOnlyCopy,
    kLastCopy,  // Other nodes that are leaving may have it too.
    kFurtherCopy,
  };

  // One object's progress through the members.
  struct Tried {
    bool is_last_try() const { return terms == wire::Keep::kReplica; }

    Nodes counted;  // They have vouched, or have yet to answer.
    Nodes refused;  // On these terms.
    wire::Keep terms = wire::Keep::kIfRoomy;
    wire::Resort resort = wire::Resort::kNone;
    bool has_turn = false;  // See Vouches::may_move_more().
  };

  Takers(const Context& context, Peers& peers, const Roster& roster)
      : context_(context), peers_(peers), roster_(roster) {}

  // The terms get harder whenever all have refused. The last try is at one node, and may wait a
  // moment for room there. None once that has failed too.
  std::optional<PeerId> choose(Tried& tried, const Ref& ref, Need need);
  // A drain by hand can fail instead, and leave the other nodes able to read.
  void let_last_copies_take_headroom() { last_resort_ = wire::Resort::kPastHeadroom; }
  void on_refused(Tried& tried, PeerId node);

  // It is in the rack of a node that is counted, though a member of another rack is up.
  bool wastes_a_rack(const Tried& tried, PeerId node) const;

  // It comes last for a while.
  void on_stalled(PeerId node) { stalled_at_[node] = context_.now; }
  // It has taken nothing for patience_with(). It comes last too, but may still vouch.
  void on_stuck(PeerId node);
  // This doubles each time, since the node may only be slow.
  Ticks patience_with(PeerId node) const;
  bool is_last_resort(PeerId node) const;

 private:
  std::optional<PeerId> best(const Tried& tried, const Ref& ref, Need need);
  bool shares_rack(const Tried& tried, const wire::RosterEntry& entry) const;
  std::size_t count_open_racks(const Tried& tried) const;  // Of the nodes that are counted.
  std::uint64_t load_of(PeerId node, OwnerId owner);

  const Context& context_;
  Peers& peers_;
  const Roster& roster_;
  wire::Resort last_resort_ = wire::Resort::kPastQuota;
  Map<PeerId, std::uint64_t> given_;  // Bytes.
  struct Turn {
    OwnerId owner{};
    PeerId taker{};
    std::uint64_t bytes = 0;
  };
  Turn turn_;  // The latest run of one owner's objects to one node.
  Map<PeerId, Time> stalled_at_;
  Map<PeerId, Time> refused_at_;
  struct Stuck {
    Time comes_last_until;
    Ticks patience;
  };
  Map<PeerId, Stuck> stuck_;
};

}  // namespace plasmid
