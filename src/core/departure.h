// What a node does between SIGTERM and its exit: a forced drain with a deadline. The node serves
// its workers meanwhile, since a task that is about to end can still save its result.
//
// Its owner calls flush() ahead of the Core's, and stops the node once there is an outcome.
#pragma once

#include <cstdint>
#include <optional>

#include "core/core.h"

namespace plasmid {

class Departure {
 public:
  enum class Outcome : std::uint8_t {
    kDrained,
    kTooFewNodes,  // Every member that stays has all that this node has.
    kOutOfTime,
  };

  Departure(Core& core, Duration within);

  void flush();
  Time deadline() const { return outcome_ ? kNever : std::min(poll_at_, ends_at_); }

  std::optional<Outcome> outcome() const { return outcome_; }
  // The objects that were not known to be saved elsewhere at the last poll.
  std::uint64_t left() const { return left_; }

 private:
  bool has_workers() const;

  Core& core_;
  const Time ends_at_;
  Time poll_at_;
  Time hopeless_since_ = kNever;
  std::uint64_t left_ = 0;
  std::optional<Outcome> outcome_;
};

}  // namespace plasmid
