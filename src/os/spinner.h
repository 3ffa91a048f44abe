// Waking a thread whose processor has gone idle takes 20 to 80 µs on a virtual machine, and a node
// answers a small call in 2. So in a run of short waits, and only then, each end looks for the
// other's next message for a moment before it sleeps. See journal/small-calls.md.
#pragma once

#include <sched.h>

#include <algorithm>

#include "os/process.h"

namespace plasmid::os {

class Spinner {
 public:
  explicit Spinner(Duration longest) : longest_(longest) {}

  // To be called for every wait, whether it spun or slept. A wait counts as short at up to twice
  // the longest spin, which allows for the time to wake.
  void note_wait(Duration length) {
    credit_ = length < 2 * longest_ ? std::min(credit_ + 1, 4 * kCredit) : credit_ / 2;
  }

  // Calls `look` until it gives true, or until the longest spin has passed `since`. It does not
  // look at all unless recent waits were short. Between two looks it calls `give_way`, since the
  // other end may need this processor. True if `look` gave true.
  template <class Look, class GiveWay>
  bool spin(Time since, Look look, GiveWay give_way) {
    if (credit_ < kCredit || now() >= since + longest_) return false;
    for (; now() < since + longest_; give_way()) {
      if (look()) return true;
    }
    credit_ -= std::min(credit_, kCredit);
    return false;
  }

 private:
  static constexpr int kCredit = 8;  // The short waits that earn a spin, and that a miss costs.

  Duration longest_;
  int credit_ = 0;
};

}  // namespace plasmid::os
