// What each job has cost on this node, for `plasmid jobs`. No decision depends on it.
#pragma once

#include <algorithm>
#include <vector>

#include "base/containers.h"
#include "wire/job_messages.h"

namespace plasmid {

class JobUsages {
 public:
  wire::Usage& of(JobId job) { return usages_[job]; }

  // The table has doubled since it was last listed.
  bool is_crowded() const { return usages_.size() > (2 * listed_) + 256; }

  // Forgets the other jobs.
  template <class Lives>
  std::vector<wire::JobUsage> list(Lives lives) {
    boost::unordered::erase_if(usages_, [&](const auto& entry) { return !lives(entry.first); });
    std::vector<wire::JobUsage> all;
    all.reserve(listed_ = usages_.size());
    for (const auto& [job, usage] : usages_) all.push_back({job, usage});
    return all;
  }

 private:
  Map<JobId, wire::Usage> usages_;
  std::size_t listed_ = 0;
};

}  // namespace plasmid
