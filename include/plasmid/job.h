#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

namespace plasmid {

// Random. Zero stands for no job.
enum class JobId : std::uint64_t {};

// The cluster's own job, which has the detached objects and never ends.
inline constexpr JobId kStandingJob{1};

// A set of objects that outlive their workers and their nodes, and that end together. A plain
// value: holding one keeps nothing alive.
struct Job {
  static constexpr std::size_t kLongestLabel = 128;  // In bytes.

  JobId id{};
  std::string label{};
  std::uint32_t copies = 1;
  std::uint64_t quota = 0;  // Of its primaries on each node. Zero leaves it to the node's --quota.
  bool detached = false;    // It does not end with the connection that made it.
  // What it had saved when Client::jobs() listed it. Copies are not counted, and all counts may
  // lag.
  std::uint64_t objects = 0;
  std::uint64_t bytes = 0;
  // What it had cost by then, on the nodes that were up: the bytes of its objects that were sent
  // between nodes, and for how long calls about them had waited, by the reasons of `plasmid top`.
  std::uint64_t moved_bytes = 0;
  std::map<std::string, std::chrono::nanoseconds> waited{};
  // Those of its objects that had no copy in reach, and those that had too few.
  std::uint64_t lost = 0;
  std::uint64_t short_of_copies = 0;
  bool in_doubt =
      false;  // A node that was putting is unheard, and its last objects may be unknown.
  // Its driver is gone or out of reach, so it stays until that returns or somebody ends it.
  bool lacks_driver = false;
};

}  // namespace plasmid
