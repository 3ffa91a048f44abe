// What a process's work costs in CPU time, where a scenario has a finite number of cores. These
// are fitted to real nodes on loopback: see ../calibrate.py and journal/simulator.md.
//
// Only what crosses a process's edge is charged. A decision that sends nothing is part of a round.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/time.h"

namespace plasmid::sim::costs {

using std::chrono::microseconds;

inline constexpr Duration kWakeup = microseconds(20);  // A switch of context, and cold caches.
inline constexpr Duration kRound = microseconds(6);    // Of the event loop, with its timers.
inline constexpr Duration kReceive = microseconds(6);
// On loopback the sender also pays for the receiver's kernel.
inline constexpr Duration kSend = microseconds(22);
inline constexpr Duration kSendLocally = microseconds(8);  // Between a node and its worker.
inline constexpr Duration kDial = microseconds(70);
inline constexpr Duration kGreeting = microseconds(40);  // Each step of a handshake.
inline constexpr Duration kClose = microseconds(30);

// At each end. A message's length stands for the work that it takes to make or to obey.
constexpr Duration of_messages(std::uint64_t bytes) { return Duration(bytes * 12); }
constexpr Duration of_payload(std::uint64_t bytes) { return Duration(bytes / 7); }

}  // namespace plasmid::sim::costs
