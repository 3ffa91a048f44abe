#include "transfer/leases.h"

#include <algorithm>

namespace plasmid {

using std::chrono::milliseconds;

Leases::Lease& Leases::lease_of(OwnerId owner, const Address& node) {
  if (Lease* known = find_stable(leases_, owner)) return *known;
  const PeerId peer = peers_.id_of(node);
  Lease& lease = find_or_make(leases_, owner, context_, owner, peer, peers_.link_to(peer));
  check_by(lease, context_.now + context_.settings.orphan_time / 4);
  return lease;
}

void Leases::watch(OwnerWatch& watch, OwnerId owner, const Address& node,
                   std::optional<Ticks> since) {
  Lease& lease = lease_of(owner, node);
  add_watch(lease, lease.watches, watch, since.value_or(context_.ticks));
}

void Leases::await_renewal(OwnerWatch& watch, OwnerId owner, const Address& node, Ticks since) {
  Lease& lease = lease_of(owner, node);
  add_watch(lease, lease.renewals, watch, since);
  if (!lease.round) check_by(lease, context_.now);  // Not at once: others may join the round.
}

void Leases::add_watch(Lease& lease, List<OwnerWatch>& list, OwnerWatch& watch, Ticks since) {
  watch.since_ = since;
  list.push_back(watch);
  enlist(watched_, lease);
}

void Leases::publish(const Pin& copy, const Address& owner_node) {
  if (copy->is_visible()) return;
  copy->stage = Copy::Stage::kVisible;
  copy->recorded = copy->primary;
  Lease& lease = lease_of(copy->id.owner, owner_node);
  if (!copy->recorded) add_change(lease, {copy->id.number, wire::Change::kHeld});
}

void Leases::condemn(Copy& copy) {
  if (copy.is_dropped()) return;
  note_gone(copy.id, wire::Change::kDamaged);
  store_.drop(copy, ErrorCode::kObjectCorrupt);
}

bool Leases::is_reporting_damage(const ObjectId& id) const {
  const Lease* lease = find_stable(leases_, id.owner);
  if (lease == nullptr || !lease->damaged.contains(id.number)) return false;
  const Copy* copy = store_.find(id);
  return copy == nullptr || !copy->is_whole();
}

void Leases::report_unreadable(Copy& copy) {
  if (copy.is_dropped() || copy.is_in_memory()) return;
  Copy& host = copy.host();
  if (std::exchange(host.unreadable, true) && host.adopters == 0) return;
  note_gone(copy.id, wire::Change::kUnreadable);
}

void Leases::note_gone(const ObjectId& id, wire::Change how) {
  if (Lease* lease = find_stable(leases_, id.owner)) add_change(*lease, {id.number, how});
}

void Leases::add_change(Lease& lease, wire::Reported change) {
  lease.changes.push_back(change);
  if (change.change == wire::Change::kDamaged) lease.damaged.insert(change.number);
  if (unreported_.empty()) unreported_since_ = context_.now;
  enlist(unreported_, lease);
  if (std::exchange(last_changed_, lease.owner) == lease.owner) return;
  const bool recent = last_switch_ > context_.now - context_.length_of(kReportWithin);
  owner_switches_ = recent ? owner_switches_ + 1 : 0;
  last_switch_ = context_.now;
}

Time Leases::vouched(const Copy& copy) const {
  const Lease* lease = copy.recorded ? find_stable(leases_, copy.id.owner) : nullptr;
  return lease == nullptr ? copy.vouched : std::max(copy.vouched, lease->renewed);
}

bool Leases::is_fresh(const Copy& copy) const {
  return vouched(copy) > context_.now - context_.length_of(kGiveUpAfter);
}

void Leases::note_alive(OwnerId owner, Time then) {
  Lease* lease = find_stable(leases_, owner);
  if (lease == nullptr) return;
  // Whatever else waits may need the owner itself, which others can reach and this node cannot.
  const auto& watches = lease->watches;
  if (watches.empty() || &watches.front() != &watches.back() || !lease->renewals.empty()) return;
  const bool was_asked = lease->unanswered_since != kNever;
  was_asked ? lease->silence.on_hearsay(then) : lease->silence.on_proof(then);
}

std::uint32_t Leases::age_for_peer(const Copy& copy) {
  const Time since = vouched(copy);
  const bool seeds = copy.primary && !copy.layout().is_small();
  if (copy.is_visible() && since <= context_.now - context_.length_of(seeds ? 1 : kGiveUpAfter)) {
    Lease* lease = find_stable(leases_, copy.id.owner);
    if (lease != nullptr && lease->unanswered_since == kNever) start_round(*lease);
  }
  if (!is_fresh(copy)) return wire::Piece::kAncient;
  return static_cast<std::uint32_t>(std::chrono::ceil<milliseconds>(context_.now - since).count());
}

// Each change is reported as the copy stands now, so their order does not matter.
void Leases::start_round(Lease& lease) {
  if (lease.round) return;
  const std::size_t count = std::min(lease.changes.size(), wire::kMostItems);
  const auto changes = std::span(lease.changes).last(count);
  for (auto& [number, change] : changes) {
    const Copy* copy = store_.find({lease.owner, number});
    const bool damaged = change == wire::Change::kDamaged || change == wire::Change::kReplaced;
    if (copy != nullptr && (copy->is_unreadable() || store_.is_fetched_anew(*copy))) {
      change = wire::Change::kUnreadable;
    } else if (copy != nullptr && copy->is_visible()) {
      change = damaged ? wire::Change::kReplaced : wire::Change::kHeld;
    } else {
      change = damaged ? wire::Change::kDamaged : wire::Change::kGone;
    }
  }
  lease.round = Round{send_report(lease, changes), context_.now, {changes.begin(), changes.end()}};
  lease.changes.resize(lease.changes.size() - count);
  if (lease.changes.empty()) lease.changes.shrink_to_fit();
  lease.unanswered_since = std::min(lease.unanswered_since, context_.now);
}

void Leases::ask(Lease& lease) {
  lease.round ? static_cast<void>(send_report(lease, {})) : start_round(lease);
}

// If the owner is overdue, a ping follows, to tell its silence from the link's.
std::uint64_t Leases::send_report(Lease& lease, std::span<const wire::Reported> changes) {
  peers_.send(lease.node, wire::Report{{lease.owner}, next_round_, context_.settings.incarnation},
              changes);
  lease.silence.on_asked(next_round_, peers_.next_ping(lease.node));
  if (lease.wait) peers_.ping(lease.node);
  return next_round_++;
}

void Leases::on_confirm(const wire::Confirm& confirm) {
  Lease* lease = find_stable(leases_, confirm.route.owner);
  if (lease == nullptr) return;
  lease->silence.on_answered(confirm.round);
  if (lease->silence.proof_age() < kPingAfter) lease->wait.reset();
  if (!lease->round || lease->round->number != confirm.round) return;
  finish_round(*lease, confirm.renews != 0);

  List<OwnerWatch> renewals;
  renewals.swap(lease->renewals);
  while (!renewals.empty()) take_front(renewals).on_renewed();
  if (!lease->changes.empty() && !lease->ListHook<Unreported>::is_linked()) start_round(*lease);
}

void Leases::finish_round(Lease& lease, bool renews) {
  for (const auto& [number, change] : lease.round->changes) {
    if (change != wire::Change::kHeld && change != wire::Change::kGone) lease.damaged.erase(number);
    const bool held = change == wire::Change::kHeld || change == wire::Change::kUnreadable;
    Copy* copy = held ? store_.find({lease.owner, number}) : nullptr;
    if (copy != nullptr && copy->is_visible()) copy->recorded = true;
  }
  if (renews) lease.renewed = lease.round->sent;
  lease.round.reset();
  lease.unanswered_since = kNever;
}

void Leases::on_owner_gone(PeerId peer, OwnerId owner) {
  Lease* lease = find_stable(leases_, owner);
  if (lease == nullptr || lease->node != peer) return;
  lease->has_ended = true;
  end(*lease, {ErrorCode::kOwnerDied, Cause::kEnded, peers_.address(peer)});
}

// The reset may have swallowed a round, or the news of an owner's end, or be a restart.
void Leases::on_reset(PeerId peer, Cause cause) {
  for (auto& [owner, lease] : leases_) {
    if (lease->node != peer) continue;
    lease->silence.on_ponged(peers_.last_ponged(peer));
    lease->silence.on_reset(cause == Cause::kRefused || cause == Cause::kUnreachable);
    const bool is_wanted = lease->is_needed() || !peers_.is_suspect(peer);
    const bool urgent = lease->wait || (lease->round && is_wanted);
    if (lease->round) {
      const auto& unconfirmed = lease->round->changes;
      lease->changes.insert(lease->changes.end(), unconfirmed.begin(), unconfirmed.end());
      lease->round.reset();
    }
    check_by(*lease, context_.now + (urgent ? Duration{} : context_.settings.timeout));
  }
}

void Leases::tick() {
  for_each_member(watched_, [this](Lease& lease) { tick(lease); });
}

void Leases::tick(Lease& lease) {
  if (!lease.is_needed()) {
    lease.silence.restart();
    lease.wait.reset();
    return lease.ListHook<Watched>::unlink();
  }
  if (peers_.is_dial_put_off(lease.node)) return;
  lease.silence.tick();
  if (lease.silence.proof_age() < kPingAfter) return lease.wait.reset();
  if (!lease.wait) lease.wait.emplace(peers_, lease.node);
  lease.silence.on_ponged(peers_.last_ponged(lease.node));
  if (lease.silence.is_time_to_ask(peers_.backoff(lease.node))) ask(lease);
  if (is_given_up(lease.owner)) give_up_on(lease);
}

Ticks Leases::silence_of(OwnerId owner) const {
  const Lease* lease = find_stable(leases_, owner);
  return lease == nullptr ? 0 : lease->silence.length();
}

void Leases::give_up_on(Lease& lease) {
  const Failure failure = blame(lease.owner);
  for (List<OwnerWatch>* list : {&lease.watches, &lease.renewals}) {
    List<OwnerWatch> due;
    for_each_member(*list, [&](OwnerWatch& watch) {
      if (!context_.has_waited_out(watch.since_)) return;
      watch.unlink();
      due.push_back(watch);
    });
    while (!due.empty()) {
      OwnerWatch& watch = take_front(due);
      if (watch.on_owner_silent(failure)) list->push_back(watch);
    }
  }
}

void Leases::check_by(Lease& lease, Time time) {
  if (time >= lease.check_at) return;
  checks_.erase({lease.check_at, lease.owner});
  checks_.emplace(lease.check_at = time, lease.owner);
}

void Leases::check(Lease& lease) {
  if (lease.has_ended) return on_owner_gone(lease.node, lease.owner);
  const Duration orphan_time = context_.settings.orphan_time;
  const bool unused = !lease.is_needed() && !store_.holds_any_of(lease.owner) &&
                      lease.changes.empty() && !lease.round;
  // The question may still be behind payload, and the lag will have gone just before its answer.
  if (lease.unanswered_since != kNever && !peers_.is_given_up(lease.node)) {
    lease.unanswered_since =
        std::min(lease.unanswered_since + context_.length_of(peers_.lag(lease.node)), context_.now);
  }
  const Time long_ago = context_.now - orphan_time;
  const bool is_in_doubt = lease.is_needed() && !is_given_up(lease.owner);
  if (unused || (lease.unanswered_since <= long_ago && !is_in_doubt)) {
    return end(lease, blame(lease.owner));
  }
  // An open round may be on a connection that the other end has dropped. Only sending finds out.
  ask(lease);
  Time orphaned = lease.unanswered_since + orphan_time;
  if (orphaned <= context_.now) orphaned = context_.now + context_.length_of(kAskAfter);
  check_by(lease, std::min(context_.now + orphan_time / 4, orphaned));
}

void Leases::end(Lease& lease, const Failure& failure) {
  const OwnerId owner = lease.owner;
  for (List<OwnerWatch>* list : {&lease.watches, &lease.renewals}) {
    while (!list->empty()) take_front(*list).on_owner_lost(failure);
  }
  // An orphan's go at once: its owner could come back and save more between two steps.
  const std::size_t step = lease.has_ended ? context_.settings.drops_in_step : SIZE_MAX;
  if (store_.drop_up_to(step, owner, ErrorCode::kOwnerDied)) {
    return check_by(lease, context_.now + milliseconds(1));
  }
  checks_.erase({lease.check_at, owner});
  leases_.erase(owner);
}

// A reader of one owner's objects is reported almost at once. A gather from many owners holds its
// reports back: each may need a connection of its own, and would compete with the gather.
Time Leases::report_time() const {
  if (unreported_.empty()) return kNever;
  constexpr std::uint64_t kManyOwners = 3;
  if (owner_switches_ < kManyOwners) return unreported_since_ + milliseconds(2);
  return unreported_since_ + context_.length_of(kReportWithin);
}

void Leases::flush() {
  for (const ObjectId& id : store_.take_evicted()) note_gone(id, wire::Change::kGone);
  while (!checks_.empty() && checks_.begin()->first <= context_.now) {
    Lease& lease = *leases_.at(checks_.extract(checks_.begin()).value().second);
    // A check is this late when this node was frozen, which is no silence of the owner's.
    const Duration late = context_.now - std::exchange(lease.check_at, kNever);
    if (late > context_.length_of(kBriefly) && lease.unanswered_since != kNever) {
      lease.unanswered_since = std::min(lease.unanswered_since + late, context_.now);
    }
    check(lease);
  }
  if (report_time() > context_.now) return;
  while (!unreported_.empty()) {
    Lease& lease = take_front(unreported_);
    if (!lease.changes.empty()) start_round(lease);
  }
}

Time Leases::deadline() const {
  return std::min(report_time(), checks_.empty() ? kNever : checks_.begin()->first);
}

}  // namespace plasmid
