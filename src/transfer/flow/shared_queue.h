// Bounds the payload that a node has queued in the network for all its peers together, to what its
// link delivers in a tick. Pongs and dials wait in that queue, so with a longer one a healthy node
// could seem dead after a short cut.
//
// The queue is first in, first out, so an answer from any peer shows that all that was sent before
// its question has left. The pieces of a stalled peer therefore stop counting as soon as another
// peer answers.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "base/units.h"

namespace plasmid {

class SharedQueue {
 public:
  // The place in the queue of a piece, or of a ping.
  struct Place {
    std::uint64_t position;  // All bytes sent so far.
    std::uint64_t queued;    // Those of them that may still have been in the queue.
  };

  bool is_full() const { return sent_ - passed_ >= limit_; }
  // Whether so many more bytes leave it shorter than `most`, and well short of its limit.
  bool stays_short(std::uint64_t bytes, std::uint64_t most) const {
    return sent_ - passed_ + bytes <= std::min(most, limit_ / 4 * 3);
  }
  Place on_sent(std::uint64_t bytes) { return {sent_ += bytes, sent_ - passed_}; }
  // `interval` is how long a wait in the queue may be.
  void on_acknowledged(const Place& place, Duration latency, Duration interval);
  // For news that says nothing of the rate: a ping may pass payload that its connection is holding
  // back, and TCP's word is asked for late.
  void on_passed(const Place& place) { passed_ = std::max(passed_, place.position); }

 private:
  static constexpr std::uint64_t kLeast = 96 * kKiB;  // Two blocks, so that the link never rests.

  std::uint64_t limit_ = kLeast;
  std::uint64_t sent_ = 0;
  std::uint64_t passed_ = 0;
  std::uint64_t acknowledged_ = 0;
};

}  // namespace plasmid
