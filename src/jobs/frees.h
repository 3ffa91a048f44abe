// The frees of jobs' objects. A free needs no directory: it is a number in a set, which the share's
// recorders keep. Sets merge by union, and whoever keeps one retells it to each recorder in its
// view until that one's present life has confirmed it. So the set follows the ranking as members
// come and go, and always reaches the steward.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "jobs/cluster.h"
#include "jobs/debt.h"

namespace plasmid::jobs {

class Frees {
 public:
  using Runs = std::vector<NumberSet::Run>;

  explicit Frees(Cluster& cluster) : cluster_(cluster) {}

  // Adds to the share's set, and drops those copies here. Returns what was new.
  Runs add(Share& share, std::span<const NumberSet::Run> runs, PeerId from);
  // This node keeps the set while it is a recorder, and until all recorders have it.
  void keep(Share& share);
  // A worker here has freed some. The set then lasts as long as the share is known here, and each
  // new heir is taught it, since the recorders may all have restarted.
  void remember(Share& share);
  bool keeps(OwnerId share) const { return kept_.contains(share); }
  void forget(OwnerId share);
  // A node that is away may still have copies, so the set stays until many newer ones are spent.
  void on_spent(Share& share);
  // Drops, in steps, all its copies that are freed.
  void sweep(OwnerId share) { sweeps_[share] = 0; }

  // Tells the members, in one message a tick for all callers. If each caller did that, a dead
  // steward would have every node send to every other.
  void relay(PeerId caller, const wire::In<wire::RecordFrees>& frees);
  // False for a breach of the protocol.
  bool pass_on(const wire::In<wire::PassOnFrees>& frees);

  // Goes ahead of this node's answer, so that the steward takes no freed object for lost.
  void on_roll_call(PeerId from, Share& share, bool is_founder);
  void on_recorded(PeerId from, const wire::Recorded& recorded);
  void on_new_view();
  void flush();
  bool has_work() const { return !sweeps_.empty(); }
  void tick();
  bool is_handed_on() const;
  bool needs_ticks() const { return !untold_.empty() || !heard_at_.empty() || !relays_.empty(); }

 private:
  struct Recorder {
    NumberSet untold;
    Runs sent;
    Debt debt;
    wire::Tag tag = 0;
    Time sent_at{};
  };
  struct Kept {
    std::map<Life, Recorder> others;
    bool is_recorder = false;
  };
  struct Relay {
    wire::Route share;
    NumberSet freed{};
    std::vector<std::pair<PeerId, wire::Tag>> callers{};
    wire::Tag tag = 0;  // Zero until it is sent.
    std::set<PeerId> awaited{};
    Ticks age = 0;
  };

  void send(Relay& relay);
  void drop_copies(const Share& share, const Runs& runs);
  void choose_recorders(const Share& share, Kept& kept);
  void tell(OwnerId id);

  Cluster& cluster_;
  std::map<OwnerId, Kept> kept_;
  std::set<OwnerId> untold_;
  std::map<OwnerId, std::optional<Life>> remembered_;  // With the last heir that was told.
  std::deque<OwnerId> spent_;
  std::list<Relay> relays_;
  // The sets that are not kept last a little, for the copies that were on their way here.
  std::map<OwnerId, Time> heard_at_;
  std::map<OwnerId, std::uint64_t> sweeps_;  // The number at which each goes on.
};

}  // namespace plasmid::jobs
