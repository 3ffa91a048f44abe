#pragma once

#include <cstdint>
#include <random>

namespace plasmid {

// All the randomness that decisions use, so that a seed replays them.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  // REQUIRES: bound > 0. The bias of the remainder is far too small to matter here.
  std::uint64_t below(std::uint64_t bound) { return engine_() % bound; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace plasmid
