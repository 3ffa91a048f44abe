// The part of Jobs that ends them.
#include <algorithm>

#include "core/core.h"
#include "core/jobs/jobs.h"

namespace plasmid::jobs {

std::vector<wire::JobInfo> Jobs::remove_member(const Address& node, bool spares_present_life) {
  membership::Membership& membership = core_.membership();
  const std::vector<std::uint64_t> earlier = membership.displaced_at(node);
  std::vector<wire::JobInfo> jobs = ledger_.made_on(node);
  std::erase_if(jobs, [&](const wire::JobInfo& job) {
    const auto made_it = [&](std::uint64_t life) {
      return membership::could_own(life, job.creator);
    };
    return spares_present_life && std::ranges::none_of(earlier, made_it);
  });
  for (const wire::JobInfo& job : jobs) {
    ledger_.end(job.id);
    for (const PeerId member : cluster_.present()) tell_of(job.id, member);
  }
  spares_present_life ? membership.remove_displaced(node) : membership.remove(node);
  return jobs;
}

void Jobs::on_worker_ended(OwnerId worker) {
  for (const JobId job : ledger_.end_jobs_of(worker)) {
    for (const PeerId node : cluster_.present()) tell_of(job, node);
  }
  apply_ends();
}

void Jobs::apply_ends() {
  if (!ledger_.take_news_of_ends()) return;
  for (const auto& [id, share] : cluster_.shares.all()) {
    if (!share->has_ended && ledger_.has_ended(share->job.id)) end(*share);
  }
}

// The recorders keep the end as a free of all numbers, since a ref names its share and not its job.
// Only a steward knows of the holders that are no members.
void Jobs::end(Share& share) {
  share.has_ended = true;
  share.idle_rounds = 0;
  share.damaged.clear();
  share.provisional.clear();
  if (stewards_.contains(share.id) || frees_.keeps(share.id)) frees_.keep(share);
  frees_.sweep(share.id);
  reports_.forget(share.id);
  const auto steward = stewards_.find(share.id);
  if (steward == stewards_.end()) return;
  for (const PeerId node : steward->second->roll().strangers()) tell_of(share, node);
  resigning_.push_back(share.id);
}

}  // namespace plasmid::jobs
