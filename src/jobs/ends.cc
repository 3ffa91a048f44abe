// The part of Jobs that ends them.
#include <algorithm>

#include "core/core.h"
#include "jobs/jobs.h"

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

void Jobs::end_all(std::span<const wire::JobInfo> jobs) {
  for (const wire::JobInfo& job : jobs) {
    ledger_.end(job.id);
    for (const PeerId member : cluster_.everyone()) tell_of(job.id, member);
  }
}

// A member that is back asks this before its first put, and may fall silent again before it has
// refuted. So it no longer counts as having fallen before the job was made.
void Jobs::on_ask_job(PeerId from, const wire::AskJob& ask) {
  const membership::View& view = cluster_.roster.view();
  const membership::Member* member = view.find(cluster_.peers.address(from));
  const wire::JobInfo* job = ledger_.living(ask.job);
  if (job != nullptr && member != nullptr && member->is_suspect() &&
      member->record.stamp <= job->stamp) {
    membership::Record record = member->record;
    record.stamp = view.next_stamp();
    cluster_.membership().say(std::span(&record, 1));
  }
  orphans_.note_open_uses();
  ask.job == JobId{} ? ledger_.tell_all(from) : tell_of(ask.job, from);
  if (ask.tag != 0) cluster_.peers.send(from, wire::Recorded{ask.tag});
}

// The sender may be nobody's neighbour, as a guest is.
void Jobs::on_records(PeerId from, const wire::In<wire::RecordJobs>& records) {
  for (const wire::JobRecord& record : records.items) {
    ledger_.merge(record, from);
    if (record.is_new != 0) ledger_.confirm(record.job.id);
    if (record.has_ended == 0 && ledger_.has_ended(record.job.id)) tell_of(record.job.id, from);
  }
  apply_ends();
  if (records.tag != 0) cluster_.peers.send(from, wire::Recorded{records.tag});
}

bool Jobs::on_ends(PeerId from, std::span<const wire::EndedRun> ends) {
  if (!std::ranges::all_of(ends, Ends::is_valid)) return false;
  for (const wire::EndedRun& ended : ends) ledger_.add_ends(ended, from);
  apply_ends();
  return true;
}

// One that names no job is a question.
void Jobs::on_description(PeerId from, const wire::Describe& said) {
  describe(said.share, said.job, from);
  const Share& share = cluster_.shares.learn(said.share);
  if (share.has_ended || said.job.id == JobId{}) tell_of(share, from);
}

void Jobs::on_worker_ended(OwnerId worker) {
  for (const JobId job : ledger_.end_jobs_of(worker)) {
    for (const PeerId node : cluster_.everyone()) tell_of(job, node);
  }
  apply_ends();
}

void Jobs::apply_ends() {
  if (!ledger_.take_news_of_ends()) return;
  for (const auto& [id, share] : cluster_.shares.all()) {
    if (share->has_ended) continue;
    if (ledger_.has_ended(share->job.id) || cluster_.shares.ends().contains(id)) end(*share);
  }
}

// A share's end has a record of its own, since a ref names its share and not its job. Only a
// steward knows of the holders that are no members.
void Jobs::end(Share& share) {
  cluster_.shares.mark_ended(share);
  ledger_.end_share(share.id);
  share.idle_rounds = 0;
  share.damaged.clear();
  share.provisional.clear();
  frees_.forget(share.id);
  frees_.sweep(share.id);
  reports_.forget(share.id);
  const auto steward = stewards_.find(share.id);
  if (steward == stewards_.end()) return;
  ledger_.tick();  // No other node may know which job it was of.
  for (const PeerId node : steward->second->roll().strangers()) tell_of(share, node);
  resigning_.push_back(share.id);
}

}  // namespace plasmid::jobs
