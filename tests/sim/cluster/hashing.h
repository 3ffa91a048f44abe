// A node's Hasher. Its jobs take a while and end in any order. Each reads memory as early or as
// late as a real thread could.
#pragma once

#include <map>

#include "requests/get/checks.h"
#include "sim/engine/run.h"

namespace plasmid::sim {

class Hashing final : public Hasher {
 public:
  explicit Hashing(Run& run) : run_(run) {}

  std::size_t threads() const override { return 1; }
  bool submit(HashJob& job) override {
    using namespace std::chrono_literals;
    const bool is_early = run_.dice.one_in(2);
    if (is_early) job.run();
    jobs_.emplace(run_.now() + run_.dice.spread(20us, 10ms), std::pair(&job, is_early));
    return true;
  }

  void dispatch(Checks& checks) {
    while (deadline() <= run_.now()) {
      const auto [job, has_run] = jobs_.extract(jobs_.begin()).mapped();
      if (!has_run) job->run();
      checks.on_hashed(*job);
    }
  }
  Time deadline() const { return jobs_.empty() ? kNever : jobs_.begin()->first; }

 private:
  Run& run_;
  std::multimap<Time, std::pair<HashJob*, bool>> jobs_;
};

}  // namespace plasmid::sim
