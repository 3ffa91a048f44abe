#include "jobs/list_calls.h"

#include <algorithm>
#include <ranges>

#include "jobs/jobs.h"

namespace plasmid::jobs {
namespace {

constexpr std::size_t kMostRefsInReply = 32'768;

}  // namespace

void ListCall::on_answer(PeerId from, const wire::JobsDigest& said) {
  attendance_.on_answer(cluster_.peers.address(from), said.lives);
}

void ListCall::on_refused(PeerId node) {
  if (attendance_.on_refused(cluster_.peers.address(node))) excuse(node);
}

bool ListCall::is_out_of_time() const {
  return age_ >= (cluster_.is_caught_up() ? Detector::kVerdictAfter : kGiveUpAfter);
}

bool ListCall::has_heard_members() {
  if (is_out_of_time()) return true;
  if (!awaited_.empty()) return false;
  canvass_members();
  return cluster_.is_caught_up() && unheard().empty();
}

void ListCall::ask_the_unheard() {
  for (const Address& node : attendance_.unheard()) canvass(std::array{cluster_.peers.id_of(node)});
}

std::vector<Address> ListCall::unheard() const {
  std::vector<Address> nodes = attendance_.unheard();
  for (const PeerId node : std::views::keys(awaited_)) {
    if (!cluster_.is_absent(node)) nodes.push_back(cluster_.peers.address(node));
  }
  return nodes;
}

void ListJobsCall::on_answer(PeerId from, const wire::JobsDigest& said) {
  ListCall::on_answer(from, said);
  digests_[from] = said.digest;
}

// A share's last copy may have gone since a holder named it, and then nobody else tells its heir.
void ListJobsCall::on_tick() {
  ask_the_unheard();
  for (const wire::Route& share : shares_yet_to_count()) {
    const PeerId steward = steward_of(share);
    if (age_ % kAskAfter == 0) cluster_.peers.send(steward, wire::AskRefs{share, 0, UINT64_MAX});
    canvass(std::array{steward});
  }
}

void ListJobsCall::ask(PeerId node) {
  if (const auto before = counted_by_.extract(node)) {
    for (const OwnerId share : before.mapped()) totals_.at(share).is_counted = 0;
  }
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

void ListJobsCall::on_answer(PeerId from, const wire::In<wire::ShareTotals>& totals) {
  for (const wire::ShareTotal& total : totals.items) {
    wire::ShareTotal& known = totals_.try_emplace(total.share.owner, total).first->second;
    // A second steward may know less, and not even the job.
    const JobId job = std::max(known.job, total.job);
    if (total.is_counted != 0 && (known.is_counted == 0 || total.objects > known.objects))
      known = total;
    known.job = job;
    if (total.is_counted == 0) continue;
    counted_by_[from].push_back(total.share.owner);
  }
}

void ListJobsCall::on_answer(PeerId from, const wire::In<wire::Usages>& usages) {
  for (const auto& [job, usage] : usages.items) usages_[{job, from}] = usage;
}

std::vector<wire::Route> ListJobsCall::shares_yet_to_count() {
  std::vector<wire::Route> shares;
  for (const auto& [id, total] : totals_) {
    const bool is_listed =
        total.job != wire::kDatasetJob && jobs_.ledger().living(total.job) != nullptr;
    if (total.is_counted == 0 && is_listed) shares.push_back(total.share);
  }
  return shares;
}

PeerId ListJobsCall::steward_of(const wire::Route& share) {
  return cluster_.shares.steward_of(cluster_.shares.learn(share).id);
}

void ListJobsCall::review() {
  if (!has_heard_members() || (asks_for_records() && !is_out_of_time())) return;
  std::map<JobId, wire::JobTotal> by_job;
  std::set<membership::Subject> subjects;
  for (const wire::JobInfo& job : jobs_.ledger().all_living()) {
    by_job[job.id].job = job;
    subjects.insert(subject_of(job, cluster_));
  }
  const membership::View& view = cluster_.roster.view();
  std::vector<Address> missing = unheard();
  const bool has_all_jobs = cluster_.is_caught_up() && missed(view, {}, missing).empty();
  for (const wire::Route& share : shares_yet_to_count())
    missing.push_back(cluster_.peers.address(steward_of(share)));
  for (const membership::Subject& subject : subjects)
    std::ranges::copy(missed(view, subject), std::back_inserter(missing));
  if (!is_out_of_time() && attendance_.is_worth_waiting(missing, age_)) return;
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
  wire::append(outbox(), wire::JobList{tag_, attendance_.gap(missing), has_all_jobs},
               std::vector<wire::JobTotal>(list.begin(), list.end()));
  mark_answered();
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
  if (is_paging_) return;
  if (job == nullptr) return is_over() ? settle_unknown(job_) : void();
  subject_ = subject_of(*job, cluster_);
  if (next_ == ObjectId{}) {
    if (!has_heard_members()) return;
    const std::vector<Address> silent = missed(cluster_.roster.view(), subject_);
    if (!is_out_of_time() && attendance_.is_worth_waiting(silent, age_)) return;
    missing_ = unheard();
    missing_.insert(missing_.end(), silent.begin(), silent.end());
  }
  for (const wire::Route& share : std::views::values(shares_)) jobs_.describe(share, *job);
  for (const auto& [id, share] : cluster_.shares.all()) {
    if (share->job.id != job_) continue;
    share->idle_rounds = 0;
    if (id >= next_.owner) shares_.emplace(id, share->route());
  }
  is_paging_ = true;
  give_up_at_ = had_gap_ ? kBriefly : std::max(Detector::kVerdictAfter, age_ + 1);
  ask_for_page();
}

// A member that is back by the end may have been missed by an earlier page.
void ListRefsCall::note_the_missed() {
  if (std::exchange(judged_at_, cluster_.roster.version()) == cluster_.roster.version()) return;
  std::ranges::copy_if(missed(cluster_.roster.view(), subject_), std::back_inserter(missing_),
                       [this](const Address& node) { return cluster_.roster.is_absent(node); });
}

void ListRefsCall::ask_for_page() {
  for (; !shares_.empty(); shares_.erase(shares_.begin())) {
    if (next_.owner != shares_.begin()->first) next_ = {shares_.begin()->first, 0};
    if (refs_.size() >= kMostRefsInReply) break;
    const Share& share = cluster_.shares.learn(shares_.begin()->second);
    const PeerId steward = cluster_.shares.steward_of(share.id);
    const Address& address = cluster_.peers.address(steward);
    const bool is_in_vain =
        std::ranges::count(missing_, address) > 0 || (is_short() && cluster_.is_suspect(steward));
    if (!is_in_vain && age_ < give_up_at_)
      return cluster_.peers.send(steward, wire::AskRefs{share.route(), number_, next_.number});
    if (!is_in_vain) give_up_at_ = age_ + (is_short() ? 0 : 1);  // One tick for all the rest.
    missing_.push_back(address);
  }
  const ObjectId next = shares_.empty() ? ObjectId{} : next_;
  wire::append(outbox(), wire::RefList{tag_, next, attendance_.gap(missing_)}, refs_);
  mark_answered();
}

void ListRefsCall::on_tick() {
  if (!is_paging_) return jobs_.ledger().living(job_) != nullptr ? ask_the_unheard() : void();
  jobs_.ledger().living(job_) == nullptr ? fail_as_ended() : ask_for_page();
}

// An heir knows only what the members that it has counted hold.
void ListRefsCall::on_answer(PeerId /*from*/, const wire::In<wire::RefPage>& page) {
  if (!is_paging_ || page.from != next_) return;
  if (page.counted != 0 && page.counted != cluster_.roster.present_lives() && !is_short()) return;
  if (page.counted != 0) note_the_missed();
  refs_.insert(refs_.end(), page.items.begin(), page.items.end());
  if (page.next <= next_.number) shares_.erase(next_.owner);
  next_.number = page.next;
  if (page.next != 0)
    give_up_at_ = std::max(give_up_at_, age_ + (is_short() ? kAskAfter : Detector::kVerdictAfter));
  ask_for_page();
}

}  // namespace plasmid::jobs
