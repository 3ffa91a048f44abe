// For telling which of two machines' events came first. No timeout may use this clock.
#pragma once

#include <chrono>
#include <cstdint>

namespace plasmid::os {

inline std::int64_t wall_clock_ns() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

}  // namespace plasmid::os
