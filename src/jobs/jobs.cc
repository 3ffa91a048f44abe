#include "jobs/jobs.h"

#include <algorithm>
#include <ranges>

#include "core/core.h"
#include "wire/dataset_names.h"

namespace plasmid::jobs {

Jobs::Jobs(Core& core, WorkerTools& tools)
    : core_(core),
      cluster_(tools),
      random_(tools.context.settings.incarnation ^ hash_value(tools.context.settings.self)),
      ticks_(tools.context.settings.timeout),
      rounds_(round_length(tools.context.settings), kTicksPerTimeout) {}

ObjectId Jobs::reserve(const wire::JobInfo& job, std::uint8_t copies, std::uint64_t count) {
  // A drain may make do with fewer default copies, so those have a share of their own.
  const bool is_default = job.has_default_copies != 0 && job.has_named_copies == 0;
  if (is_default && cluster_.roster.has_no_second_member()) audits_.make_do();
  const auto [entry, is_new] = own_.try_emplace({job.id, is_default ? std::uint8_t{0} : copies});
  const bool has_images = job.id == wire::kDatasetJob;
  if (is_new ||
      (has_images && directory_of(entry->second).has_reserved(wire::kLastImageNumber - count))) {
    // Datasets' shares never end, and a mistyped name must lead to none.
    const std::uint64_t of_images = Ends::number_of(OwnerId{wire::kImageShareBit});
    entry->second = Ends::share_of(
        has_images ? of_images + random_.below(of_images) : ledger_.take_number(), copies);
    const wire::Route route{entry->second, cluster_.context.settings.self};
    describe(route, job);
    appoint(cluster_.shares.learn(route), true);
  }
  return {entry->second, stewards_.at(entry->second)->directory().reserve(count)};
}

bool Jobs::record(std::span<const Ref> refs) {
  auto of_jobs = refs | std::views::filter(&Ref::is_of_job);
  const auto is_reserved = [this](const Ref& ref) {
    const auto found = stewards_.find(ref.id.owner);
    return found != stewards_.end() && found->second->directory().has_reserved(ref.id.number) &&
           !cluster_.shares.is_freed(ref.id);
  };
  if (!std::ranges::all_of(of_jobs, is_reserved)) return false;
  for (const Ref& ref : of_jobs) stewards_.at(ref.id.owner)->directory().record(ref);
  return true;
}

void Jobs::describe(const wire::Route& route, const wire::JobInfo& job, PeerId from) {
  Share& share = cluster_.shares.learn(route);
  if (job.id == JobId{} || share.job.id != JobId{}) return;
  share.job = job;
  cluster_.store.set_job(share.id, job.id, job.quota);
  ledger_.merge({job, share.has_ended}, from);
  orphans_.on_described(share);
  if (!share.has_ended && ledger_.has_ended(job.id)) end(share);
}

std::uint64_t Jobs::detached_objects() const {
  std::uint64_t objects = 0;
  for (const auto& [id, steward] : stewards_) {
    if (cluster_.shares.find(id)->job.id == kStandingJob) objects += steward->objects();
  }
  return objects;
}

// Null unless this node is the share's steward by its own view, and it is the share's turn.
Steward* Jobs::steward_for(Share& share) {
  if (share.has_ended || cluster_.shares.steward_of(share.id) != kSelf) return nullptr;
  const auto found = stewards_.find(share.id);
  turns_.on_use(share.id);
  if (found != stewards_.end()) return found->second.get();
  if (core_.workers().contains(share.id) || !turns_.admits(share.id)) return nullptr;
  return &appoint(share, false);
}

Steward& Jobs::appoint(Share& share, bool is_founder, wire::NumberRange window) {
  auto& steward = stewards_[share.id] =
      std::make_unique<Steward>(cluster_, agenda_, share, is_founder, window);
  core_.add_steward(share.id, [of = steward.get()]() -> Buffer& { return of->inbox(); });
  return *steward;
}

void Jobs::resign(OwnerId id) {
  if (!stewards_.contains(id)) return;
  const Share& share = *cluster_.shares.find(id);
  if (!share.has_ended && directory_of(id).objects() > 0) audits_.on_resigned();
  core_.remove_steward(id);
  stewards_.erase(id);
  for (const std::uint8_t copies : {std::uint8_t{0}, copies_of(id)}) {
    const auto own = own_.find({share.job.id, copies});
    if (own != own_.end() && own->second == id) own_.erase(own);
  }
}

std::optional<bool> Jobs::on_peer_message(PeerId link, const wire::Message& message) {
  Shares& shares = cluster_.shares;
  const PeerId from = peer_at(link);
  shares.set_unreachable(from, false);
  provisionals_.on_heard(from);
  if (message.kind == wire::Grant::kKind) return std::nullopt;
  if (const auto offer = message.as<wire::Offer>()) shares.learn(offer->ref);
  if (wire::JobPeerKinds::include(message)) return link == from && on_job_message(from, message);
  if (wire::ToOwnerKinds::include(message)) return on_steward_message(link, message);
  if (const auto gone = message.as<wire::OwnerGone>()) {
    const Share* share = shares.find(gone->owner);
    if (share == nullptr || from == kSelf) return std::nullopt;
    shares.send_description(from, *share);
    return true;
  }
  const bool is_answer = wire::Kinds<wire::Freed, wire::Located>::dispatch(
      message, [&](const auto& answer) { return on_answer(from, answer); });
  return is_answer ? std::optional(true) : std::nullopt;
}

// A steward gets these as any owner does. Another node says nothing, since views will soon agree.
std::optional<bool> Jobs::on_steward_message(PeerId link, const wire::Message& message) {
  if (message.body.size() < sizeof(wire::Route)) return std::nullopt;
  const auto route = load<wire::Route>(message.body);
  Share* share = route.kind == RefKind::kOfJob ? &cluster_.shares.learn(route)
                                               : cluster_.shares.find(route.owner);
  if (share == nullptr) return std::nullopt;
  follow_view();
  if (share->has_ended && link != kSelf) tell_of(*share, peer_at(link));
  if (const auto lookup = message.as<wire::Lookup>(); lookup && share->has_ended) {
    cluster_.peers.send(link, wire::Listed{{share->id}, lookup->tag},
                        std::vector(lookup->items.size(), wire::Listing{wire::Fate::kFreed, 1}));
    return true;
  }
  const bool is_worker = core_.workers().contains(share->id) && !stewards_.contains(share->id);
  return is_worker || steward_for(*share) != nullptr ? std::nullopt : std::optional(true);
}

template <class Answer>
bool Jobs::on_answer(PeerId from, const Answer& answer) {
  const auto call = calls_.find(answer.tag);
  if (call == calls_.end()) return false;
  call->second->on_answer(from, answer);
  return true;
}

bool Jobs::on_job_message(PeerId from, const wire::Message& message) {
  follow_view();
  const wire::Cases cases{
      [&](const wire::Describe& said) { on_description(from, said); },
      [&](const wire::In<wire::RecordJobs>& records) { on_records(from, records); },
      [&](const wire::In<wire::RecordEnds>& ends) { return on_ends(from, ends.items); },
      [&](const wire::In<wire::RecordFrees>& frees) { return on_frees(from, frees); },
      [&](const wire::In<wire::PassOnFrees>& frees) { return frees_.pass_on(frees); },
      [&](const wire::Recorded& recorded) { on_recorded(from, recorded); },
      [&](const wire::AskMended& ask) { on_ask_mended(from, ask); },
      [&](const wire::RecordClaim& claim) { audits_.on_claim(from, claim); },
      [&](const wire::AskJob& ask) { on_ask_job(from, ask); },
      [&](const wire::RollCall& call) { return on_roll_call(from, call); },
      [&](const wire::In<wire::Holdings>& report) { on_holdings(from, report); },
      [&](const wire::In<wire::HoldingsNoted>& noted) { reports_.on_noted(from, noted); },
      [&](const wire::AskShares& ask) { on_ask_shares(from, ask); },
      [&](const wire::In<wire::ShareTotals>& totals) { on_answer(from, totals); },
      [&](const wire::In<wire::Usages>& usages) { on_answer(from, usages); },
      [&](const wire::JobsDigest& digest) { on_answer(from, digest); },
      [&](const wire::AskRefs& ask) {
        Steward* steward = steward_for(cluster_.shares.learn(ask.share));
        if (steward != nullptr) steward->on_ask_refs(from, ask);
      },
      [&](const wire::In<wire::RefPage>& page) { on_answer(from, page); },
      [&](const wire::In<wire::Seek>& seek) { seeks_.answer(from, seek); },
      [&](const wire::ShareSpent& spent) {
        if (Share* share = cluster_.shares.find(spent.share)) frees_.on_spent(*share);
      },
      [&](const wire::In<wire::Commit>& commit) {
        const Share* share = cluster_.shares.find(commit.share);
        if (share != nullptr && share->has_ended) tell_of(*share, from);
        provisionals_.on_commit(from, commit);
      },
      [&](const wire::Committed& committed) {
        const auto steward = stewards_.find(committed.share);
        if (steward != stewards_.end()) steward->second->commits().on_committed(from, committed);
      },
      [&](const wire::In<wire::AskCommit>& ask) {
        Steward* steward = steward_for(cluster_.shares.learn(ask.share));
        if (steward != nullptr) steward->on_ask_commit(from, ask);
      },
  };
  return wire::JobPeerKinds::dispatch(message, cases);
}

void Jobs::on_recorded(PeerId from, const wire::Recorded& recorded) {
  ledger_.on_recorded(from, recorded.tag);
  frees_.on_recorded(from, recorded);
  seeks_.on_recorded(from, recorded.tag);
  orphans_.on_recorded(from, recorded.tag);
  missed_frees_.on_recorded(from, recorded.tag);
  audits_.on_recorded(from, recorded.tag);
  on_answer(from, recorded);
}

void Jobs::tell_of(JobId job, PeerId node) {
  if (const auto record = ledger_.record_of(job)) {
    cluster_.peers.send(node, wire::RecordJobs{0}, std::span(&*record, 1));
  }
}

void Jobs::tell_of(const Share& share, PeerId node) {
  if (share.is_described()) cluster_.shares.send_description(node, share);
}

bool Jobs::on_frees(PeerId from, const wire::In<wire::RecordFrees>& frees) {
  if (!std::ranges::all_of(frees.items, &NumberSet::Run::is_valid)) return false;
  Share& share = cluster_.shares.learn(frees.share);
  const Frees::Runs added = frees_.add(share, frees.items, from);
  const bool is_spent = frees.is_spent != 0 && !stewards_.contains(share.id);
  Steward* steward = is_spent ? nullptr : steward_for(share);
  if (steward != nullptr) steward->on_freed(added);
  if (frees.is_for_recorder != 0 || steward != nullptr) frees_.keep(share);
  if (is_spent) frees_.on_spent(share);
  if (frees.is_to_relay != 0) frees_.relay(from, frees);
  if (share.has_ended) tell_of(share, from);
  cluster_.peers.send(from, wire::Recorded{frees.tag, share.id});
  return true;
}

// An heir with the founder's address is its next life.
bool Jobs::on_roll_call(PeerId from, const wire::RollCall& call) {
  Share& share = cluster_.shares.learn(call.share);
  if (share.has_ended) tell_of(share, from);
  if (call.is_founder == 0 && cluster_.peers.address(from) == share.owner_node)
    provisionals_.on_founder_lost(share);
  frees_.on_roll_call(from, share, call.is_founder != 0);
  take_changes();
  reports_.on_roll_call(from, call);
  return call.term != wire::kNoTerm;
}

void Jobs::on_holdings(PeerId from, const wire::In<wire::Holdings>& report) {
  Share& share = cluster_.shares.learn(report.share);
  if (share.has_ended || report.lacks_job != 0) tell_of(share, from);
  if (Steward* steward = steward_for(share)) return steward->on_holdings(from, report);
  cluster_.peers.send(from, wire::HoldingsNoted{share.id, report.tag, 0}, {});
}

void Jobs::on_ask_shares(PeerId from, const wire::AskShares& ask) {
  tell_of(ask.job, from);
  std::vector<wire::ShareTotal> totals;
  for (const auto& [id, share] : cluster_.shares.all()) {
    if (share->has_ended || (ask.job != JobId{} && ask.job != share->job.id)) continue;
    const auto steward = stewards_.find(id);
    if (steward != stewards_.end() && steward->second->knows_all()) {
      totals.push_back(steward->second->total());
    } else if (const wire::ShareTotal* total = turns_.total_of(id)) {
      totals.push_back(*total);
    } else if (cluster_.store.holds_any_of(id)) {
      totals.push_back({share->route(), share->job.id});
    }
  }
  for_each_part(totals, wire::kMostShareTotals,
                [&](auto part) { cluster_.peers.send(from, wire::ShareTotals{ask.tag}, part); });
  const std::vector<wire::JobUsage> usages =
      ask.job == JobId{} ? list_usages() : std::vector<wire::JobUsage>();
  for_each_part(usages, wire::kMostShareTotals,
                [&](auto part) { cluster_.peers.send(from, wire::Usages{ask.tag}, part); });
  const std::uint64_t digest = ask.job == JobId{} ? ledger_.digest() : 0;
  cluster_.peers.send(from, wire::JobsDigest{ask.tag, digest, cluster_.roster.lives_if_current()});
  cluster_.peers.send(from, wire::Recorded{ask.tag});
}

std::vector<wire::JobUsage> Jobs::list_usages() {
  return cluster_.shares.usages().list(
      [this](JobId job) { return ledger_.living(job) != nullptr; });
}

// A node that is not running has no copy to drop, and knows of no job.
void Jobs::on_reset(PeerId node, Cause cause) {
  cluster_.on_reset(node);
  cluster_.shares.on_reset();
  if (cluster_.shares.all().empty() && calls_.empty()) return;
  if (cause != Cause::kReset) cluster_.shares.set_unreachable(node, true);
  reports_.on_reset(node, cause);
  if (cause != Cause::kRefused) return;
  missed_frees_.on_refused(node);
  refused_at_[cluster_.peers.address(node)] = cluster_.context.now;
  for (auto next = calls_.begin(); next != calls_.end();) (next++)->second->on_refused(node);
}

void Jobs::on_timed_out(PeerId node) {
  for (const OwnerId id : std::views::values(own_))
    core_.workers().at(id)->owner()->on_timed_out(node);
}

bool Jobs::has_refused(const Address& node, Time since) {
  const Time* refused = find_in(refused_at_, node);
  return refused != nullptr && *refused >= since;
}

void Jobs::follow_view() {
  if (std::exchange(view_version_, cluster_.shares.version()) == cluster_.shares.version()) return;
  for (const auto& [id, steward] : stewards_) {
    steward->on_new_view();
    if (cluster_.shares.steward_of(id) != kSelf) resigning_.push_back(id);
  }
  turns_.on_new_view();
  ledger_.on_new_view();
  apply_ends();
  frees_.on_new_view();
  reports_.on_new_view();
  for (const auto& [id, share] : cluster_.shares.all()) claim_if_left_alone(*share);
  audits_.on_new_view();
  if (!cluster_.context.draining) return;
  ledger_.tick();
  frees_.tick();
}

void Jobs::take_changes() {
  for (const OwnerId id : cluster_.shares.take_changed()) {
    Share* share = cluster_.shares.find(id);
    if (share == nullptr) continue;
    if (share->has_ended) {
      share->changes.clear();
      frees_.sweep(id);
    } else if (!share->changes.empty() || share->check_round) {
      claim_sole_copies(*share);
      provisionals_.on_changed(*share);
      reports_.on_changed(*share);
    }
  }
}

void Jobs::on_time() {
  const Time now = cluster_.context.now;
  cluster_.started_at = std::min(cluster_.started_at, now);
  follow_view();
  notice_pause();
  agenda_.wake_the_due(now);
  if (ticks_.take_tick(now)) tick();
  if (rounds_.take_tick(now)) on_round();
  review_some_shares();
  if (orphans_.has_work()) orphans_.drop_some();
  if (provisionals_.has_work()) provisionals_.drop_some();
  audits_.on_time();
  has_swept_ = false;
}

// The Core ticks while it guards any holder, so a longer gap was a pause of this node.
void Jobs::notice_pause() {
  const Context& context = cluster_.context;
  if (guarded_at_ >= context.now - context.length_of((kTicksPerTimeout / 2) + 1)) return;
  for (const auto& [id, steward] : stewards_) steward->directory().on_frozen(context.now);
}

void Jobs::tick() {
  ledger_.tick();
  frees_.tick();
  reports_.tick();
  provisionals_.tick();
  seeks_.tick();
  orphans_.tick();
  missed_frees_.tick();
  agenda_.tick([this](Steward& steward) {
    Share& share = steward.share();
    const auto window = steward.tick();
    if (!window) return;
    const bool must_pass_again = window->first > 0 && steward.must_pass_again();
    resign(share.id);
    appoint(share, false, *window).must_pass_again() = must_pass_again;
  });
  turns_.tick();
  for (auto next = calls_.begin(); next != calls_.end();) (next++)->second->tick();
}

void Jobs::flush() {
  if (cluster_.shares.usages().is_crowded()) list_usages();
  apply_ends();
  for (const OwnerId id : std::exchange(resigning_, {})) resign(id);
  while (const auto made_up = cluster_.shares.take_made_up()) {
    if (!cluster_.store.holds_any_of(*made_up)) forget(*made_up);
  }
  while (const auto ended = cluster_.shares.take_ended(cluster_.store)) forget(*ended);
  take_changes();
  if (frees_.has_work() && !std::exchange(has_swept_, true)) frees_.flush();
  reports_.flush();
  seeks_.flush();
  missed_frees_.flush();
  audits_.follow_drain();
  agenda_.take_ready(std::mem_fn(&Steward::flush));
  const bool needs_ticks = agenda_.needs_ticks() || !ledger_.is_told() || orphans_.needs_ticks() ||
                           missed_frees_.needs_ticks() || !calls_.empty() || seeks_.needs_ticks() ||
                           frees_.needs_ticks() || reports_.needs_ticks() ||
                           provisionals_.needs_ticks() || turns_.needs_ticks();
  const Time now = cluster_.context.now;
  guarded_at_ = cluster_.tools.guards.idle() ? kNever : now;
  const bool has_records = !ledger_.empty() || !cluster_.shares.all().empty();
  ticks_.run_if(needs_ticks, now);
  rounds_.run_if(ledger_.has_living() || !cluster_.shares.all().empty(), now);
  // The recorders that take this node's place are chosen once its own roster has it as draining.
  // A namesake that holds the name in the view has taken that place already.
  const auto closed = cluster_.roster.nodes().last(cluster_.roster.closed());
  const bool is_replaced =
      !has_records || cluster_.roster.nodes().empty() ||
      std::ranges::binary_search(closed, cluster_.context.settings.self) ||
      (cluster_.context.draining && cluster_.roster.membership().is_displaced());
  cluster_.shares.set_records_handed_on(is_replaced && ledger_.is_handed_on() &&
                                        frees_.is_handed_on());
}

bool Jobs::is_flushed() const {
  return !cluster_.shares.has_changed() && resigning_.empty() && !agenda_.has_ready();
}

Time Jobs::deadline() const {
  const bool has_steps = frees_.has_work() || orphans_.has_work() || missed_frees_.has_work() ||
                         provisionals_.has_work() || seeks_.has_work() || !unreviewed_.empty();
  if (has_steps || view_version_ != cluster_.shares.version()) return cluster_.context.now;
  return std::min({ticks_.deadline(), rounds_.deadline(), reports_.deadline(), audits_.deadline(),
                   agenda_.deadline()});
}

// An offer may wait for room for a --full-timeout, and its share must be known when it gets it.
bool Jobs::is_forgotten_after_round(Share& share) {
  const bool has_copies = cluster_.store.holds_any_of(share.id);
  const auto steward = stewards_.find(share.id);
  if (steward != stewards_.end() && steward->second->is_spent_after_round()) {
    for (const PeerId node : cluster_.present())
      cluster_.peers.send(node, wire::ShareSpent{share.id});
    resigning_.push_back(share.id);
  }
  if (has_copies && round_count_ % 2 == 0) reports_.check_in(share.id);
  const bool is_used = has_copies || steward != stewards_.end() || frees_.keeps(share.id);
  share.idle_rounds = is_used ? 0 : share.idle_rounds + 1;
  const Settings& settings = cluster_.context.settings;
  return share.idle_rounds > kRoundsInOrphanTime &&
         share.idle_rounds > 2 * (settings.full_timeout / round_length(settings));
}

void Jobs::on_round() {
  ++round_count_;
  orphans_.note_open_uses();
  ledger_.tick();
  if (!unreviewed_.empty()) return;
  for (const auto& [id, share] : cluster_.shares.all()) unreviewed_.push_back(id);
}

void Jobs::review_some_shares() {
  constexpr int kInStep = 256;
  for (int left = kInStep; left > 0 && !unreviewed_.empty(); --left) {
    Share* share = cluster_.shares.find(unreviewed_.back());
    unreviewed_.pop_back();
    if (share != nullptr && is_forgotten_after_round(*share)) forget(share->id);
  }
  if (unreviewed_.empty()) unreviewed_.shrink_to_fit();
}

void Jobs::forget(OwnerId id) {
  resign(id);
  turns_.forget(id);
  frees_.forget(id);
  reports_.forget(id);
  cluster_.store.forget_job_of(id);
  cluster_.shares.forget(id);
}

}  // namespace plasmid::jobs
