// Decides whether a node rests between its rounds, and for how long.
//
// Waking is most of what a slow link costs, so a node that is short of processor time lets events
// pile up and handles several at once. Rests lengthen every round trip, so windows must then be
// larger to keep the link busy. A node with a processor to itself gains nothing, and never rests.
// journal/crowding.md has the measurements.
#pragma once

#include <cstdint>

#include "transfer/budget.h"
#include "transfer/context.h"
#include "wire/frame.h"

namespace plasmid {

class Rests {
 public:
  explicit Rests(const Context& context) : context_(context) {}

  // How short of processor time the node is, from 0 to 1.
  void set_crowding(double level) { crowding_ = level; }
  // A piece that was granted at that time has told of its sender's tempo.
  void note_tempo(wire::Tempo tempo, Time granted);
  // Of all the payload that the node has ever moved.
  void note_totals(std::uint64_t sent, std::uint64_t received);
  // Decides anew. `pace` is the greatest of all windows'.
  void review(const Window::Pace& pace, bool is_pushing);

  bool is_resting() const { return longest_ > Duration(); }
  // Of the next rest, if the oldest piece in flight has waited so long. It is a small part of that.
  Duration length(Duration longest_wait) const { return std::min(longest_wait / 3, longest_); }
  // What every window holds beyond its usual size.
  std::uint64_t extra_window() const { return extra_window_; }

 private:
  const Context& context_;
  double crowding_ = 0;
  Time heard_fast_ = Time::min();
  Time heard_resting_ = Time::min();

  // In bytes a second. A window's own estimate follows bursts, and flatters a very slow link.
  double steady_rate_ = 0;
  Time sampled_at_;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;

  Duration longest_{};
  std::uint64_t extra_window_ = 0;
};

}  // namespace plasmid
