// The cores that all of a scenario's processes share. As under Linux, the process that has had the
// least time goes next, and one that has slept has saved up none.
#pragma once

#include <memory>
#include <queue>
#include <vector>

#include "sim/engine/run.h"

namespace plasmid::sim {

class Process;

class Cores {
 public:
  // The longest turn. A process is not interrupted within one.
  static constexpr Duration kSlice = std::chrono::milliseconds(1);

  explicit Cores(Run& run) : run_(run), idle_(run.scenario.cores) {}

  // The process gets one turn. `share` is how much it has had, by the measure that orders the
  // queue.
  void enqueue(std::weak_ptr<Process*> process, Duration& share);

 private:
  struct Waiting {
    bool operator<(const Waiting& other) const {
      return std::tie(share, order) > std::tie(other.share, other.order);
    }

    Duration share;
    std::uint64_t order;
    std::weak_ptr<Process*> process;
  };

  void serve();

  Run& run_;
  std::uint32_t idle_;
  std::priority_queue<Waiting> queue_;
  Duration least_share_{};
  std::uint64_t enqueued_ = 0;
};

}  // namespace plasmid::sim
