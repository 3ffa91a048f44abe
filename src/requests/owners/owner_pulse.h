// How a node vouches for the life of one of its owners. At most one local ping is open, and its
// pong answers all the peers that asked before it was sent, so a crowd adds nothing to the owner's
// queue.
//
// If the pong is late the node says so: to the peers that have asked, and in its record in the view
// to those that are too busy to ask.
#pragma once

#include "cluster/detector/detector.h"
#include "requests/request.h"

namespace plasmid {

struct WorkerTools;

class OwnerPulse final : public Ticking {
 public:
  OwnerPulse(WorkerTools& tools, OwnerId id) : tools_(tools), id_(id) {}

  void on_ping(PeerId link, std::int64_t sent);
  void on_pong(std::uint64_t objects);
  // What the owner has said of that, to a ping from `since` on. This also asks it again.
  std::optional<bool> has_objects(Time since);
  // The owner has spoken, or was spoken to, so other nodes may count on it for a timeout.
  void note_use();
  // The peer's question was dropped. It is told to ask again once the owner is reading.
  void note_turned_away(PeerId peer);

  // A ping can wait behind long replies, and its pong behind long requests. So if the pong is late,
  // the peers that have asked so far are set aside. False if none is set aside now.
  bool set_askers_aside();
  // Answers them. REQUIRES: the owner has used its socket since they were set aside.
  void on_sign_of_life();

  bool was_silent_since(Time since) const { return silent_at_ >= since; }
  // The links whose pings have no answer yet.
  std::vector<PeerId> askers() const;

 private:
  using Pings = Map<PeerId, std::int64_t>;  // The latest on each link.

  struct Askers {
    Pings pings;
    Set<PeerId> turned_away;
  };

  void tick() override;
  void keep_ticking();
  void ping_owner();
  bool is_late_by(Ticks ticks) const;

  WorkerTools& tools_;
  OwnerId id_;
  Time pinged_at_ = kNever;  // While a ping is open.
  Askers asked_;             // They asked before that ping was sent.
  Askers next_;              // They asked since, and need another.
  Pings aside_;
  Pings untold_;                 // These have not heard that the owner is silent.
  Time answered_ = Time::min();  // When the latest ping that has its pong was sent.
  bool has_objects_ = false;
  Time silent_at_ = Time::min();
  Ticks in_use_until_ = 0;
  std::optional<Detector::Watch> ticks_;  // A node that watches nothing does not tick.
};

}  // namespace plasmid
