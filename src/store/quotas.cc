// The Store's limits on primaries: for each worker, and for each job over all its shares.
#include "store/store.h"

namespace plasmid {

void Store::set_job(OwnerId share, JobId job, std::uint64_t quota) {
  if (!job_of_.emplace(share, job).second) return;
  JobAccount& account = jobs_[job];
  account.quota = quota;
  account.primary_bytes += primary_bytes_of(share);
  ++account.shares;
}

void Store::forget_job_of(OwnerId share) {
  check(!holds_any_of(share), "a share is forgotten only once it has no copy here");
  const JobId* job = find_in(job_of_, share);
  if (job != nullptr && --jobs_.at(*job).shares == 0) jobs_.erase(*job);
  job_of_.erase(share);
}

Store::Quota Store::quota_of(OwnerId owner) const {
  const auto job = job_of_.find(owner);
  if (job == job_of_.end()) return {quota_, quota_ == 0 ? 0 : primary_bytes_of(owner)};
  const JobAccount& account = jobs_.at(job->second);
  const bool is_own = account.quota != 0 && (quota_ == 0 || account.quota < quota_);
  return {is_own ? account.quota : quota_, account.primary_bytes};
}

}  // namespace plasmid
