#pragma once

#include <chrono>

namespace plasmid {

// Decisions never read a clock: they are told the time.
using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr Time kNever = Time::max();

}  // namespace plasmid
