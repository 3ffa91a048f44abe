// The unit of time that follows from --timeout, and the periods that several parts share.
//
// Silence is counted in ticks that this process has lived through, not read off the clock. A node
// that was itself frozen or starved therefore wakes to one tick, not to a cluster of dead peers.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace plasmid {

using Ticks = std::uint64_t;

inline constexpr Ticks kTicksPerTimeout = 20;
inline constexpr Ticks kBriefly = 2;        // A wait whose end fails nothing.
inline constexpr Ticks kReportWithin = 3;   // The longest that a location report is held back.
inline constexpr Ticks kAskAfter = 4;       // A question that may have been lost is put again.
inline constexpr Ticks kConnectWithin = 8;  // For each step of a dial, and TCP's acknowledgements.
inline constexpr Ticks kGiveUpAfter = 16;   // No lease lasts longer, nor a wait for one's own node.

// A connection that breaks this soon may have been closed in favour of one that the peer dialed.
inline constexpr std::chrono::milliseconds kShortLived{100};

inline Duration tick_length(Duration timeout) {
  return timeout / static_cast<Duration::rep>(kTicksPerTimeout);
}

inline Duration ticks_length(Duration timeout, Ticks ticks) {
  return tick_length(timeout) * static_cast<Duration::rep>(ticks);
}

// The owners that hear of a loss together have begun to promote their last copies within this time,
// and leave no longer a gap between two promotions.
inline Duration promotion_grace(Duration timeout) {
  return std::min<Duration>(tick_length(timeout), std::chrono::milliseconds(500));
}

// How long a connection may go unacknowledged by the peer's kernel. See os::dial_tcp().
inline Duration unacknowledged_limit(Duration timeout) {
  return ticks_length(timeout, kConnectWithin);
}

// Ends a transfer with a peer that always answers and never delivers: after 100 broken connections,
// or sooner if they have been seen to stall for 100 ticks. No tick counts twice, so a burst of
// breaks fails nothing, and no connection counts for more than a timeout.
class FruitlessTries {
 public:
  // True if it is time to give up, which takes five timeouts at least.
  bool count(Ticks now, Ticks stalled_for = 0) {
    const Ticks since_last = now - std::exchange(last_, now);
    if (since_last == 0) return false;
    stalled_ += std::min({stalled_for, kTicksPerTimeout, since_last});
    if (++tries_ < kMost && stalled_ < kMost) return false;
    tries_ = stalled_ = 0;
    return true;
  }
  void forget_stalls() { stalled_ = 0; }

 private:
  static constexpr Ticks kMost = 5 * kTicksPerTimeout;

  Ticks last_ = 0;
  Ticks tries_ = 0;
  Ticks stalled_ = 0;
};

// Says when the next tick is due. It runs only while there is something to watch, so that an idle
// process is never woken.
class Ticker {
 public:
  explicit Ticker(Duration timeout, Ticks every = 1) : period_(ticks_length(timeout, every)) {}

  void run_if(bool needed, Time now) {
    if (!needed) {
      next_ = kNever;
    } else if (next_ == kNever) {
      next_ = now + period_;
    }
  }

  // Keeps the period when slightly late; ticks missed altogether are not made up for.
  bool take_tick(Time now) {
    if (now < next_) return false;
    next_ = now - next_ < period_ ? next_ + period_ : now + period_;
    return true;
  }

  Time deadline() const { return next_; }

 private:
  Duration period_;
  Time next_ = kNever;
};

}  // namespace plasmid
