// Sizes and durations as people write them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.h"
#include "plasmid/error.h"

namespace plasmid {

inline constexpr std::uint64_t kKiB = 1024;
inline constexpr std::uint64_t kMiB = 1024 * kKiB;
inline constexpr std::uint64_t kGiB = 1024 * kMiB;

// "4096", "64MiB", "1.5 GB". KB, MB, GB and TB are powers of 1000; KiB and K are powers of 1024.
Result<std::uint64_t> parse_size(std::string_view text);

// "250ms", "10s", "5m", "1h". A bare number is seconds.
Result<Duration> parse_duration(std::string_view text);

std::string format_size(std::uint64_t bytes);

}  // namespace plasmid
