#pragma once

#include "os/process.h"
#include "plasmid/client.h"

namespace plasmid {

// A caller's Wait, from the moment of the call. It spans all the requests that the call makes.
class Deadline {
 public:
  explicit Deadline(const Wait& wait) : wait_(wait), next_poll_(os::now() + kPollEvery) {
    const Duration longest = std::chrono::years(100);
    if (wait.timeout && *wait.timeout < longest) until_ = os::now() + *wait.timeout;
  }

  // When check() should next be called.
  Time wake_at() const { return wait_.interrupted ? std::min(until_, next_poll_) : until_; }

  const std::function<void()>& ready() const { return wait_.ready; }

  // Once it has failed, it goes on failing. REQUIRES: no lock is held.
  std::optional<ErrorCode> check() {
    const Time now = os::now();
    if (!ended_ && now >= until_) ended_ = ErrorCode::kTimeout;
    if (!ended_ && wait_.interrupted && now >= next_poll_) {
      next_poll_ = now + kPollEvery;
      if (wait_.interrupted()) ended_ = ErrorCode::kCancelled;
    }
    return ended_;
  }

 private:
  static constexpr Duration kPollEvery = std::chrono::milliseconds(50);

  const Wait& wait_;
  Time until_ = kNever;
  Time next_poll_;
  std::optional<ErrorCode> ended_;
};

inline Error gave_up(ErrorCode why, const std::string& node) {
  return {why, (why == ErrorCode::kTimeout ? "the timeout passed" : "the call was interrupted") +
                   (" while waiting on " + node)};
}

}  // namespace plasmid
