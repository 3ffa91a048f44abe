// The part of Jobs that ends them.
#include <algorithm>

#include "core/core.h"
#include "core/jobs/jobs.h"

namespace plasmid::jobs {

// The driver of a job that has outlasted its node's life may have gone on anywhere.
std::vector<wire::JobInfo> Jobs::ended_by_removal_of(const Address& node) const {
  const membership::Member* member = cluster_.roster.view().find(node);
  if (member == nullptr || member->state() == membership::State::kGone) return {};
  std::vector<wire::JobInfo> jobs = ledger_.made_on(node);
  std::erase_if(jobs, [&](const wire::JobInfo& job) {
    return !membership::could_own(member->record.incarnation, job.creator);
  });
  return jobs;
}

std::vector<wire::JobInfo> Jobs::remove_member(const Address& node) {
  std::vector<wire::JobInfo> jobs = ended_by_removal_of(node);
  for (const wire::JobInfo& job : jobs) {
    ledger_.end(job.id);
    for (const PeerId member : cluster_.present()) tell_of(job.id, member);
  }
  core_.membership().remove(node);
  return jobs;
}

void Jobs::on_request(const wire::Message& message) {
  if (!ledger_.has_absent_creators()) return;
  wire::Kinds<wire::Get, wire::GetRange, wire::Stream>::dispatch(message, [this](const auto& read) {
    OwnerId last{};
    for (const Ref& ref : read.items) {
      if (std::exchange(last, ref.id.owner) == ref.id.owner) continue;
      if (const Share* share = cluster_.shares.find(last)) ledger_.on_call(share->job);
    }
  });
}

void Jobs::on_ask_job(PeerId from, const wire::AskJob& ask) {
  if (ask.tag == 0) return ledger_.on_use(ask.job);
  ask.job == JobId{} ? ledger_.tell_all(from) : tell_of(ask.job, from);
  cluster_.peers.send(from, wire::Recorded{ask.tag});
}

void Jobs::expire_orphans() {
  if (!orphaned_.empty()) return;
  follow_view();
  for (const auto& [id, share] : cluster_.shares.all()) {
    if (ledger_.is_orphaned(share->job) && cluster_.store.holds_any_of(id)) orphaned_.push_back(id);
  }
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
  const auto record = ledger_.record_of(share.job.id);
  share.ended_at = cluster_.context.now - std::chrono::seconds(record ? record->age_s : 0);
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
