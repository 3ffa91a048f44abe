// Makes the node the last choice of the kernel's OOM killer.
//
// The kernel ends the process with the highest score, which is its share of the memory, in
// thousandths, plus its oom_score_adj. The store usually makes that the node, and all that the node
// holds would go with it. Only a privileged process can lower its own score. Any other node gets
// the same order by raising its neighbours' scores by its own share. See journal/oom-killer.md.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <thread>

namespace plasmid {

class OomGuard {
 public:
  // One that is not enabled changes no score. REQUIRES: the store has been committed.
  explicit OomGuard(bool is_enabled);

  // For when the whole machine runs out of memory, which no cgroup tells of.
  void rank_worker(pid_t worker) const;

 private:
  void watch_cgroups(const std::stop_token& stop) const;

  int own_ = 0;
  int for_workers_ = 0;
  std::jthread thread_;  // Only under a cgroup's limit of which the node has a large share.
};

}  // namespace plasmid
