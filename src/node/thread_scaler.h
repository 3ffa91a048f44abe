// How many threads a node uses, and which links each of them polls.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/time.h"

namespace plasmid {

// A thread that never sleeps may still be within a few percent of its link's rate, and a second
// thread would buy those percent for half as much CPU time again. So each new thread is on trial,
// and stays only if the node then moves clearly more bytes.
class ThreadScaler {
 public:
  // What happened since the last review.
  struct Period {
    std::span<const double> loads;  // The share of a core that each thread used.
    std::size_t links;              // That carried payload. Each is read by one thread at a time.
    double bytes_per_second;
  };

  explicit ThreadScaler(std::size_t most) : most_(most) {}

  // How many threads there should be: at most one more, or one fewer.
  std::size_t review(const Period& period, Time now);

 private:
  std::size_t change_to(std::size_t threads, double rate_to_beat);

  std::size_t most_;
  int reviews_ = 0;  // Since the number changed.
  double total_rate_ = 0;
  double rate_to_beat_ = 0;
  double rate_when_behind_ = 0;  // Zero, unless it was behind at the last review.
  std::size_t too_many_ = 0;     // At the last trial that failed.
  Time no_trial_before_;
};

struct Share {
  std::uint64_t bytes;
  std::size_t thread;
};

// Assigns the links to `threads` so that each moves about as many bytes, and reassigns few links.
void deal(std::span<Share> links, std::size_t threads);

}  // namespace plasmid
