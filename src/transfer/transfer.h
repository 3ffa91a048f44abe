// All that a node decides about other nodes. It passes each event to the part that owns the state
// concerned. docs/architecture.md has a map of the parts.
#pragma once

#include <cstdint>

#include "cluster/detector/lateness.h"
#include "cluster/detector/roster.h"
#include "replication/drain.h"
#include "replication/handovers.h"
#include "store/admission.h"
#include "store/spill.h"
#include "transfer/pull/fetcher.h"
#include "transfer/push/arrivals.h"
#include "transfer/push/monitors.h"
#include "transfer/push/push_queues.h"

namespace plasmid {

class Transfer {
 public:
  struct Memory {
    MutableBytes bytes;
    HeapBudget& heap;
    Store& store;
    SpillFile& spill_file;
    Restorer& restorer;
    Admission& admission;
  };

  struct Counts {
    std::uint64_t inflight_bytes;
    std::uint64_t inflight_peak_bytes;
    std::uint64_t sent_bytes;
    std::uint64_t received_bytes;
    std::uint64_t fetches;
    std::uint64_t queued_pushes;
    std::uint64_t served_swarms;
  };

  Transfer(Context& context, const Memory& memory, Links& links);

  // The parts that workers' requests use.
  Peers& peers() { return peers_; }
  Roster& roster() { return roster_; }
  const Roster& roster() const { return roster_; }
  Detector& detector() { return detector_; }
  Lateness& lateness() { return lateness_; }
  Dialbacks& dialbacks() { return dialbacks_; }
  Leases& leases() { return leases_; }
  Handovers& handovers() { return handovers_; }
  const Handovers& handovers() const { return handovers_; }
  void set_image_maker(ImageMaker& maker) { arrivals_.set_image_maker(maker); }
  void set_chain(Chain& chain) { arrivals_.set_chain(chain); }
  Bookings& bookings() { return bookings_; }
  const Bookings& bookings() const { return bookings_; }
  Drain& drain() { return drain_; }
  PromotionGate& promotion_gate() { return promotion_gate_; }
  Fetcher& fetcher() { return fetcher_; }
  Questions& questions() { return questions_; }
  SpillBuffers& spill_buffers() { return spill_buffers_; }
  PushQueues& pushes() { return pushes_; }
  const Peers& peers() const { return peers_; }
  const Detector& detector() const { return detector_; }
  const Leases& leases() const { return leases_; }
  // The parts that a link's payload goes to, and comes from.
  Receiver& receiver() { return receiver_; }
  Sender& sender() { return sender_; }

  // Takes what nodes and owners say to a node. False for a breach of the protocol.
  bool on_message(PeerId link, const wire::Message& message);
  bool on_stripe_message(PeerId link, const wire::Message& message);
  // The link has gone, and all that was on its way with it.
  void on_reset(PeerId link, Cause cause);
  // The view's entry for the peer has changed.
  void on_view_changed(PeerId peer);
  // Whether closing the link would interrupt anything.
  bool is_in_use(PeerId link) const;

  void drop_freed(OwnerId owner, std::span<const std::uint64_t> numbers);
  // Hashes a block that a reader found damaged, and drops the copy only if it fails here too.
  void audit(const wire::Audit& request);
  std::unique_ptr<Recheck> make_recheck(const std::function<void()>& wake) {
    return std::make_unique<Recheck>(store_, leases_, spill_buffers_, restorer_, wake);
  }

  // Returns the links that it has disconnected, for on_reset().
  std::vector<PeerId> tick();
  bool needs_ticks() const;

  // These two act on the events since the last call. The first may release room, so it goes before
  // the store admits what waits. The second returns true if it has made more work.
  void flush_arrivals();
  bool flush();
  // Takes back the room of unfinished pushes, for a read that lacks so many bytes.
  void give_way(std::uint64_t bytes) { arrivals_.give_way(bytes); }
  Time deadline() const;

  Counts counts() const;

 private:
  bool on_probe_message(PeerId link, const wire::Message& message);
  void on_owner_gone(PeerId node, const wire::OwnerGone& gone);
  PeerId dialed_probe_link(PeerId peer);
  void on_owner_pong(PeerId link, const wire::OwnerPong& pong);
  void on_pong(PeerId link, std::optional<OwnerId> owner, Time asked);
  bool on_question_message(PeerId link, const wire::Message& message);
  bool on_block_message(PeerId link, const wire::Message& message);
  bool on_swarm_message(PeerId peer, const wire::Message& message);
  bool on_push_message(PeerId peer, const wire::Message& message);
  bool on_owner_message(PeerId peer, const wire::Message& message);
  void answer(PeerId peer, const wire::In<wire::Query>& query);
  bool needs_reset(PeerId suspect) const;

  Context& context_;
  Store& store_;
  Restorer& restorer_;

  // In the order in which they depend on each other.
  Peers peers_;
  Roster roster_{context_, peers_};
  Detector detector_;
  Lateness lateness_{context_, peers_, roster_, detector_};
  Dialbacks dialbacks_;
  Questions questions_;
  Budget budget_;
  Leases leases_;
  PromotionGate promotion_gate_;
  SpillBuffers spill_buffers_;
  Receiver receiver_;
  Sender sender_;
  Uploads uploads_;
  Swarms swarms_;
  Fetcher fetcher_;
  PushQueues pushes_;
  Handovers handovers_{context_, peers_, roster_, detector_, store_, leases_, pushes_};
  Drain drain_{context_, peers_, roster_, store_, handovers_};
  Monitors monitors_;
  Bookings bookings_;
  Arrivals arrivals_;
};

}  // namespace plasmid
