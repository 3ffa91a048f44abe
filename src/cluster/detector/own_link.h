// Whether this node's own link works. To a node whose link has stalled every peer looks late, and
// to turn to other peers would only lengthen its own queue. So a delay is held against a peer only
// if a bystander has answered a question that left after the delay began.
//
// Every answer from outside this node's rack is such evidence. If none is at hand, members that it
// observes are sent a heartbeat out of turn, and then others are pinged. After a stall TCP
// resumes each connection at a time of its own, so evidence counts only once all have had theirs.
// journal/own-link.md has the reasons.
#pragma once

#include "cluster/peers.h"

namespace plasmid {

class Roster;

class OwnLink {
 public:
  OwnLink(const Context& context, Peers& peers, Roster& roster)
      : context_(context), peers_(peers), roster_(roster) {}

  // The link has carried a question and its answer since then, by the evidence at hand.
  bool has_worked_since(Time then) const { return then <= worked_at_ || !has_bystanders(); }
  // The same for a wait that became overdue then. If false, evidence is sought for the next call.
  bool may_blame(Time overdue_at);
  // Bystanders have been asked, and none has answered for far longer than a round trip.
  bool is_stalled() const;
  // Of the latest heartbeat before any present stall.
  Duration round_trip() const { return round_trip_; }
  // No member has answered anything for so many ticks, and overload does not explain that.
  bool has_heard_no_member_for(Ticks ticks) const;

  // `asked` is when the question left.
  void on_answer(PeerId member, Time asked);
  void on_heartbeat(PeerId member, Time asked);
  void on_catalog_pong(const Address& catalog, Time asked);

  // Sends the heartbeats that are due. True if the catalog is to be pinged too.
  [[nodiscard]] bool flush();
  Time deadline() const;

 private:
  bool has_bystanders() const;
  bool is_near(const Address& node, wire::Rack rack) const;
  bool has_far_member();
  bool is_bystander(PeerId member);
  void note_evidence(Time asked);
  void ping_a_bystander();

  const Context& context_;
  Peers& peers_;
  Roster& roster_;
  Time worked_at_ = Time::min();   // When the latest question left whose answer counts.
  Time settled_at_ = Time::min();  // After a stall. Answers to earlier questions do not count.
  Time wanted_ = Time::min();      // A caller lacks evidence from this time on.
  Time probed_at_ = kNever;        // When bystanders were asked, if none has answered since.
  Time probe_again_at_ = kNever;
  Duration round_trip_{};
  Time member_heard_at_ = Time::min();
  std::uint64_t next_member_ = context_.settings.incarnation;  // Nodes begin with different ones.
  bool has_far_member_ = false;
  std::uint64_t roster_version_ = 0;  // Of that.
};

}  // namespace plasmid
