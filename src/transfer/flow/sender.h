// Answers peers' grants with pieces of the store. One peer's grants are answered in order, and busy
// peers get equal shares of the bytes. An express grant is answered at once instead, as long as
// such pieces fit in a window of their own.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>

#include "base/fifo.h"
#include "cluster/peers.h"
#include "ownership/holder/leases.h"
#include "store/admission.h"
#include "store/store.h"
#include "transfer/flow/budget.h"
#include "transfer/flow/copied_pieces.h"
#include "transfer/flow/shared_queue.h"
#include "transfer/flow/spill_buffers.h"
#include "transfer/pull/referrals.h"
#include "transfer/push/leads.h"
#include "wire/peer_messages.h"

namespace plasmid {

// Holds a connection's unacknowledged payload to what it delivers between two probes. Probes
// share the network's queues with that payload, and a window that suits any usual link would take
// seconds to cross a very slow one. Until its rate is known, a connection carries one block.
class QueueLimit {
 public:
  // A piece, and all that was unacknowledged once it had been sent.
  struct Flight {
    std::uint64_t piece_bytes;
    std::uint64_t all_bytes;
  };

  bool is_reached() const { return used_ >= limit_; }
  std::uint64_t used() const { return used_; }
  std::uint64_t limit() const { return limit_; }
  bool is_unused() const { return pieces_ == 0; }
  Flight on_sent(std::uint64_t bytes) {
    ++pieces_;
    return {bytes, used_ += bytes};
  }
  void on_acknowledged(const Flight& flight, Duration latency, Duration interval);
  void forget(const Flight& flight) {
    used_ -= flight.piece_bytes;
    --pieces_;
  }

 private:
  static constexpr std::uint64_t kLeast = 48 * kKiB;  // A little less than a block.

  std::uint64_t limit_ = kLeast;
  std::uint64_t used_ = 0;
  std::size_t pieces_ = 0;
};

class Sender final : private Server {
 public:
  Sender(const Context& context, Peers& peers, Detector& detector, Budget& budget, HeapBudget& heap,
         Store& store, Admission& admission, Leases& leases, SpillBuffers& spill_buffers)
      : context_(context),
        peers_(peers),
        detector_(detector),
        heap_(heap),
        store_(store),
        admission_(admission),
        leases_(leases),
        spill_buffers_(spill_buffers),
        referrals_(context, detector, heap),
        leads_(context),
        window_(context, budget, Direction::kSending),
        express_(context, budget, Direction::kSending),
        copied_(context, peers, detector, budget, shared_queue_) {
    admission.set_server(*this);
  }

  // These three return false if the link must be reset. `is_destination`: of a push that is queued.
  bool on_stripe(PeerId link);
  bool on_grant(PeerId link, const wire::Grant& grant, bool is_destination);
  bool on_ack(PeerId link, const wire::Ack& ack);
  // The link's socket has taken so many more of the pieces that need no Ack.
  void on_copied(PeerId peer, std::size_t pieces);
  void on_pong(PeerId peer, Time asked);
  void on_reset(PeerId peer);
  // Forgets all that was granted on the peer's stripes. The peer will grant it again. See Routes.
  void end_stripes(PeerId peer);
  void on_stripe_reset(PeerId link);

  void on_credit(PeerId peer, const wire::Credit& credit);
  // The `held` of a batch of offers that would spend so much. Leases are dated by the last Credit,
  // so a worker's objects need a recent one.
  std::uint32_t plan_offers(PeerId peer, std::uint64_t credit, bool have_leases) const;
  // The piece takes its turn as if it had been granted, and the offer goes with it at the latest.
  // REQUIRES: plan_offers() has said so.
  void offer_with_bytes(PeerId peer, const wire::Offer& offer);

  // What to tell a peer about the object. A copy that is still arriving counts as nothing.
  wire::Holds holds(const ObjectId& id) const;
  // Whether the peer has a grant waiting here, or a piece on its way.
  bool is_serving(PeerId peer) const;
  // Whether the present connection has delivered as many bytes as any piece that it still owes.
  bool has_kept_up_with(PeerId peer) const;
  // For how long a connection that has not kept up has owed its oldest piece. Zero unless the probe
  // link is getting through, since the piece may otherwise only be in a long queue.
  Ticks stalled_for(PeerId peer) const;
  // The objects of the peer's waiting grants and unacknowledged pieces.
  Set<ObjectId> owed_to(PeerId peer) const;

  void tick() { referrals_.tick(); }
  bool idle() const { return referrals_.idle(); }
  void flush();
  Time deadline() const;
  // What the peer has acknowledged on its present connection.
  std::uint64_t delivered_to(PeerId peer) const {
    const Outlet* outlet = find_stable(outlets_, peer);
    return outlet != nullptr ? outlet->acknowledged_bytes : 0;
  }
  std::uint64_t sent_bytes() const { return sent_bytes_; }
  SliceSums& slice_sums() { return slice_sums_; }

 private:
  // As the `unit` of a grant, which is otherwise of no use here: it stands for an offer with bytes.
  static constexpr std::uint32_t kUnasked = UINT32_MAX;

