#pragma once

#include <chrono>
#include <vector>

#include "core/core.h"
#include "forge.h"

namespace plasmid::fuzz {

// The state that the fuzzers of several nodes have in common.
class ClusterScene {
 protected:
  static constexpr Duration kTimeout = std::chrono::seconds(2);

  // `most_rounds` limits the exchanges that an input may ask for, which keeps the input cheap.
  ClusterScene(Input& input, std::size_t nodes, int most_rounds)
      : input_(input), forge_(input, nodes, refs_), rounds_left_(most_rounds) {}

  bool take_round() { return rounds_left_-- > 0; }

  // Incarnations are small, so that the owners and rounds that count on from them can be guessed.
  Settings settings_for_new_life(std::size_t index) {
    return {.self = address_of(index),
            .incarnation = 1 + (20 * lives_++),
            .inflight_bytes = Budget::kSmallest,
            .timeout = kTimeout,
            .full_timeout = kTimeout / 4,
            .orphan_time = kTimeout,
            .roster = {address_of(0), address_of(1), address_of(2), address_of(3)},
            .has_fixed_roster = true};
  }

  Input& input_;
  std::vector<Ref> refs_;
  Forge forge_;
  Time now_{std::chrono::hours(1)};

 private:
  std::uint64_t lives_ = 0;
  int rounds_left_;
};

}  // namespace plasmid::fuzz
