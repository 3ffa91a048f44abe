#include "core/jobs/list_calls.h"

#include <algorithm>
#include <ranges>

#include "core/jobs/jobs.h"

namespace plasmid::jobs {
namespace {

// A dead steward must be found down, and its heir must take a census.
constexpr Ticks kWaitForHeir = 3 * kTicksPerTimeout;
constexpr std::size_t kMostRefsInReply = 32'768;

}  // namespace

// A firewall may refuse for a running member, so that is only silence.
void ListCall::on_refused(PeerId node) {
  const bool is_unheard_of = cluster_.life_of(node).incarnation == 0;
  if (is_unheard_of || cluster_.is_absent(node)) excuse(node);
}

bool ListCall::has_heard_all() {
  if (!has_heard_cluster()) return false;
  if (awaited_.empty()) return true;
  gives_up_on(awaited_.begin()->first);
  return false;
}

// Only a takeover is worth a longer wait: a suspect may get an heir, and an heir may be counting.
bool ListCall::gives_up_on(PeerId node) {
  const bool may_be_takeover = cluster_.is_suspect(node) || answered_.contains(node);
  if (age_ < kWaitForHeir && (may_be_takeover || age_ != Detector::kVerdictAfter)) return false;
  fail({ErrorCode::kNodeUnreachable,
        "the list would be incomplete: " + cluster_.peers.address(node).to_string() +
            " keeps a part of it, and does not answer, cannot reach every member, or is short of "
            "memory; try again"});
  return true;
}

void ListJobsCall::ask(PeerId node) {
  if (asked_for_records_.contains(node))
    cluster_.peers.send(node, wire::AskJob{cluster_.next_tag(), {}});
  cluster_.peers.send(node, wire::AskShares{number_, {}});
}

// Of the members that know the same jobs, one tells them. False if none is left to ask.
bool ListJobsCall::asks_for_records() {
  Set<std::uint64_t> known{jobs_.ledger().digest()};
  for (const auto& [node, digest] : digests_) {
    if (asked_for_records_.contains(node)) known.insert(digest);
  }
  std::vector<PeerId> nodes;
  for (const auto& [node, digest] : digests_) {
    if (known.insert(digest).second) nodes.push_back(node);
  }
  for (const PeerId node : nodes) digests_.erase(node);
  asked_for_records_.insert(nodes.begin(), nodes.end());
  canvass(nodes);
  return !nodes.empty();
}

void ListJobsCall::on_answer(PeerId /*from*/, const wire::In<wire::ShareTotals>& totals) {
  for (const wire::ShareTotal& total : totals.items) {
    wire::ShareTotal& known = totals_.try_emplace(total.share.owner, total).first->second;
    if (total.is_counted != 0) known = total;
  }
}

void ListJobsCall::on_answer(PeerId from, const wire::In<wire::Usages>& usages) {
  for (const auto& [job, usage] : usages.items) usages_[{job, from}] = usage;
}

std::vector<PeerId> ListJobsCall::stewards_yet_to_count() {
  std::vector<PeerId> stewards;
  for (const auto& [id, total] : totals_) {
    const bool is_listed =
        total.job != wire::kDatasetJob && jobs_.ledger().living(total.job) != nullptr;
    if (total.is_counted != 0 || !is_listed) continue;
    stewards.push_back(cluster_.shares.steward_of(cluster_.shares.learn(total.share).id));
  }
  return stewards;
}

void ListJobsCall::review() {
  if (!has_heard_all() || asks_for_records()) return;
  if (const std::vector<PeerId> stewards = stewards_yet_to_count(); !stewards.empty()) {
    gives_up_on(stewards.front());
    return;
  }
  std::map<JobId, wire::JobTotal> by_job;
  for (const wire::JobInfo& job : jobs_.ledger().all_living()) by_job[job.id].job = job;
  for (const wire::ShareTotal& total : std::views::values(totals_)) {
    const auto job = by_job.find(total.job);
    if (job == by_job.end()) continue;
    job->second.objects += total.objects;
    job->second.bytes += total.bytes;
  }
  for (const auto& [whose, usage] : usages_) {
    if (const auto job = by_job.find(whose.first); job != by_job.end()) job->second.usage += usage;
  }
  if (by_job.at(kStandingJob).objects == 0) by_job.erase(kStandingJob);
  const auto list = std::views::values(by_job);
  reply<wire::JobList>(std::vector<wire::JobTotal>(list.begin(), list.end()));
}

// The shares that the first page has found are still in this node's table for the later ones.
void ListRefsCall::start() { next_ == ObjectId{} ? canvass_members() : review(); }

void ListRefsCall::ask(PeerId node) { cluster_.peers.send(node, wire::AskShares{number_, job_}); }

void ListRefsCall::on_answer(PeerId /*from*/, const wire::In<wire::ShareTotals>& totals) {
  if (is_paging_) return;
  for (const wire::ShareTotal& total : totals.items)
    shares_.emplace(total.share.owner, total.share);
}

void ListRefsCall::review() {
  const wire::JobInfo* job = jobs_.ledger().living(job_);
  if (job != nullptr && age_ >= kAskAfter) awaits_the_down_ = false;
  if (is_paging_ || !is_over()) return;
  if (job == nullptr) return settle_unknown(job_);
  if (next_ == ObjectId{} && !has_heard_all()) return;
  for (const wire::Route& share : std::views::values(shares_)) jobs_.describe(share, *job);
  for (const auto& [id, share] : cluster_.shares.all()) {
    if (share->job.id != job_) continue;
    share->idle_rounds = 0;
    if (id >= next_.owner) shares_.emplace(id, share->route());
  }
  is_paging_ = true;
  age_ = 0;
  ask_for_page();
}

void ListRefsCall::ask_for_page() {
  if (shares_.empty()) {
    next_ = {};
  } else if (next_.owner != shares_.begin()->first) {
    next_ = {shares_.begin()->first, 0};
  }
  if (shares_.empty() || refs_.size() >= kMostRefsInReply) {
    wire::append(outbox(), wire::RefList{tag_, next_}, refs_);
    return mark_answered();
  }
  const Share& share = cluster_.shares.learn(shares_.begin()->second);
  const PeerId steward = cluster_.shares.steward_of(share.id);
  if (gives_up_on(steward)) return;
  cluster_.peers.send(steward, wire::AskRefs{share.route(), number_, next_.number});
}

void ListRefsCall::on_tick() {
  if (!is_paging_) return;
  jobs_.ledger().living(job_) == nullptr ? fail_as_ended() : ask_for_page();
}

void ListRefsCall::on_answer(PeerId /*from*/, const wire::In<wire::RefPage>& page) {
  if (!is_paging_ || page.from != next_) return;
  refs_.insert(refs_.end(), page.items.begin(), page.items.end());
  if (page.next <= next_.number) shares_.erase(next_.owner);
  next_.number = page.next;
  age_ = 0;
  ask_for_page();
}

}  // namespace plasmid::jobs
