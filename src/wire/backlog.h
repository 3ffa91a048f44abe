// Limits how much of a node's private memory one worker's unanswered requests may hold.
//
// Each kind of request has an account of its own. So pushes that are waiting never use up the
// allowance for the gets and frees that would let those pushes go on.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace plasmid::wire {

// A request is rejected if those of its kind hold this much already.
inline constexpr std::uint64_t kMostBacklog = 256 * kMiB;

// About what the node keeps for a request with this many bytes of items.
inline constexpr std::uint64_t backlog_of(std::uint64_t item_bytes) { return 512 + 3 * item_bytes; }

// Adds its bytes to an account for as long as it exists.
class BacklogShare {
 public:
  BacklogShare(std::uint64_t& account, std::uint64_t bytes) : account_(account), bytes_(bytes) {
    account_ += bytes_;
  }
  BacklogShare(const BacklogShare&) = delete;
  BacklogShare& operator=(const BacklogShare&) = delete;
  ~BacklogShare() { account_ -= bytes_; }

 private:
  std::uint64_t& account_;
  std::uint64_t bytes_;
};

}  // namespace plasmid::wire
