#include "base/units.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace plasmid {
namespace {

struct Unit {
  std::string_view name;
  double scale;
};

constexpr double kTiB = 1024.0 * kGiB;
constexpr auto kSizeUnits = std::to_array<Unit>({{"", 1},
                                                 {"b", 1},
                                                 {"kb", 1e3},
                                                 {"mb", 1e6},
                                                 {"gb", 1e9},
                                                 {"tb", 1e12},
                                                 {"k", kKiB},
                                                 {"m", kMiB},
                                                 {"g", kGiB},
                                                 {"t", kTiB},
                                                 {"kib", kKiB},
                                                 {"mib", kMiB},
                                                 {"gib", kGiB},
                                                 {"tib", kTiB}});
constexpr auto kTimeUnits = std::to_array<Unit>({{"", 1e9},
                                                 {"ms", 1e6},
                                                 {"s", 1e9},
                                                 {"m", 60e9},
                                                 {"min", 60e9},
                                                 {"h", 3600e9},
                                                 {"d", 86400e9}});

std::optional<std::int64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  constexpr double kLargest = 1e18;  // Leaves room to add a few without overflow.
  double number = 0;
  const char* end = text.data() + text.size();
  const auto [rest, error] =
      std::from_chars(text.data(), text.data() + text.size(), number, std::chars_format::fixed);
  std::string name;
  for (const unsigned char letter : std::string_view(rest, end)) {
    if (letter != ' ') name += static_cast<char>(std::tolower(letter));
  }
  const auto unit = std::ranges::find(units, name, &Unit::name);
  if (error != std::errc{} || unit == units.end()) return std::nullopt;
  const double value = number * unit->scale;
  if (std::isnan(value) || value < 0 || value > kLargest) return std::nullopt;
  return std::llround(value);
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  if (auto bytes = parse_quantity(text, kSizeUnits)) return *bytes;
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("\"{}\" is not a size; write it like 4096, 64MiB or 1.5GB", text));
}

Result<Duration> parse_duration(std::string_view text) {
  if (auto nanoseconds = parse_quantity(text, kTimeUnits)) return Duration(*nanoseconds);
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("\"{}\" is not a duration; write it like 250ms, 10s or 1h", text));
}

std::string format_size(std::uint64_t bytes) {
  if (bytes < kKiB) return fmt::format("{} B", bytes);
  auto value = static_cast<double>(bytes) / kKiB;
  std::string_view prefixes = "KMGTPE";
  for (; value >= kKiB; value /= kKiB) prefixes.remove_prefix(1);
  return fmt::format("{:.1f} {}iB", value, prefixes.front());
}

}  // namespace plasmid
