// Takes the node out of service, and decides when it is safe to stop.
//
// Handing each copy over once is not enough, since a node that took an early one may die while the
// later ones move. So the copies stay retained, and the drain ends with a roll call: each witness
// must answer a new ping, in the life in which it vouched. If one does not, the drain starts again.
#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "cluster/detector/roster.h"
#include "replication/handovers.h"

namespace plasmid {

class Drain {
 public:
  Drain(Context& context, Peers& peers, const Roster& roster, const Store& store,
        Handovers& handovers)
      : context_(context), peers_(peers), roster_(roster), store_(store), handovers_(handovers) {}

  // A drain goes on only while it is polled. The answer lacks its tag.
  wire::Undrained take_step(wire::Drain::Step step);
  // No worker can cancel this one, or make it start again.
  void start_for_good();
  std::uint64_t of_silent_owners() const { return handovers_.of_silent_owners(); }
  // As of the last poll.
  const LastCopies& last_copies() const { return last_copies_; }
  // None is left but expired ones, and the nodes that have vouched have just answered.
  bool has_saved_last_copies() const;
  // Nothing stood in the way at the last poll, and it has neither lapsed nor been cancelled.
  bool has_succeeded() const { return has_succeeded_; }
  // Every other member is draining or gone.
  bool is_last_node() const { return roster_.others_staying() == 0; }
  // All that stands in the way is that the cluster has fewer members than objects have copies.
  bool lacks_only_nodes() const {
    const std::uint64_t lacking = handovers_.short_of_nodes();
    return lacking > 0 && lacking == handovers_.unconfirmed();
  }

  void on_pong(PeerId node, const wire::NodePong& pong);
  void on_advanced(PeerId from, const wire::Advanced& advanced);

  void tick();
  bool idle() const { return !is_open_; }

 private:
  struct RollCall {
    Time began;
    std::uint64_t successes;  // Of the handovers that it covers.
    std::uint64_t rescues;
    std::set<PeerId> missing{};
    Ticks age = 0;
  };

  void start();
  void close(bool has_succeeded);
  std::uint64_t poll();
  void keep_calling_roll(bool (Drain::*is_enough)() const);
  void call_roll();
  void ping_the_missing();
  bool is_confirmed() const;
  bool is_older_than(Duration age) const {
    return !answered_ || answered_->began < context_.now - age;
  }

  Context& context_;
  Peers& peers_;
  const Roster& roster_;
  const Store& store_;
  Handovers& handovers_;

  bool is_open_ = false;  // It has started, and has not succeeded, lapsed or been cancelled.
  bool is_for_good_ = false;
  bool has_succeeded_ = false;
  Ticks polled_at_ = 0;
  Ticks lapses_after_ = kTicksPerTimeout;  // Without a poll.
  std::uint64_t stops_ = 0;
  std::uint64_t gains_ = 0;
  Map<ObjectId, std::uint64_t> advanced_;   // So that moving the same bytes again is no gain.
  std::uint64_t fewest_left_ = UINT64_MAX;  // Nor is confirming the same copies again, or new ones.
  std::uint64_t successes_ = 0;  // At the last poll. Nor is a free, which leaves fewer without one.

  LastCopies last_copies_;
  std::optional<RollCall> calling_;
  std::optional<RollCall> answered_;
  Duration fresh_for_{};  // How long after its beginning a roll call counts.
};

}  // namespace plasmid
