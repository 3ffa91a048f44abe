// Has peers dial this node's name for as long as none has reached it there. A dial that reaches
// another node is reported back, and this one then stops: see Dialbacks::is_name_taken().
#pragma once

#include "node/network.h"
#include "transfer/dialbacks.h"

namespace plasmid {

class NameCheck {
 public:
  // `is_certain`: the name is a loopback address on which this node itself listens.
  NameCheck(bool is_certain, Duration timeout) : is_certain_(is_certain), timeout_(timeout) {}

  void flush(Time now, const Network& network, Dialbacks& dialbacks) {
    has_peers_ = network.open_links() > 0;
    if (is_certain_ || dialbacks.has_proof()) {
      ask_at_ = kNever;
    } else if (!has_peers_) {
      return;  // The wait goes on, since a namesake keeps replacing this node's connections.
    } else if (ask_at_ == kNever) {
      ask_at_ = now + ticks_length(timeout_, kAskEvery);  // A member's observers dial it unasked.
    } else if (now >= ask_at_) {
      ask_at_ = now + ticks_length(timeout_, kAskEvery);
      dialbacks.may_hold_for(network.peer_of_open_link(turn_++ % network.open_links()));
    }
  }
  Time deadline() const { return has_peers_ ? ask_at_ : kNever; }

 private:
  static constexpr Ticks kAskEvery = 3;

  const bool is_certain_;
  const Duration timeout_;
  bool has_peers_ = false;
  Time ask_at_ = kNever;
  std::size_t turn_ = 0;
};

}  // namespace plasmid
