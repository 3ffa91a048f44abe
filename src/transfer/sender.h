// Answers peers' grants with pieces of the store. One peer's grants are answered in order, and busy
// peers get equal shares of the bytes. An express grant is answered at once instead, as long as
// such pieces fit in a window of their own.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "store/store.h"
#include "transfer/budget.h"
#include "transfer/leases.h"
#include "transfer/peers.h"
#include "transfer/referrals.h"
#include "transfer/rests.h"
#include "transfer/spill_buffers.h"
#include "transfer/turns.h"
#include "wire/peer_messages.h"

namespace plasmid {

class Sender {
 public:
  Sender(const Context& context, Peers& peers, Budget& budget, Store& store, Leases& leases,
         SpillBuffers& spill_buffers, Referrals& referrals, const Rests& rests)
      : peers_(peers),
        store_(store),
        leases_(leases),
        spill_buffers_(spill_buffers),
        referrals_(referrals),
        rests_(rests),
        window_(context, budget, Direction::kSending),
        express_(context, budget, Direction::kSending) {}

  // These two return false for a breach of the protocol.
  bool on_grant(PeerId peer, const wire::Grant& grant);
  bool on_ack(PeerId peer, const wire::Ack& ack);
  void on_reset(PeerId peer) { outlets_.erase(peer); }

  // A piece of this object is granted or on its way.
  bool is_serving(PeerId peer, const ObjectId& id) const;

  void flush();
  const Window& window() const { return window_; }
  Time deadline() const { return window_.deadline(); }
  std::uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  // The kernel sends from the store's own pages, and on one machine the peer reads from them. So
  // they stay pinned until the peer itself acknowledges; TCP's word is not enough.
  struct Sent {
    Sent(Pin pin, Window& window, std::uint64_t length)
        : copy(std::move(pin)), charge(window, length) {}

    Pin copy;
    Charge charge;
    SpillBuffers::Hold buffer;  // If it is sent from the spill file.
  };

  struct Outlet : Turn {
    Outlet(Sender& sender, PeerId id)
        : peer(id),
          spilled(sender.spill_buffers_, [&sender, this] { sender.turns_.join(*this); }) {}

    void pop_grant() {
      grants.pop_front();
      spilled.advance();
    }

    PeerId peer;
    std::deque<wire::Grant> grants;
    SpillBuffers::Reader spilled;
    std::deque<Sent> unacknowledged;
    Distance distance;
    std::optional<Peers::Exchange> exchange;  // While anything is unacknowledged.
    bool has_delivered = false;               // Since the last piece was sent.
  };

  bool refer(PeerId reader, const wire::Grant& grant, const Copy& copy);
  bool send_express(Outlet& outlet, const wire::Grant& grant);
  Sent& send(Outlet& outlet, Copy& copy, wire::Piece piece, std::uint64_t offset, Window& window);
  Step send_next(Outlet& outlet);
  static std::optional<SpillBuffers::Block> locate(Outlet& outlet, const Copy* copy);

  Peers& peers_;
  Store& store_;
  Leases& leases_;
  SpillBuffers& spill_buffers_;
  Referrals& referrals_;
  const Rests& rests_;
  Window window_;
  Window express_;
  Turns<Outlet> turns_;
  StableMap<PeerId, Outlet> outlets_;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace plasmid
