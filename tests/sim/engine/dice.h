#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <initializer_list>

#include "base/random.h"
#include "base/time.h"

namespace plasmid::sim {

// Every choice that the simulator makes.
class Dice : public Random {
 public:
  using Random::Random;

  bool one_in(std::uint64_t times) { return below(times) == 0; }
  std::uint64_t between(std::uint64_t low, std::uint64_t high) {
    return low + below(high - low + 1);
  }
  Duration up_to(Duration longest) { return Duration(below(longest.count() + 1)); }

  // Each order of magnitude is as likely as the next. REQUIRES: 0 < low <= high
  std::uint64_t spread(std::uint64_t low, std::uint64_t high) {
    const std::uint64_t from = low << below(std::bit_width(high / low));
    return between(from, std::min(2 * from, high));
  }
  Duration spread(Duration low, Duration high) {
    return Duration(spread(low.count(), high.count()));
  }

  template <class T>
  T among(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  // REQUIRES: !choices.empty()
  auto& any_of(auto& choices) { return choices[below(choices.size())]; }
};

}  // namespace plasmid::sim
