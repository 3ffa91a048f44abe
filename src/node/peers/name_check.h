// Has peers dial this node's name while there is reason to doubt it: no peer has reached the node
// there, or another incarnation keeps claiming the name in the view. A dial that reaches another
// node is reported back, and if this one is the newcomer, it drains and then stops.
// journal/lives.md says why.
#pragma once

#include "cluster/detector/dialbacks.h"
#include "core/core.h"
#include "node/peers/network.h"

namespace plasmid {

class NameCheck {
 public:
  // `is_certain`: the name is a loopback address on which this node itself listens.
  NameCheck(bool is_certain, Duration timeout) : is_certain_(is_certain), timeout_(timeout) {}

  void flush(Time now, const Network& network, Core& core);
  Time deadline() const { return std::min(ask_at_, poll_at_); }
  bool must_stop() const { return must_stop_; }

 private:
  static constexpr Ticks kAskEvery = 3;
  static constexpr int kTimeoutsNew = 4;  // Enough to ask each of a node's observers.

  void on_namesake(Time now, const wire::NameTaken& news, Core& core);
  void give_way(Time now, Core& core);
  void call_members(Time now, Core& core);
  void ask_if_in_doubt(Time now, const Network& network, Core& core);

  const bool is_certain_;
  const Duration timeout_;
  bool must_stop_ = false;
  bool has_namesake_ = false;
  bool is_hidden_ = false;  // It heard of the namesake while it was new, and before any dial came.
  Time met_peer_at_ = kNever;
  Time poll_at_ = kNever;  // Set while it gives way.
  Time call_at_ = Time::min();
  Time doubted_since_ = kNever;
  Time asked_at_ = Time::min();
  Time ask_at_ = kNever;
  std::size_t turn_ = 0;
};

}  // namespace plasmid