  // The kernel sends from the store's own pages, and on one machine the peer reads from them. So
  // they stay pinned until the peer itself acknowledges; TCP's word is not enough. The exception is
  // CopiedPieces.
  struct Sent : boost::intrusive::list_base_hook<> {
    Sent(Pin pin, Window& window, std::uint64_t length)
        : copy(std::move(pin)), charge(window, length) {}

    Pin copy;
    std::uint8_t stripe = 0;
    // Express pieces have none. The limit does not hold them, so they must not use it up.
    std::optional<QueueLimit::Flight> flight;
    SharedQueue::Place place{};
    Charge charge;
    SpillBuffers::Hold buffer;  // If it is sent from the spill file.
  };

  // All that is owed to one peer.
  struct Outlet : Turn {
    Outlet(Sender& sender, PeerId id)
        : peer(id),
          copied(sender.copied_, id),
          spilled(sender.spill_buffers_, [&sender, this] { sender.turns_.join(*this); }) {}
    Outlet(const Outlet&) = delete;
    Outlet& operator=(const Outlet&) = delete;
    ~Outlet() { unacknowledged.clear_and_dispose(Pool<Sent>::Deleter()); }

    bool has(std::uint8_t stripe) const { return stripe == 0 || stripes.test(stripe); }
    // Grants are answered in order, so a repair that is ahead of a read must not be slowed.
    bool only_yields() const { return yielding_grants == grants.size(); }
    void pop_grant();
    void skip_void_grants();

    PeerId peer;
    CopiedPieces::Backlog copied;
    std::bitset<wire::kMostStripes + 1> stripes;
    // Those of stripes that have ended are void. They keep their places, by which `spilled` reads
    // ahead, but none is ever first.
    Fifo<wire::Grant, 4> grants;
    std::size_t unasked_grants = 0;  // They stand for offers with bytes.
    std::size_t yielding_grants = 0;
    std::size_t striped_grants = 0;          // Void if there are no `stripes`.
    std::optional<std::size_t> grant_limit;  // What the peer was last told.
    std::uint32_t standing_credit = 0;
    Time credited_at;
    std::optional<std::int64_t> unsent_echo;  // Of the last Credit.
    SpillBuffers::Reader spilled;
    boost::intrusive::list<Sent> unacknowledged;  // Owned. On all connections, oldest first.
    QueueLimit queue_limit;
    Distance distance;
    std::uint64_t acknowledged_bytes = 0;
    Time pinged = kNever;  // See ping_those_held().
    SharedQueue::Place ping_place{};
    std::optional<InFlight> in_flight;  // While anything is unacknowledged.
    bool has_delivered = false;         // Since the last piece was sent.
    bool is_destination = false;        // Of a push: it may take part in `leads_`.
  };

  std::uint64_t bytes_in_service(bool with_primaries) const override;
  void share_out_grants(Outlet& asking);
  bool refer(PeerId reader, const wire::Grant& grant, const Copy& copy);
  bool send_express(Outlet& outlet, const wire::Grant& grant);
  bool needs_ack(const Outlet& outlet, const wire::Grant& grant, const Copy& copy) const;
  // `from` is where the grant's block lies. Null if the piece needs no Ack.
  Sent* send(Outlet& outlet, const wire::Grant& grant, Copy& copy, wire::Piece piece,
             const SpillBuffers::Block& from, Window& window);
  void leave_leads_if_served(Outlet& outlet);
  std::uint64_t sum_of_slice(const wire::Grant& grant, const Copy& copy,
                             const SpillBuffers::Block& place);
  void note_delivery(Outlet& outlet, Sent& sent);
  void on_settled(Outlet& outlet);
  void disconnect_stripes(Outlet& outlet);
  bool has_its_share(const Outlet& outlet, std::uint64_t length) const;
  Step send_next(Outlet& outlet);
  void ping_those_held();
  bool ping(Outlet& outlet);
  wire::Holds why_missing(const Copy* copy, const wire::Grant& grant) const;
  std::optional<SpillBuffers::Block> locate(Outlet& outlet, const Copy* copy) const;

  const Context& context_;
  Peers& peers_;
  Detector& detector_;
  HeapBudget& heap_;
  Store& store_;
  const Admission& admission_;
  Leases& leases_;
  SpillBuffers& spill_buffers_;
  Referrals referrals_;
  Leads leads_;
  Window window_;
  Window express_;
  SharedQueue shared_queue_;
  CopiedPieces copied_;
  bool has_unpinned_ = false;  // Since the last flush.
  bool is_held_ = false;       // A piece is waiting for room in `shared_queue_`.
  Time last_sent_;
  Time next_pings_ = kNever;
  RoundRobin<Outlet> turns_;
  Pool<Sent> pool_;
  StableMap<PeerId, Outlet> outlets_;
  // Their next block waits for the end of a lull.
  std::vector<PeerId> in_lull_;
  // They may have been owed nothing at an acknowledgement, but grants may have come with it.
  std::vector<PeerId> drained_;
  std::size_t grant_limit_ = wire::kMostGrants;  // No peer may have been told more.
  std::uint64_t sent_bytes_ = 0;
  SliceSums slice_sums_{context_, store_};
};

}  // namespace plasmid
