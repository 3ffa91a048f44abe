#include "node/staffing.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace plasmid {
namespace {

// A thread that still sleeps is keeping up, and another would only add wakings.
constexpr double kSaturated = 0.95;
// What the others may have to carry when one leaves. The gap keeps the number from swinging.
constexpr double kComfortable = 0.7;

}  // namespace

std::size_t threads_for(std::span<const double> loads, std::size_t links, std::size_t most) {
  const std::size_t threads = loads.size();
  const double total = std::reduce(loads.begin(), loads.end());
  if (total < kComfortable * static_cast<double>(threads - 1)) return threads - 1;
  const bool is_behind =
      std::ranges::max(loads) >= kSaturated && total > kComfortable * static_cast<double>(threads);
  return is_behind && threads < std::min(links, most) ? threads + 1 : threads;
}

void deal(std::span<Share> links, std::size_t threads) {
  std::uint64_t total = 0;
  for (const Share& link : links) total += link.bytes;
  std::vector<std::uint64_t> loads(threads);
  std::vector<Share*> displaced;
  for (Share& link : links) {
    std::uint64_t& load = loads[link.thread];
    if (load == 0 || load + (link.bytes / 2) < total / threads) {
      load += link.bytes;
    } else {
      displaced.push_back(&link);
    }
  }
  for (Share* link : displaced) {
    link->thread = std::ranges::min_element(loads) - loads.begin();
    loads[link->thread] += link->bytes;
  }
}

}  // namespace plasmid
