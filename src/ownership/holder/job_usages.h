// What each job has cost on this node, for `plasmid jobs`. No decision depends on it.
#pragma once

#include <algorithm>
#include <vector>

#include "base/containers.h"
#include "wire/share_messages.h"

namespace plasmid {

class JobUsages {
 public:
  wire::Usage& of(JobId job) {
    Entry& entry = usages_[job];
    if (!std::exchange(entry.has_changed, true)) changed_.push_back(job);
    return entry.usage;
  }

  bool has_changed() const { return !changed_.empty(); }
  void mark_all_changed() {
    for (const auto& [job, entry] : usages_) of(job);
  }
  std::vector<wire::JobUsage> take_changed(std::size_t most) {
    std::vector<wire::JobUsage> taken;
    for (; !changed_.empty() && taken.size() < most; changed_.pop_back()) {
      Entry* entry = find_in(usages_, changed_.back());
      if (entry == nullptr) continue;
      entry->has_changed = false;
      taken.push_back({changed_.back(), entry->usage});
    }
    return taken;
  }

  // Forgets the other jobs, once the table has doubled.
  template <class Lives>
  void prune(Lives lives) {
    if (usages_.size() <= (2 * kept_) + 256) return;
    boost::unordered::erase_if(usages_, [&](const auto& entry) { return !lives(entry.first); });
    std::erase_if(changed_, [this](JobId job) { return !usages_.contains(job); });
    kept_ = usages_.size();
  }

 private:
  struct Entry {
    wire::Usage usage;
    bool has_changed = false;  // Since the catalog was told.
  };

  Map<JobId, Entry> usages_;
  std::vector<JobId> changed_;
  std::size_t kept_ = 0;
};

}  // namespace plasmid
