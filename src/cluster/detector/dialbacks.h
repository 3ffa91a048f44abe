// Makes sure that a node keeps nothing for others under a name that does not lead to it.
//
// A connection serves both ways, so a node whose --advertise is wrong, or whose port is behind a
// firewall, would be given primaries that no reader can reach. A node has proof of its name when a
// peer's dial has reached it. If it is asked to keep a copy without that proof, it has the asker
// dial back.
#pragma once

#include "cluster/peers.h"

namespace plasmid {

// An address can be given to another machine while its node runs on. That breaks the connections
// that were dialed to it, so the proof lasts only while one is open, and for a while after.
class NameProof {
 public:
  explicit NameProof(Duration timeout) : lasts_(kTimeouts * timeout) {}

  void on_dialed(Time now) { until_ = now + lasts_; }
  // For a connection that a peer has dialed.
  void on_opened(PeerId link) { open_.insert(link); }
  void on_closed(PeerId link, Time now) {
    if (open_.erase(link) > 0) on_dialed(now);
  }
  bool holds(Time now) const { return !open_.empty() || now < until_; }

 private:
  static constexpr int kTimeouts = 6;  // Longer than a transfer waits on connections that break.

  Duration lasts_;
  Time until_ = Time::min();
  Set<PeerId> open_;
};

class Dialbacks {
 public:
  explicit Dialbacks(Peers& peers) : peers_(peers) {}

  // Whether this node may act as a holder for that peer. If not, the peer is asked to dial back.
  bool may_hold_for(PeerId peer) {
    if (peer == kSelf || has_proof()) return true;
    if (asked_.insert(peer).second) peers_.send(peer, wire::DialBack{});
    return false;
  }
  bool has_proof() const { return peers_.links().was_dialed(); }

  void tick() { asked_.clear(); }
  bool idle() const { return asked_.empty(); }

 private:
  Peers& peers_;
  Set<PeerId> asked_;  // Since the last tick.
};

}  // namespace plasmid
