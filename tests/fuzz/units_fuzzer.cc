// Parses sizes and durations. Whatever is accepted is small enough to compute with, and a size can
// be read back from how it is printed.
#include <array>
#include <cmath>

#include "base/units.h"
#include "input.h"

namespace plasmid::fuzz {

void run(Input& input) {
  static constexpr std::array kEndings{"", "", "b", "KB", " MiB", "g", "TiB", "ms", "min", "d"};
  const std::string_view ending = input.pick(kEndings);
  Buffer bytes = input.rest();
  extend(bytes, std::as_bytes(std::span(ending)));
  bytes.shrink_to_fit();  // So that reading past the end is caught.
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());

  if (const Result<Duration> duration = parse_duration(text)) {
    check(*duration >= Duration{} && *duration < Duration::max() / 8, "a duration can be added to");
  }
  const Result<std::uint64_t> size = parse_size(text);
  if (!size) return;
  check(*size < std::uint64_t{1} << 61, "a size can be added to");
  const std::string printed = format_size(*size);
  if (*size >= 1000 * kKiB * kGiB) return;  // Units that large are printed, but not taken.
  const auto again = static_cast<double>(parse_size(printed).value());
  check(std::abs(again - static_cast<double>(*size)) <= again * 0.06, "a size prints as itself");
}

}  // namespace plasmid::fuzz
