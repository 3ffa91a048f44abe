// Waking a thread whose processor has gone idle takes 20 to 80 µs on a virtual machine, and a node
// answers a small call in 2. So both ends look for the other's next message for a moment before
// they sleep, but only for as long as that has been paying. See journal/small-calls.md.
#pragma once

#include <sched.h>

#include <algorithm>

#include "os/process.h"

namespace plasmid::os {

class Spinner {
 public:
  explicit Spinner(Duration longest) : longest_(longest) {}

  // Calls `look` until it gives true, the time is up, or not at all. It gives way between two
  // looks, since the one that it waits for may need this processor. True if it was found.
  template <class Look, class GiveWay>
  bool spin(Look look, GiveWay give_way) {
    if (credit_ == 0 && ++skipped_ % kTryEvery != 0) return false;
    const Time until = now() + longest_;
    bool found = look();
    if (found) return true;  // Sleeping would have found it too, so that proves nothing.
    for (; !found && now() < until; found = look()) give_way();
    const bool paid = found && now() < until;
    credit_ = std::clamp(credit_ + (paid ? 1 : -kCostOfMiss), 0, kMostCredit);
    return found;
  }

  template <class Look>
  bool spin(Look look) {
    return spin(look, sched_yield);
  }

 private:
  static constexpr int kMostCredit = 16;
  static constexpr int kCostOfMiss = 2;
  static constexpr unsigned kTryEvery = 16;

  Duration longest_;
  int credit_ = kCostOfMiss;
  unsigned skipped_ = 0;
};

}  // namespace plasmid::os
