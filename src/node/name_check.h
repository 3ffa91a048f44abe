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
    ask_at_ = kNever;
    const bool has_rival = rival_seen_at > now - (2 * period);
    if (is_certain_ || (dialbacks.has_proof() && !has_rival)) {
      doubted_since_ = kNever;
      return;
    }
    // The doubt goes on, since a namesake keeps replacing this node's connections.
    if (network.open_links() == 0) return;
    doubted_since_ = std::min(doubted_since_, now);
    // Observers dial a new member unasked, and its own earlier life soon leaves the view. Of two
    // namesakes that were both dialed, the younger gives way.
    Duration wait = 2 * period;
    if (dialbacks.has_proof()) wait = timeout_ + std::min(doubted_since_ - started_, 2 * timeout_);
    ask_at_ = std::max(doubted_since_ + wait, asked_at_ + period);
    if (now < ask_at_) return;
    asked_at_ = now;
    ask_at_ = now + period;
    dialbacks.ask(spare_link_to(network.peer_of_open_link(turn_++ % network.open_links())));
  }
  Time deadline() const { return ask_at_; }

 private:
  static constexpr Ticks kAskEvery = 3;

  const bool is_certain_;
  const Duration timeout_;
  Time started_ = kNever;
  Time doubted_since_ = kNever;
  Time asked_at_ = Time::min();
  Time ask_at_ = kNever;
  std::size_t turn_ = 0;
};

}  // namespace plasmid
