// The part of Jobs that acts on ends and frees.
#include <algorithm>

#include "core/core.h"
#include "jobs/jobs.h"

namespace plasmid::jobs {

void Jobs::on_ended(PeerId from, const wire::Ended& ended) {
  on_job_ended(ended.job);
  if (Share* share = cluster_.shares.find(ended.share)) {
    const bool is_proved = share->opened_at.revision <= ended.opened_by;
    is_proved ? end(*share, ended.opened_by) : frees_.to_check().add(share->id);
  }
  if (ended.tag != 0) cluster_.peers.send(from, wire::Recorded{ended.tag});
}

// One that names no job is a question.
void Jobs::on_description(PeerId from, const wire::Describe& said) {
  describe(said.share, said.job, said.opened_at);
  const Share& share = cluster_.shares.learn(said.share);
  if (share.has_ended || said.job.id == JobId{}) tell_of(share, from);
}

void Jobs::on_worker_ended(OwnerId worker) { ledger_.end_jobs_of(worker); }

void Jobs::on_job_ended(JobId job) {
  ledger_.on_ended(job);
  apply_ends();
}

void Jobs::apply_ends() {
  for (; !ending_.empty() && ending_.front().first <= cluster_.context.now; ending_.pop_front()) {
    if (Share* share = cluster_.shares.find(ending_.front().second))
      end(*share, share->opened_at.revision);
  }
  for (const OwnerId id : ledger_.take_ended_shares()) {
    if (Share* share = cluster_.shares.find(id)) end(*share, UINT64_MAX);
  }
}

// The holders hear of a job's end from the catalog. Of a share's own end only its steward does, so
// it has that announced if it knows of a holder that has yet to obey the last frees.
void Jobs::end(Share& share, std::uint64_t opened_by) {
  share.ended_for = std::max(share.ended_for, opened_by);
  if (share.has_ended) return;
  cluster_.shares.mark_ended(share);
  ledger_.remove(share);
  share.idle_rounds = 0;
  share.freed = {};
  share.damaged.clear();
  share.provisional.clear();
  frees_.sweep(share.id);
  reports_.forget(share.id);
  witness_log_.forget(share.id);
  publisher_.forget(share.id);
  turns_.forget(share.id);
  cluster_.uncounted.forget(share.id);
  const auto steward = stewards_.find(share.id);
  if (steward == stewards_.end()) return;
  resigning_.push_back(share.id);
  const Directory& directory = steward->second->directory();
  if (ledger_.has_ended(share.job.id) || (directory.objects() == 0 && directory.drops().idle()))
    return;
  frees_.to_announce().add(share.id, std::span(&Frees::kAll, 1));
}

// The free that has ended a share may have a caller, whose word is on its way to the steward.
void Jobs::on_news(Share& share, const Frees::Runs& added, bool is_notice) {
  const auto steward = stewards_.find(share.id);
  if (!added.empty()) {
    if (steward != stewards_.end()) steward->second->on_freed(added, is_notice);
  } else if (is_notice && steward != stewards_.end() && steward->second->objects() > 0) {
    ending_.emplace_back(cluster_.context.now + cluster_.context.length_of(kAskAfter), share.id);
  } else {
    end(share, share.opened_at.revision);
  }
}

bool Jobs::on_frees(const wire::In<wire::TellFrees>& frees) {
  if (!std::ranges::all_of(frees.items, &NumberSet::Run::is_valid)) return false;
  on_freed(cluster_.shares.learn(frees.share), frees.items);
  return true;
}

void Jobs::on_freed(Share& share, std::span<const NumberSet::Run> runs) {
  const Frees::Runs added = frees_.add(share, runs);
  if (!added.empty()) on_news(share, added, true);
}

void Jobs::abandon(OwnerId id, std::span<const std::uint64_t> numbers) {
  Share* share = cluster_.shares.find(id);
  if (share == nullptr) return;
  NumberSet failed = NumberSet::of(numbers);
  frees_.to_record().add(id, failed.runs());
  if (Steward* steward = find_steward(id)) failed.remove(steward->commits().called_saved());
  const Frees::Runs added = frees_.add(*share, failed.runs());
  if (!added.empty()) on_news(*share, added, false);
}

// A free passes over a holder that is down, and an announcement over one that is not connected.
void Jobs::check_after_absence() {
  const Time lapsed_at = cluster_.membership().lapsed_at();
  const bool is_back = checked_lapse_ < lapsed_at && lapsed_at < cluster_.context.now;
  if (is_back) checked_lapse_ = lapsed_at;
  if (!ledger_.take_missed_announcements() && !is_back) return;
  for (const auto& [id, share] : cluster_.shares.all()) {
    if (!share->has_ended && cluster_.store.holds_any_of(id)) frees_.to_check().add(id);
  }
  if (is_back) missed_frees_.await_check();
}

}  // namespace plasmid::jobs
