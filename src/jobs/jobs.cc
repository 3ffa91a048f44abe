#include "jobs/jobs.h"

#include <algorithm>
#include <ranges>

#include "core/core.h"
#include "wire/dataset_names.h"

namespace plasmid::jobs {

Jobs::Jobs(Core& core, WorkerTools& tools)
    : core_(core),
      cluster_(tools, core.catalog()),
      answers_(cluster_,
               [&core](PeerId from, const wire::Message& question) {
                 std::ignore = core.on_peer_message(from, question);
               }),
      ticks_(tools.context.settings.timeout),
      rounds_(round_length(tools.context.settings), kTicksPerTimeout) {
  tools.founder = &publisher_;
  tools.transfer.set_chain(forwarder_);
  core.catalog().follow(publisher_);
}

// A put whose node dies may leave forwarded objects behind, so their job must be one that can end.
bool Jobs::is_forwarded(OwnerId id) const {
  const Share* share = cluster_.shares.find(id);
  return share != nullptr && copies_of(id) > 1 && wire::is_made_by_worker(share->job.id);
}

bool Jobs::may_forward(std::span<const Ref> refs) const {
  const OwnerId id = refs.front().id.owner;
  const auto is_of_share = [id](const Ref& ref) { return ref.is_of_job() && ref.id.owner == id; };
  return std::ranges::all_of(refs, is_of_share) && is_forwarded(id);
}

bool Jobs::record(std::span<const Ref> refs) {
  auto of_jobs = refs | std::views::filter(&Ref::is_of_job);
  const auto is_reserved = [this](const Ref& ref) {
    const auto found = stewards_.find(ref.id.owner);
    return found != stewards_.end() && found->second->directory().has_reserved(ref.id.number) &&
           !cluster_.shares.is_freed(ref.id);
  };
  if (!std::ranges::all_of(of_jobs, is_reserved)) return false;
  const bool are_forwarded = may_forward(refs);
  for (const Ref& ref : of_jobs) {
    Directory& directory = stewards_.at(ref.id.owner)->directory();
    are_forwarded ? directory.record_forwarded(ref, copies_of(ref.id.owner))
                  : void(directory.record(ref));
    core_.workers().at(ref.id.owner)->owner()->add_holder(cluster_.peers.id_of(ref.home));
  }
  return true;
}

void Jobs::describe(const wire::Route& route, const wire::JobInfo& job,
                    const wire::CatalogPosition& opened_at) {
  Share& share = cluster_.shares.learn(route);
  if (job.id == JobId{}) return;
  if (opened_at.revision > share.opened_at.revision) share.opened_at = opened_at;
  core_.catalog().witness(opened_at);
  if (share.job.id != JobId{}) return;
  share.job = job;
  cluster_.store.set_job(share.id, job.top(), job.quota);
  if (std::exchange(share.is_unknown, false) || share.has_frees) frees_.to_check().add(share.id);
  if (share.has_ended) return;
  ledger_.add(share);
  uses_.on_described(share);
  apply_ends();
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

// A list can name a share before its founder has the catalog's answer, which makes that its heir.
Steward& Jobs::appoint(Share& share, bool is_founder, wire::NumberRange window) {
  if (stewards_.contains(share.id)) core_.remove_steward(share.id);
  auto& steward = stewards_[share.id] = std::make_unique<Steward>(
      cluster_, agenda_, share, is_founder, window, is_founder ? nullptr : surveys_.join(share.id));
  core_.add_steward(share.id, [of = steward.get()]() -> Buffer& { return of->inbox(); });
  frees_.follow(share);
  return *steward;
}

void Jobs::resign(OwnerId id) {
  if (!stewards_.contains(id)) return;
  const Share& share = *cluster_.shares.find(id);
  frees_.unfollow(share);
  stewards_.at(id)->give_back_frees();
  core_.remove_steward(id);
  stewards_.erase(id);
  publisher_.forget(id);
}

std::optional<bool> Jobs::on_peer_message(PeerId link, const wire::Message& message) {
  Shares& shares = cluster_.shares;
  const PeerId from = peer_at(link);
  shares.set_unreachable(from, false);
  provisionals_.on_heard(from);
  if (message.kind == wire::Grant::kKind) return std::nullopt;
  if (answers_.holds_back(link, message)) return true;
  if (const auto offer = message.as<wire::Offer>()) shares.learn(offer->ref);
  if (const auto drop = message.as<wire::Drop>())
    witness_log_.remove(drop->route.owner, drop->items);
  if (const auto noted = message.as<wire::HoldingsNoted>())
    witness_log_.remove(noted->share, noted->items);
  if (is_contested(cluster_, from, message)) return true;
  if (const auto plan = message.as<wire::CopyPlan>(); plan && plan->route.kind == RefKind::kOfJob) {
    forwarder_.on_plan(from, *plan);
    return true;
  }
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
  if (const auto free = message.as<wire::Free>(); free && route.kind == RefKind::kOfJob) {
    if (free->items.size() > wire::kMostItems) return false;
    on_freed(*share, NumberSet::of(free->items).runs());
    if (Steward* steward = steward_for(*share)) {
      steward->expect_free(peer_at(link), free->tag);
      return std::nullopt;
    }
    cluster_.peers.send(link, wire::Freed{{}, free->tag}, {});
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
      [&](const wire::Ended& ended) { on_ended(from, ended); },
      [&](const wire::In<wire::TellFrees>& frees) { return on_frees(frees); },
      [&](const wire::Recorded& recorded) { on_recorded(from, recorded); },
      [&](const wire::RollCall& call) { return on_roll_call(from, call); },
      [&](const wire::In<wire::AskKnown>& ask) { surveys_.answer(from, ask); },
      [&](const wire::In<wire::Known>& known) { surveys_.on_known(from, known); },
      [&](const wire::In<wire::Holdings>& report) { on_holdings(from, report); },
      [&](const wire::In<wire::HoldingsNoted>& noted) { reports_.on_noted(from, noted); },
      [&](const wire::AskRefs& ask) {
        turns_.hurry(ask.share.owner);
        Steward* steward = steward_for(cluster_.shares.learn(ask.share));
        if (steward != nullptr) steward->on_ask_refs(from, ask);
      },
      [&](const wire::In<wire::RefPage>& page) { on_answer(from, page); },
      [&](const wire::In<wire::Seek>& seek) { seeks_.answer(from, seek); },
      [&](const wire::WriteTerm& term) { witness_log_.on_term(term); },
      [&](const wire::In<wire::Forwarded>& forwarded) {
        if (Steward* steward = find_steward(forwarded.share))
          steward->on_forwarded(from, forwarded);
      },
      [&](const wire::In<wire::Commit>& commit) {
        const Share* share = cluster_.shares.find(commit.share);
        if (share != nullptr && share->has_ended) tell_of(*share, from);
        provisionals_.on_commit(from, commit);
      },
      [&](const wire::In<wire::AskWitnessed>& ask) { witness_log_.on_ask(from, ask); },
      [&](const wire::In<wire::Witnessed>& witnessed) { closer_.on_witnessed(from, witnessed); },
      [&](const wire::In<wire::Inherit>& inherit) { on_inherit(inherit.items); },
      [&](const wire::In<wire::Bequest>& part) { will_.on_bequest(from, part); },
      [&](const wire::BequestTaken& taken) { will_.on_taken(from, taken); },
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
  seeks_.on_recorded(from, recorded.tag);
  on_answer(from, recorded);
}

void Jobs::tell_of(const Share& share, PeerId node) {
  if (share.is_described()) cluster_.shares.send_description(node, share);
}

// An heir with the founder's address is its next life.
bool Jobs::on_roll_call(PeerId from, const wire::RollCall& call) {
  if (answer_for_unknown_share(cluster_, from, call)) return true;
  Share& share = cluster_.shares.learn(call.share);
  if (share.has_ended) tell_of(share, from);
  if (call.is_founder == 0 && cluster_.peers.address(from) == share.owner_node)
    provisionals_.on_founder_lost(share);
  take_changes();
  reports_.on_roll_call(from, call);
  return call.term != wire::kNoTerm;
}

void Jobs::on_holdings(PeerId from, const wire::In<wire::Holdings>& report) {
  Share& share = cluster_.shares.learn(report.share);
  if (share.has_ended || report.lacks_job != 0) tell_of(share, from);
  if (!report.items.empty() && share.has_frees) share.is_unknown = false;
  if (Steward* steward = steward_for(share)) return steward->on_holdings(from, report);
  cluster_.peers.send(from, wire::HoldingsNoted{share.id, report.tag, 0}, {});
}

// A node that is not running has no copy to drop, and knows of no job.
void Jobs::on_reset(PeerId node, Cause cause) {
  cluster_.on_reset(node);
  answers_.on_reset(node);
  cluster_.shares.on_reset();
  forwarder_.on_reset(node);
  // Those offers will be repeated, and a home forwards nothing without what went ahead of them.
  for (const OwnerId id : cluster_.tools.transfer.pushes().scattering_to(node)) {
    if (!is_forwarded(id)) continue;
    cluster_.shares.describe_to(node, id);
    cluster_.peers.send_with_next(node, publisher_.term_of(id));
  }
  if (cluster_.shares.all().empty() && calls_.empty()) return;
  if (cause != Cause::kReset) cluster_.shares.set_unreachable(node, true);
  reports_.on_reset(node, cause);
  if (cause != Cause::kRefused) return;
  for (auto next = calls_.begin(); next != calls_.end();) (next++)->second->on_refused(node);
}

void Jobs::on_timed_out(PeerId node) {
  publisher_.for_each_putting(
      [&](OwnerId id) { core_.workers().at(id)->owner()->on_timed_out(node); });
}

void Jobs::follow_view() {
  if (std::exchange(view_version_, cluster_.shares.version()) == cluster_.shares.version()) return;
  for (Steward& steward : agenda_.restless) {
    const OwnerId id = steward.wake().share().id;
    if (cluster_.shares.steward_of(id) != kSelf) resigning_.push_back(id);
  }
  Roster& roster = cluster_.tools.transfer.roster();
  for (const PeerId node : roster.take_changed()) on_member_changed(node);
  followed_at_ = roster.refreshed_at();
  // Copies spread to a new rack, and no view says which stranger has changed. Both are rare.
  const std::pair rare{roster.ring().open_racks(), view_version_ - roster.version()};
  if (std::exchange(racks_and_strangers_, rare) != rare) {
    for (const auto& [id, steward] : stewards_) steward->wake();
  }
  turns_.on_new_view();
  cluster_.uncounted.forget_if([&](OwnerId id) { return cluster_.shares.steward_of(id) != kSelf; });
  publisher_.on_new_view();
  closer_.on_new_view();
  reports_.on_new_view();
}

// Nobody watches the holder of a sole copy, and one that restarts quickly is never down.
void Jobs::on_member_changed(PeerId node) {
  const Address& address = cluster_.peers.address(node);
  const membership::Member* member = cluster_.roster.view().find(address);
  const bool has_restarted = member != nullptr && member->restarted_at >= followed_at_;
  if (has_restarted || member == nullptr || member->is_absent())
    cluster_.uncounted.on_member_gone();
  const Set<OwnerId>* owners = find_in(cluster_.tools.owners_by_holder, node);
  if (owners == nullptr) return;
  for (const OwnerId id : *owners) {
    Steward* steward = find_steward(id);
    if (steward != nullptr) steward->wake();
    if (steward != nullptr && has_restarted)
      wire::append(steward->inbox(), wire::Overdue{{id, address}});
  }
}

void Jobs::take_changes() {
  for (const OwnerId id : cluster_.shares.take_changed()) {
    Share* share = cluster_.shares.find(id);
    if (share == nullptr) continue;
    if (share->has_ended) {
      share->changes.clear();
      frees_.sweep(id);
    } else if (!share->changes.empty() || share->check_round) {
      provisionals_.on_changed(*share);
      reports_.on_changed(*share);
    }
  }
}

void Jobs::on_time() {
  const Time now = cluster_.context.now;
  follow_view();
  answers_.begin_round();
  notice_pause();
  agenda_.wake_the_due(now);
  if (ticks_.take_tick(now)) tick();
  if (beats_.take_tick(now)) {
    for (auto next = calls_.begin(); next != calls_.end();) (next++)->second->on_beat();
  }
  if (rounds_.take_tick(now)) on_round();
  review_some_shares();
  if (provisionals_.has_work()) provisionals_.drop_some();
  closer_.on_time();
  surveys_.on_time();
  has_swept_ = false;
}

// The Core ticks while it guards any holder, so a longer gap was a pause of this node.
void Jobs::notice_pause() {
  const Context& context = cluster_.context;
  if (guarded_at_ >= context.now - context.length_of((kTicksPerTimeout / 2) + 1)) return;
  for (const auto& [id, steward] : stewards_) steward->directory().on_frozen(context.now);
}

void Jobs::tick() {
  reports_.tick();
  provisionals_.tick();
  seeks_.tick();
  uses_.tick();
  missed_frees_.tick();
  agenda_.tick([this](Steward& steward) {
    Share& share = steward.share();
    const auto window = steward.tick();
    if (!window) return;
    const bool must_pass_again = window->first > 0 && steward.must_pass_again();
    const auto seen = window->first > 0 ? steward.seen() : Uncounted::Seen{};
    resign(share.id);
    Steward& next = appoint(share, false, *window);
    next.must_pass_again() = must_pass_again;
    next.follow(seen);
  });
  turns_.tick();
  surveys_.tick();
  for (auto next = calls_.begin(); next != calls_.end();) (next++)->second->tick();
}

void Jobs::flush() {
  cluster_.shares.usages().prune([this](JobId job) { return ledger_.living(job) != nullptr; });
  apply_ends();
  for (const OwnerId id : std::exchange(resigning_, {})) resign(id);
  while (const auto made_up = cluster_.shares.take_made_up()) {
    const auto steward = stewards_.find(*made_up);
    const bool has_records = steward != stewards_.end() && steward->second->objects() > 0;
    if (!has_records && !cluster_.store.holds_any_of(*made_up)) forget(*made_up);
  }
  while (const auto ended = cluster_.shares.take_ended(cluster_.store)) forget(*ended);
  take_changes();
  cluster_.tools.lines.flush();
  forwarder_.flush();
  if (frees_.has_sweeps() && !std::exchange(has_swept_, true)) frees_.sweep_some();
  check_after_absence();
  reports_.flush();
  seeks_.flush();
  missed_frees_.flush();
  agenda_.take_ready(std::mem_fn(&Steward::flush));
  cluster_.permits.flush();
  publisher_.flush();
  witness_log_.follow_drain();
  ledger_.flush();
  frees_.flush();
  const bool needs_ticks = agenda_.needs_ticks() || uses_.needs_ticks() ||
                           missed_frees_.needs_ticks() || !calls_.empty() || seeks_.needs_ticks() ||
                           reports_.needs_ticks() || provisionals_.needs_ticks() ||
                           turns_.needs_ticks() || surveys_.needs_ticks();
  const Time now = cluster_.context.now;
  guarded_at_ = cluster_.tools.guards.idle() ? kNever : now;
  ticks_.run_if(needs_ticks, now);
  beats_.run_if(!calls_.empty(), now);
  rounds_.run_if(ledger_.has_living() || !witness_log_.empty() || !cluster_.shares.all().empty(),
                 now);
  cluster_.shares.set_records_handed_on(has_recorded_all() || will_.is_taken() ||
                                        cluster_.catalog.is_given_up());
}

bool Jobs::has_recorded_all() const {
  return !ledger_.has_unrecorded() && !frees_.has_unrecorded() && publisher_.is_handed_on() &&
         (witness_log_.is_handed_on() || !cluster_.roster.membership().has_joined()) &&
         !will_.is_executing();
}

bool Jobs::is_flushed() const {
  return !cluster_.shares.has_changed() && resigning_.empty() && !agenda_.has_ready() &&
         ledger_.is_flushed() && frees_.is_flushed() && forwarder_.is_flushed() &&
         cluster_.tools.lines.is_flushed();
}

Time Jobs::deadline() const {
  const bool has_steps = frees_.has_sweeps() || missed_frees_.has_work() ||
                         provisionals_.has_work() || seeks_.has_work() || !unreviewed_.empty();
  if (has_steps || view_version_ != cluster_.shares.version()) return cluster_.context.now;
  return std::min({ticks_.deadline(), rounds_.deadline(), beats_.deadline(), reports_.deadline(),
                   agenda_.deadline(), publisher_.deadline(), closer_.deadline(),
                   forwarder_.deadline(), answers_.deadline(), surveys_.deadline(),
                   cluster_.tools.lines.deadline(),
                   ending_.empty() ? kNever : ending_.front().first});
}

// An offer may wait for room for a --full-timeout, and its share must be known when it gets it.
bool Jobs::is_forgotten_after_round(Share& share) {
  const bool has_copies = cluster_.store.holds_any_of(share.id);
  const auto steward = stewards_.find(share.id);
  if (steward != stewards_.end() && steward->second->is_spent_after_round())
    resigning_.push_back(share.id);
  if (has_copies && round_count_ % 2 == 0) reports_.check_in(share.id);
  const bool is_used = has_copies || steward != stewards_.end();
  share.idle_rounds = is_used ? 0 : share.idle_rounds + 1;
  const Settings& settings = cluster_.context.settings;
  return share.idle_rounds > kRoundsInOrphanTime &&
         share.idle_rounds > 2 * (settings.full_timeout / round_length(settings));
}

void Jobs::on_round() {
  ++round_count_;
  witness_log_.on_round();
  uses_.note_open_uses();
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
  cluster_.uncounted.forget(id);
  if (const Share* share = cluster_.shares.find(id)) ledger_.remove(*share);
  reports_.forget(id);
  cluster_.store.forget_job_of(id);
  cluster_.shares.forget(id);
}

}  // namespace plasmid::jobs
