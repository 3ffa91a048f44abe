// The node's end of one owner. It carries messages between that owner and other nodes, vouches for
// the owner's life, and has the owner's holders probed.
#pragma once

#include <list>
#include <map>
#include <optional>

#include "requests/owners/owner_pulse.h"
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
  // It has been answered, and knows nothing that the next would need.
  bool is_spent() const { return !ListHook<HolderProbe>::is_linked() && failed_at_ == Time::min(); }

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
  void on_ping(PeerId link, std::int64_t sent) { pulse_.on_ping(link, sent); }
  OwnerPulse& pulse() { return pulse_; }

  // Notes a node that may have a copy. That node is told when the owner ends, and the owner is told
  // when that node restarts or loses its link.
  void add_holder(PeerId peer);
  void on_link_lost(PeerId peer);
  void on_overdue(PeerId peer);
  // A scatter has sat through a timeout of that node's silence, so the owner need not.
  void on_timed_out(PeerId peer);
  void on_restarted(PeerId peer);
  void on_new_roster();
  // A steward may probe every member once, and a node may have thousands of stewards.
  void forget_spent_probes();
  // Tells the holders, and all who are waiting for an answer.
  void end();

 private:
  Buffer& inbox();
  void set_lacking(const wire::Lacking& lacking);
  bool has_room_for(const wire::Message& message);
  PeerId link_for(PeerId peer, const wire::Message& message);

  WorkerTools& tools_;
  OwnerId id_;
  Set<PeerId> holders_{kSelf};
  Set<PeerId> guarded_;
  wire::Lacking lacking_;
  std::optional<std::uint32_t> first_partner_;  // Once the owner has copies to place.
  bool has_roster_ = false;
  bool is_roster_stale_ = false;  // It changed while the owner was not reading.
  OwnerPulse pulse_{tools_, id_};
  std::list<PeerId> lookups_;  // The links on which the unanswered lookups came.
  std::map<PeerId, HolderProbe> probes_;
};

}  // namespace plasmid
