// Answers pings. A pong waits, for half a tick at most, until the owners on this node have answered
// the Reports that came before it. So one packet proves that both the node and the owner live, and
// a pong that comes without the owner's answer shows that the link is not to blame.
#pragma once

#include <cstdint>

#include "transfer/peers.h"

namespace plasmid {

class Pongs {
 public:
  Pongs(const Context& context, Peers& peers) : context_(context), peers_(peers) {}

  void on_owner_asked(PeerId peer) { ++debt_to(peer).confirms; }
  void on_owner_answered(PeerId peer);
  void on_ping(PeerId peer) { ++debt_to(peer).pongs; }
  void on_reset(PeerId peer) { debts_.erase(peer); }

  void flush();
  Time deadline() const { return waiting_.empty() ? kNever : waiting_.front().due; }

 private:
  struct Changed;
  struct Waiting;

  struct Debt : ListHook<Changed>, ListHook<Waiting> {
    explicit Debt(PeerId to) : peer(to) {}

    PeerId peer;
    std::uint64_t confirms = 0;
    std::uint64_t pongs = 0;
    Time due = kNever;
  };

  Debt& debt_to(PeerId peer);
  void pay(Debt& debt);

  const Context& context_;
  Peers& peers_;
  StableMap<PeerId, Debt> debts_;
  List<Debt, Changed> changed_;
  List<Debt, Waiting> waiting_;  // Oldest first.
};

}  // namespace plasmid
