#pragma once

#include <cstdint>
#include <string>

namespace plasmid::sim {

struct Outcome {
  std::string violation;  // The first, or empty.
  std::uint64_t trace_hash = 0;
  std::uint64_t events = 0;
  std::uint64_t answers = 0;  // One for each object of each call.
  std::uint64_t errors = 0;
  std::uint64_t landed_bytes = 0;
};

// A storm of calls and faults; more calls while the lasting faults persist; a heal, after which
// what survived is read back; and a clean-up, after which nothing may be left.
Outcome simulate(std::uint64_t seed, bool prints_trace);

}  // namespace plasmid::sim
