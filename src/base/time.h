#pragma once

#include <chrono>
#include <ctime>

namespace plasmid {

// Decisions never read a clock: they are told the time.
using Duration = std::chrono::nanoseconds;

// The standard steady clock stops while the machine is suspended, and a lease must run out then
// too.
struct Clock {
  // NOLINTBEGIN(readability-identifier-naming): the standard library requires these names.
  using duration = Duration;
  using rep = Duration::rep;
  using period = Duration::period;
  using time_point = std::chrono::time_point<Clock>;
  static constexpr bool is_steady = true;
  // NOLINTEND(readability-identifier-naming)

  static constexpr clockid_t kId = CLOCK_BOOTTIME;

  static time_point now() {
    timespec time{};
    clock_gettime(kId, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
};

using Time = Clock::time_point;

inline constexpr Time kNever = Time::max();

inline double in_seconds(Duration length) { return std::chrono::duration<double>(length).count(); }

}  // namespace plasmid
