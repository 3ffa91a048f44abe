// Has peers dial this node's name while there is reason to doubt it: no peer has reached the node
// there, or another incarnation keeps claiming the name in the view. A dial that reaches another
// node is reported back, and this one then stops: see Dialbacks::is_name_taken().
#pragma once

#include "node/network.h"
#include "transfer/dialbacks.h"

namespace plasmid {

class NameCheck {
 public:
  // `is_certain`: the name is a loopback address on which this node itself listens.
  NameCheck(bool is_certain, Duration timeout) : is_certain_(is_certain), timeout_(timeout) {}

  void flush(Time now, const Network& network, Dialbacks& dialbacks, Time rival_seen_at) {
    const Duration period = ticks_length(timeout_, kAskEvery);
    started_ = std::min(started_, now);
    has_peers_ = network.open_links() > 0;
    if (is_certain_ || (dialbacks.has_proof() && rival_seen_at <= now - (2 * period))) {
      ask_at_ = kNever;
    } else if (!has_peers_) {
      return;  // The wait goes on, since a namesake keeps replacing this node's connections.
    } else if (ask_at_ == kNever) {
      // Observers dial a new member unasked. Of two that were both dialed, the younger gives way.
      const Duration seniority = period + std::min(now - started_, 2 * timeout_);
      ask_at_ = now + period + (dialbacks.has_proof() ? seniority : Duration{});
    } else if (now >= ask_at_) {
      ask_at_ = now + period;
      dialbacks.ask(network.peer_of_open_link(turn_++ % network.open_links()));
    }
  }
  Time deadline() const { return has_peers_ ? ask_at_ : kNever; }

 private:
  static constexpr Ticks kAskEvery = 3;

  const bool is_certain_;
  const Duration timeout_;
  bool has_peers_ = false;
  Time started_ = kNever;
  Time ask_at_ = kNever;
  std::size_t turn_ = 0;
};

}  // namespace plasmid
