// Applies a caller's Wait, counted from the moment of the call. One Deadline spans all the requests
// that the call makes.
#pragma once

#include <algorithm>

#include "os/fibers.h"
#include "os/process.h"
#include "plasmid/client.h"

namespace plasmid {

// Tells apart the callers who wait for one request, so that each has its own Wait::ready.
struct Waiter {
  std::uint64_t handle = 0;
  pid_t thread = 0;

  auto operator<=>(const Waiter&) const = default;
};

class Deadline {
 public:
  explicit Deadline(const Wait& wait, Waiter waiter = {}) : wait_(wait), waiter_(waiter) {
    const Duration longest = std::chrono::years(100);
    if (wait.timeout && *wait.timeout < longest) {
      until_ = began_ + std::max(*wait.timeout, Duration::zero());
    }
  }

  Time began() const { return began_; }
  // For a call that is one step of this one.
  Wait left() const {
    Wait wait{.interrupted = wait_.interrupted, .before_waiting = wait_.before_waiting};
    if (until_ != kNever) wait.timeout = std::max(until_ - os::now(), Duration::zero());
    return wait;
  }

  // When check() should next be called. A fiber need not poll: it is woken when it is cancelled.
  Time wake_at() const {
    if (ended_) return began_;
    return wait_.interrupted && os::this_fiber() == nullptr ? std::min(until_, next_poll_) : until_;
  }

  const std::function<void()>& ready() const { return wait_.ready; }
  bool caller_watches_node() const { return wait_.caller_watches_node; }
  bool timeout_ends_verifying() const { return wait_.ready || wait_.timeout_ends_verifying; }
  Waiter waiter() const { return waiter_; }

  // The node's silence costs a call one timeout, however many of its requests are open. `reads`
  // counts what the session has read from the node.
  void give_up_on_node(std::uint64_t reads) { gave_up_at_ = reads; }
  bool has_given_up_on_node(std::uint64_t reads) const { return gave_up_at_ == reads; }

  // These three REQUIRE that no lock is held.
  void before_spinning() {
    if (os::now() >= began_ + kBrief) before_sleeping();
  }

  void before_sleeping() {
    if (!std::exchange(has_waited_, true) && wait_.before_waiting) wait_.before_waiting();
  }

  // Gives the reason to stop waiting, if there is one. Once it has given one, it always does.
  std::optional<ErrorCode> check() {
    before_sleeping();
    const Time now = os::now();
    if (!ended_ && now >= until_) ended_ = ErrorCode::kTimeout;
    if (!ended_ && wait_.interrupted && (now >= next_poll_ || os::this_fiber() != nullptr)) {
      // Thousands of long waits on one machine would otherwise keep a core busy waking up.
      next_poll_ = now + std::clamp((now - began_) / 2, kFirstPoll, kSlowestPoll);
      if (wait_.interrupted()) ended_ = ErrorCode::kCancelled;
    }
    return ended_;
  }

 private:
  static constexpr Duration kFirstPoll = std::chrono::milliseconds(50);
  static constexpr Duration kSlowestPoll = std::chrono::milliseconds(250);
  static constexpr Duration kBrief = std::chrono::microseconds(30);

  const Wait& wait_;
  Waiter waiter_;
  Time began_ = os::now();
  Time until_ = kNever;
  Time next_poll_ = began_ + kFirstPoll;
  bool has_waited_ = false;
  std::optional<ErrorCode> ended_;
  std::optional<std::uint64_t> gave_up_at_;
};

inline Error gave_up(ErrorCode why, const std::string& node) {
  return {why, (why == ErrorCode::kTimeout ? "the timeout passed" : "the call was interrupted") +
                   (" while waiting on " + node)};
}

}  // namespace plasmid
