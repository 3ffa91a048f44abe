#include "jobs/calls.h"

#include <algorithm>
#include <ranges>

#include "cluster/detector/attendance.h"
#include "jobs/jobs.h"
#include "requests/store_full.h"

namespace plasmid::jobs {

Call::Call(Worker& worker, wire::Tag tag)
    : Request(worker, tag),
      jobs_(*worker.tools().jobs),
      cluster_(jobs_.cluster()),
      number_(cluster_.next_tag()) {
  jobs_.calls().emplace(number_, this);
}

Call::~Call() { jobs_.calls().erase(number_); }

void Call::on_answered() { jobs_.calls().erase(number_); }

Request::Pending Call::pending() const {
  return {"request",
          {WaitReason::Kind::kOwner, awaited_.empty() ? kSelf : awaited_.rbegin()->first}};
}

void Call::canvass(std::span<const PeerId> nodes) {
  for (const PeerId node : nodes) {
    if (awaited_.emplace(node, context_.now).second) ask(node);
  }
}

void Call::canvass_members() {
  std::vector<PeerId> nodes = cluster_.everyone();
  std::erase_if(nodes, [this](PeerId node) { return !canvassed_.insert(node).second; });
  canvass(nodes);
}

bool Call::has_heard_cluster() {
  if (!is_over()) return false;
  if (!cluster_.is_caught_up()) {
    if (age_ >= kGiveUpAfter) fail(cluster_.roster.membership().not_caught_up());
    return false;
  }
  const std::size_t asked = canvassed_.size();
  canvass_members();
  return canvassed_.size() == asked;
}

// A member that is down may be beyond a cut, where the job was made.
void Call::settle_unknown(JobId job) {
  if (jobs_.ledger().record_of(job)) return fail_as_ended();
  if (!std::exchange(awaits_the_down_, true)) {
    for (const Address& node : cluster_.roster.nodes().last(cluster_.roster.closed())) {
      const membership::Member* member = cluster_.roster.view().find(node);
      if (member != nullptr && member->state() == membership::State::kDown)
        canvass(std::array{cluster_.peers.id_of(node)});
    }
    for (const Address& node : missed(cluster_.roster.view(), {}))
      canvass(std::array{cluster_.peers.id_of(node)});
  }
  if (!has_heard_cluster()) return;
  if (awaited_.empty()) return fail_as_ended();
  fail({ErrorCode::kNodeUnreachable,
        "no member that answers knows the job, but " +
            cluster_.peers.address(awaited_.begin()->first).to_string() +
            " does not answer; try again, or `plasmid remove` the nodes that will not return"});
}

void Call::on_answer(PeerId from, const wire::Recorded& /*recorded*/) {
  if (from != kSelf && (witnesses_ == 0 || awaited_.contains(from))) ++witnesses_;
  answered_.insert(from);
  excuse(from);
}

void Call::excuse(PeerId node) {
  if (awaited_.erase(node) > 0) review();
}

void Call::tick() {
  ++age_;
  std::erase_if(awaited_, [this](const auto& entry) {
    if (awaits_the_down_ || !cluster_.is_absent(entry.first)) return false;
    canvassed_.erase(entry.first);
    return true;
  });
  // The other end may have given up on its answer in a cut, and only a new message shows that.
  const Time overdue = context_.now - context_.length_of(kConnectWithin);
  for (auto& [node, asked_at] : awaited_) {
    if (asked_at > overdue && !cluster_.must_repeat(node, asked_at)) continue;
    asked_at = context_.now;
    ask(node);
  }
  review();
  if (jobs_.calls().contains(number_)) on_tick();
}

// Members that are only down may be on the other side of a cut. So may those that refuse dials, if
// that is brief, or if the last of them did not fall alone, or may be behind a firewall.
bool Call::is_witnessed(bool is_strict) const {
  if (!cluster_.roster.membership().has_joined()) return false;
  if (witnesses_ > 0) return true;
  std::vector<std::pair<Time, bool>> falls;  // And whether each is known to have stopped.
  for (const Address& node : cluster_.roster.nodes()) {
    const membership::Member* member = cluster_.roster.view().find(node);
    if (node == context_.settings.self || member == nullptr ||
        member->state() == membership::State::kGone)
      continue;
    if (is_strict || !jobs_.has_refused(node, asked_at_)) return false;
    if (!member->is_heard_of()) continue;
    if (!member->is_absent() && age_ <= membership::kDownAfter) return false;
    falls.emplace_back(member->is_absent() ? member->absent_since : context_.now,
                       member->record.has_crashed != 0 || node.is_loopback());
  }
  std::ranges::sort(falls, std::greater());
  if (!falls.empty() && !falls[0].second) return false;
  return falls.size() < 2 ||
         falls[0].first - falls[1].first > context_.length_of(membership::kDownAfter);
}

// Lists count on it that a member which has drained saves nothing.
bool Call::is_known_to_two_savers() const {
  const auto may_save = [this](PeerId node) {
    const membership::Member* member = cluster_.roster.view().find(cluster_.peers.address(node));
    return member == nullptr || (member->record.claims & wire::MemberRecord::kDrained) == 0;
  };
  int savers = may_save(kSelf) ? 1 : 0;
  return std::ranges::any_of(
      answered_, [&](PeerId node) { return node != kSelf && may_save(node) && ++savers == 2; });
}

// A single other member that is cut off from this one is not caught up, so it lists nothing. A node
// that has not joined cannot tell that it is a single one. One that has refused may have restarted.
bool Call::has_announced() {
  if (is_known_to_two_savers()) return true;
  std::vector<PeerId> others;
  std::size_t running = 0;
  for (const auto& [address, member] : cluster_.roster.view().members()) {
    if (!member.is_heard_of() || member.state() == membership::State::kGone ||
        address == context_.settings.self)
      continue;
    const bool may_run = member.record.settled_from != 0 && !jobs_.has_refused(address, asked_at_);
    if (!may_run && member.is_absent()) continue;
    const PeerId node = cluster_.peers.id_of(address);
    if (answered_.contains(node)) continue;
    others.push_back(node);
    running += may_run ? 1 : 0;
  }
  if (running < (cluster_.membership().has_joined() ? 2 : 1)) return true;
  if (age_ >= kGiveUpAfter) {
    fail(cluster_.membership().not_caught_up());
  } else if ((age_ >= kBriefly || awaited_.size() <= 1) &&
             std::exchange(asked_all_at_, age_) != age_) {
    std::ranges::sort(others);
    canvass(others);
  }
  return false;
}

void Call::finish(const Failure& failure) {
  reply<wire::Done>(std::array{wire::Outcome{0, failure}});
}

void Call::finish() { reply<wire::Done>({}); }

void Call::fail(const Error& error) { reject(error); }

void Call::fail_as_ended() {
  fail({ErrorCode::kJobEnded, "the job has ended, or no node that " +
                                  context_.settings.self.to_string() + " can reach knows of it"});
}

std::optional<Error> MakeCall::objection() const {
  const bool is_own = job_.creator == OwnerId{} ||
                      (job_.creator == worker_.id() && job_.creator_node == context_.settings.self);
  if (is_own && wire::is_made_by_worker(job_.id) && job_.copies >= 1 &&
      job_.copies <= wire::kMostCopies && !jobs_.ledger().record_of(job_.id)) {
    return std::nullopt;
  }
  return Error{ErrorCode::kInvalidArgument, "a job needs a new id, and 1 to 255 copies"};
}

void MakeCall::start() {
  job_.stamp = membership::stamp_of_new_job(cluster_.roster.view());
  jobs_.ledger().merge({job_});
  canvass(cluster_.present());
}

void MakeCall::ask(PeerId node) {
  cluster_.peers.send(node, wire::RecordJobs{number_}, std::array{wire::JobRecord{job_, 0, 1}});
}

void MakeCall::review() {
  const bool has_enough = witnesses_ >= (age_ < kReportWithin ? Shares::kRecorders - 1 : 1);
  if (!has_announced() || (!is_over() && !has_enough)) return;
  if (witnesses_ == 0) jobs_.audits().make_do();
  finish();
}

std::optional<Error> EndCall::objection() const {
  if (wire::is_made_by_worker(job_)) return std::nullopt;
  return Error{ErrorCode::kInvalidArgument,
               "the job of detached objects never ends; free its refs instead"};
}

void EndCall::start() {
  jobs_.ledger().end(job_);
  canvass_members();
}

void EndCall::ask(PeerId node) {
  cluster_.peers.send(node, wire::RecordJobs{number_}, std::array{wire::JobRecord{{job_}, 1}});
}

// With no witness, those that are down are asked too, to tell their death from a cut.
void EndCall::on_tick() {
  if (witnesses_ > 0) return canvass_members();
  for (const Address& node : cluster_.roster.nodes())
    canvass(std::array{cluster_.peers.id_of(node)});
}

void EndCall::review() {
  if (is_over() && is_witnessed(false)) return finish();
  if (age_ >= kGiveUpAfter) return fail(cluster_.roster.membership().not_caught_up());
  if (is_over() && age_ == 0 && !std::exchange(has_asked_all_, true)) on_tick();
}

std::uint8_t NumbersCall::unwitnessed_claim() const {
  const bool has_one = ask_.copies == 1 || (ask_.copies == 0 && ask_.job == kStandingJob);
  return has_one ? claim_for(ask_.job, 1) & ~cluster_.witnessed_claims : 0;
}

void NumbersCall::start() {
  if (const std::uint8_t claim = unwitnessed_claim()) {
    cluster_.membership().set_claim(claim, true);
    if (!context_.settings.has_fixed_roster)
      canvass(cluster_.shares.recorders_of(context_.settings.self));
  }
  const bool is_known = jobs_.ledger().is_confirmed(ask_.job) || jobs_.ledger().has_ended(ask_.job);
  is_known ? review() : canvass_members();
}

void NumbersCall::ask(PeerId node) {
  if (wire::is_made_by_worker(ask_.job))
    return cluster_.peers.send(node, wire::AskJob{number_, ask_.job});
  const membership::Member* self = cluster_.roster.view().find(context_.settings.self);
  cluster_.peers.send(node, wire::RecordClaim{number_, self->record});
}

// One member may have missed the end, so all are heard. The records stay on this node even if the
// objects are scattered to others.
void NumbersCall::review() {
  if (unwitnessed_claim() != 0 && !has_announced()) return;
  cluster_.witnessed_claims |= unwitnessed_claim();
  if (!wire::is_made_by_worker(ask_.job)) awaited_.clear();  // One witness is enough.
  const wire::JobInfo* job = jobs_.ledger().living(ask_.job);
  const bool has_waited = job != nullptr && age_ >= kAskAfter;
  if (!is_over() && !has_waited && !jobs_.ledger().has_ended(ask_.job)) return;
  if (job == nullptr) return settle_unknown(ask_.job);
  jobs_.ledger().confirm(ask_.job);
  if (!cluster_.tools.heap.take(ask_.count * sizeof(Record), HeapBudget::Use::kReading)) {
    ++context_.errors.refusals_for_room;
    return fail(no_heap(cluster_.tools));
  }
  static constexpr wire::JobInfo kDefaultDatasets{
      .id = wire::kDatasetJob, .copies = 2, .has_default_copies = 1};
  if (job->id == wire::kDatasetJob && ask_.copies == 0) job = &kDefaultDatasets;
  const auto copies = static_cast<std::uint8_t>(ask_.copies == 0 ? job->copies : ask_.copies);
  wire::JobInfo of_share = *job;
  of_share.has_named_copies = ask_.copies == 0 ? 0 : 1;
  const ObjectId first = jobs_.reserve(of_share, copies, ask_.count);
  wire::append(outbox(), wire::ShareNumbers{tag_, first.owner, first.number, copies});
  mark_answered();
}

// A free that may have reached no recorder is this node's to pass on.
FreeCall::~FreeCall() {
  Share* share = cluster_.shares.find(share_.owner);
  if (!is_recorded_ && share != nullptr) jobs_.frees().keep(*share);
}

void FreeCall::start() {
  Share& share = cluster_.shares.learn(share_);
  runs_ = NumberSet::of(numbers_).runs();
  recorders_ = cluster_.shares.recorders_of(share.owner_node);
  if (share.has_ended || runs_.empty()) return finish({});
  const bool may_be_a_namesakes = share.owner_node == context_.settings.self &&
                                  share.job.id == JobId{} && !cluster_.membership().has_joined();
  if (may_be_a_namesakes) {
    return finish({ErrorCode::kNodeUnreachable, Cause::kNotJoined, share.owner_node});
  }
  jobs_.frees().remember(share);
  cluster_.peers.send(recorders_.front(), wire::Free{share.route(), number_},
                      std::exchange(numbers_, {}));
  canvass(recorders_);
  canvass(std::array{kSelf});
  if (awaited_.size() == 1) tell_members();
}

// All callers choose the same recorder, which is the first that has confirmed.
void FreeCall::go_round_steward() {
  if (relayed_at_) return age_ > *relayed_at_ + kReportWithin ? tell_members() : void();
  auto others = recorders_ | std::views::drop(1);
  const auto relay = std::ranges::find_if(others, [this](PeerId node) {
    return (age_ == 0 || !awaited_.contains(node)) && !cluster_.is_suspect(node);
  });
  if (relay == others.end() || (age_ > 0 && witnesses_ == 0)) return tell_members();
  relayed_at_ = age_;
  cluster_.peers.send(*relay, wire::RecordFrees{share_, number_, 1, 1}, runs_);
}

// With no witness yet, those that are down are asked too, to tell their death from a cut.
void FreeCall::tell_members() {
  tells_members_ = true;
  for (const Address& node : cluster_.roster.nodes()) {
    if (witnesses_ > 0 && cluster_.roster.is_absent(node)) continue;
    canvass(std::array{cluster_.peers.id_of(node)});
  }
}

// Until another node has it, any that hears keeps it.
void FreeCall::ask(PeerId node) {
  const bool is_recorder = std::ranges::count(recorders_, node) > 0;
  const bool must_keep = is_recorder || (node != kSelf && witnesses_ == 0);
  cluster_.peers.send(node, wire::RecordFrees{share_, number_, must_keep}, runs_);
}

// This node may reach a holder that is cut off from the steward or the relay, and so may a
// recorder.
void FreeCall::on_answer(PeerId from, const wire::In<wire::Freed>& freed) {
  std::vector<PeerId> detours = recorders_;
  std::erase_if(detours, [&](PeerId node) {
    return node == kSelf || node == from ||
           std::ranges::count(freed.items, cluster_.peers.address(node)) > 0;
  });
  for (const Address& silent : freed.items) {
    if (cluster_.roster.is_absent(silent)) continue;
    is_a_holder_silent_ = true;
    ask(cluster_.peers.id_of(silent));
    for (const PeerId node : detours)
      cluster_.peers.send(node, wire::PassOnFrees{share_, silent}, runs_);
  }
  are_holders_told_ = are_holders_told_ || freed.route.owner == share_.owner;
  if (!are_holders_told_ && !tells_members_) go_round_steward();
  review();
}

void FreeCall::on_tick() {
  if (tells_members_ && witnesses_ == 0 && age_ % kBriefly == 0) tell_members();
}

// The view is late to show a cut, so any silence has this call count the members itself.
bool FreeCall::may_be_outnumbered() {
  if (!tells_members_ && awaited_.empty() && !is_a_holder_silent_) return false;
  if (!tells_members_) tell_members();
  return membership::may_be_outnumbered(cluster_.roster.view(), [this](const Address& node) {
    const std::optional<PeerId> peer = cluster_.peers.find(node);
    return peer && answered_.contains(*peer);
  });
}

void FreeCall::review() {
  const Share* share = cluster_.shares.find(share_.owner);
  if (share != nullptr && share->has_ended) return finish({});
  const Address& steward = cluster_.peers.address(recorders_.front());
  const bool is_late = age_ >= kAskAfter || jobs_.has_refused(steward, asked_at_);
  if (is_late && !tells_members_ && !are_holders_told_) go_round_steward();
  if (age_ >= kAskAfter && !tells_members_ && witnesses_ == 0) tell_members();
  if (!are_holders_told_ && !tells_members_) return;
  const Ticks wait = are_holders_told_ ? kReportWithin : relayed_at_.value_or(0) + (2 * kAskAfter);
  const bool has_waited = age_ >= wait;
  if ((awaited_.empty() || has_waited) && is_witnessed(wire::has_images(share_.owner))) {
    if (needs_most_ && may_be_outnumbered()) {
      if (age_ < kGiveUpAfter) return;
      return finish({ErrorCode::kNodeUnreachable, Cause::kOutnumbered, context_.settings.self});
    }
    is_recorded_ = awaited_.empty() && witnesses_ > 0;
    return finish({});
  }
  if (age_ >= kGiveUpAfter) finish({ErrorCode::kNodeUnreachable, Cause::kSilent, share_.node});
}

void LocateCall::ask(PeerId node) {
  cluster_.peers.send(node, wire::Locate{share_, number_}, numbers_);
}

void LocateCall::on_tick() {
  const Share& share = cluster_.shares.learn(share_);
  std::vector<wire::Whereabouts> known;
  for (std::uint16_t index = 0; const std::uint64_t number : numbers_) {
    if (share.is_freed(number)) known.push_back({index});
    ++index;
  }
  if (known.size() == numbers_.size() || age_ >= kGiveUpAfter) {
    for (const auto& [node, indexes] : claims_) {
      for (const std::uint16_t index : indexes)
        known.push_back({index, cluster_.peers.address(node)});
    }
    return answer(numbers_.size(), known, false);
  }
  ask(cluster_.shares.steward_of(share.id));
  if (age_ < kAskAfter || age_ % kBriefly != 0) return;
  std::vector<ObjectId> objects;
  objects.reserve(numbers_.size());
  for (const std::uint64_t number : numbers_) objects.push_back({share.id, number});
  for (const PeerId node : cluster_.present())
    cluster_.peers.send(node, wire::Seek{number_}, objects);
}

void LocateCall::on_answer(PeerId from, const wire::In<wire::Located>& located) {
  if (located.route.owner != OwnerId{}) return answer(located.answered, located.items, true);
  std::vector<std::uint16_t>& indexes = claims_[from];
  indexes.resize(located.items.size());
  std::ranges::transform(located.items, indexes.begin(), &wire::Whereabouts::index);
}

// A member without which an object that seems to lack copies may have them after all. One that is
// not down yet comes first.
std::optional<Address> LocateCall::find_missing(bool has_steward_spoken) {
  const Share& share = cluster_.shares.learn(share_);
  const std::uint32_t stamp = subject_of(share.job, cluster_).stamp;
  const std::vector<Address> silent = missed(cluster_.roster.view(), {stamp, copies_of(share.id)});
  const auto is_absent = [this](const Address& node) { return cluster_.roster.is_absent(node); };
  if (!silent.empty()) return std::ranges::min(silent, {}, is_absent);
  if (has_steward_spoken && cluster_.is_caught_up()) return std::nullopt;
  const PeerId steward = cluster_.shares.steward_of(share.id);
  if (steward != kSelf || cluster_.roster.closed() == 0) return cluster_.peers.address(steward);
  return cluster_.roster.nodes().back();
}

void LocateCall::answer(std::uint64_t answered, std::span<const wire::Whereabouts> found,
                        bool is_from_steward) {
  std::vector<int> lacking(std::min<std::size_t>(answered, numbers_.size()),
                           copies_of(share_.owner));
  for (const wire::Whereabouts& item : found) {
    if (item.index < lacking.size()) lacking[item.index] -= item.is_freed() ? UINT8_MAX : 1;
  }
  std::vector<wire::Whereabouts> items(found.begin(), found.end());
  if (std::ranges::any_of(lacking, [](int copies) { return copies > 0; })) {
    const std::optional<Address> missing = find_missing(is_from_steward);
    const Ticks waited = had_gap_ ? kAskAfter : age_;
    const bool may_mend =
        cluster_.roster.lives_if_current() == 0 ||
        (missing && Attendance(cluster_.roster).is_worth_waiting({&*missing, 1}, waited));
    if (may_mend && age_ < kGiveUpAfter) return;
    for (std::size_t index = 0; missing && index < lacking.size(); ++index) {
      if (lacking[index] > 0)
        items.push_back(
            {static_cast<std::uint16_t>(index | wire::Whereabouts::kMissing), *missing});
    }
  }
  wire::Holders holders{tag_, answered};
  if (age_ >= kGiveUpAfter) {
    const Address& steward = cluster_.peers.address(cluster_.shares.steward_of(share_.owner));
    holders.for_the_rest = {ErrorCode::kNodeUnreachable, Cause::kUnlisted, steward};
  }
  wire::append(outbox(), holders, items);
  mark_answered();
}

}  // namespace plasmid::jobs
