// The node's end of one owner. It carries messages between that owner and other nodes, vouches for
// the owner's life, and has the owner's holders probed.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "transfer/transfer.h"

namespace plasmid {

struct WorkerTools;

// An owner's open question about one holder.
class HolderProbe final : public ListHook<HolderProbe>, private Detector::Wait {
 public:
  HolderProbe(WorkerTools& tools, OwnerId owner, PeerId holder)
      : tools_(tools), owner_(owner), holder_(holder) {}

  void start();
  // Only a pong will do, since that also says whether the holder has restarted.
  void on_pong(Time asked);
  // The holder has stored a copy, so the silence that was being counted is over.
  void on_stored();
  void on_link_lost();

 private:
  // So that a repair begins as soon as a holder has been killed. The next probe stays open, so that
  // the owner hears as soon as a holder that only refused for a moment is back.
  bool believes_refusals() const override;
  void on_party_failed(const Failure& /*failure*/) override { answer(false); }
  void answer(bool is_alive);

  WorkerTools& tools_;
  OwnerId owner_;
  PeerId holder_;
  Time started_;
  Time heard_at_ = kNever;        // When the first pong to this probe came.
  Time failed_at_ = Time::min();  // When the last probe ended, if it failed.
};

class OwnerPort {
 public:
  OwnerPort(WorkerTools& tools, OwnerId id) : tools_(tools), id_(id) {}

  static bool takes_from_owner(const wire::Message& message);
  // These two return false for a breach of the protocol.
  bool from_owner(const wire::Message& message);
  bool to_owner(PeerId link, const wire::Message& message);
  void on_ping(PeerId link, std::int64_t sent);
  // A ping can wait behind long replies, and its pong behind long requests. So if the pong is late,
  // the peers that have asked so far are set aside. False if none is set aside now.
  bool set_askers_aside();
  // Answers them. REQUIRES: the owner has used its socket since they were set aside.
  void on_sign_of_life();

  // Notes a node that may have a copy. That node is told when the owner ends, and the owner is told
  // when that node restarts or loses its link.
  void add_holder(PeerId peer) { holders_.insert(peer); }
  void on_link_lost(PeerId peer);
  void on_overdue(PeerId peer);
  // A scatter has sat through a timeout of that node's silence, so the owner need not.
  void on_timed_out(PeerId peer);
  void on_restarted(PeerId peer);
  void on_new_roster();
  // Tells the holders, and all who are waiting for an answer.
  void end();

 private:
  // Peers that wait to hear that the owner lives, or that it is reading again.
  struct Askers {
    Map<PeerId, std::int64_t> pings;  // The latest on each link.
    Set<PeerId> turned_away;

    bool empty() const { return pings.empty() && turned_away.empty(); }
  };

  Buffer& inbox();
  bool has_room_for(const wire::Message& message);
  PeerId link_for(PeerId peer, const wire::Message& message);
  bool is_concerned_with(PeerId peer) const;
  void ping_owner();
  void on_pong();

  WorkerTools& tools_;
  OwnerId id_;
  Set<PeerId> holders_{kSelf};
  Set<PeerId> guarded_;
  std::optional<std::uint32_t> first_partner_;  // Once the owner has copies to place.
  bool has_roster_ = false;
  bool is_roster_stale_ = false;  // It changed while the owner was not reading.
  Time pinged_at_ = kNever;       // While a ping is open.
  Map<PeerId, std::int64_t> aside_;
  Askers asked_;  // They asked before the owner was last pinged, so its pong answers them.
  Askers next_;   // They asked since, and need another ping.
  std::deque<PeerId> lookups_;  // The links on which the unanswered lookups came.
  std::map<PeerId, HolderProbe> probes_;
};

}  // namespace plasmid
