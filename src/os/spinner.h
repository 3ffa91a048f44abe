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

  // Of every wait, spun or slept. One that was slept is allowed as much again for the waking.
  void note_wait(Duration length) {
    credit_ = length < 2 * longest_ ? std::min(credit_ + 1, 4 * kCredit) : credit_ / 2;
  }

  // Calls `look` until it gives true or the longest has passed `since`, or not at all. It gives way
  // between two looks, as whatever it waits for may need this processor. True if it was found.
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
