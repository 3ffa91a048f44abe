#include "ownership/holder/leases.h"

#include <algorithm>

#include "ownership/holder/shares.h"
#include "store/warming.h"

namespace plasmid {

using std::chrono::milliseconds;

namespace {

// Nearly all such owners have died with their machines, and are never heard of again.
constexpr std::size_t kMostOrphaned = 65'536;

void warm(const Store& store, OwnerId owner, std::span<const wire::Reported> changes,
          std::size_t index) {
  warm_copies(store, index, changes.size(),
              [&](std::size_t at) { return ObjectId{owner, changes[at].number}; });
}

// A copy that is fetched anew is hidden, but the unreadable one comes back in its state if the
// fetch fails, and is then not reported again.
bool is_published(const Store& store, const Copy& copy) {
  return copy.is_visible() || store.is_fetched_anew(copy);
}

}  // namespace

Leases::Lease& Leases::lease_of(OwnerId owner, const Address& node) {
  if (Lease* known = find_stable(leases_, owner)) return *known;
  const PeerId peer = peers_.id_of(node);
  Lease& lease = find_or_make(leases_, owner, owner, peer);
  find_or_make(by_node_, peer).push_back(lease);
  lease.has_dropped_all = orphaned_.erase(owner) > 0;
  const bool is_due = lease.has_dropped_all || roster_.has_ended(peer, owner);
  check_by(lease, is_due ? context_.now : context_.now + context_.settings.orphan_time / 4);
  return lease;
}

void Leases::on_sought(OwnerId owner) {
  const PeerId* node = orphaned_.empty() ? nullptr : find_in(orphaned_, owner);
  if (node != nullptr) lease_of(owner, peers_.address(*node));
}

void Leases::on_pinged(PeerId node) {
  if (with_orphans_.erase(node) == 0) return;
  std::vector<OwnerId> owners;
  for (const auto& [owner, at] : orphaned_) {
    if (at == node) owners.push_back(owner);
  }
  std::ranges::sort(owners);
  for (const OwnerId owner : owners) start_round(lease_of(owner, peers_.address(node)));
}

// An owner that is only stopped finds this report when it resumes. If the report is lost, the next
// lease repeats it.
void Leases::remember_orphaned(const Lease& lease) {
  peers_.send(lease.node,
              wire::Report{{lease.owner}, next_round_++, context_.settings.incarnation, 1}, {});
  orphaned_.emplace(lease.owner, lease.node);
  with_orphans_.insert(lease.node);
  orphaned_in_order_.push_back(lease.owner);
  if (orphaned_in_order_.size() <= kMostOrphaned) return;
  orphaned_.erase(orphaned_in_order_.front());
  orphaned_in_order_.pop_front();
}

std::optional<PeerId> Leases::node_of(OwnerId owner) const {
  const Lease* lease = find_stable(leases_, owner);
  return lease == nullptr ? std::nullopt : std::optional(lease->node);
}

bool Leases::is_orphan(OwnerId owner) const {
  const Lease* lease = find_stable(leases_, owner);
  return lease != nullptr && lease->is_orphan;
}

const Leases::Homes& Leases::homes_of(OwnerId owner) const {
  static const Homes none;
  const Lease* lease = find_stable(leases_, owner);
  return lease == nullptr ? none : lease->homes;
}

bool Leases::are_homes_with(OwnerId owner) const {
  const Lease* lease = find_stable(leases_, owner);
  return lease == nullptr || lease->homes.size() == lease->homes.count(lease->node);
}

bool Leases::report_to(OwnerId owner) {
  Lease* lease = find_stable(leases_, owner);
  if (lease != nullptr && !lease->changes.empty()) start_round(*lease);
  return lease != nullptr && lease->changes.empty();
}

void Leases::await_renewal(Waiter& waiter, OwnerId owner) {
  Lease& lease = *leases_.at(owner);
  lease.waiters.push_back(waiter);
  if (!lease.round) check_by(lease, context_.now);  // Not at once: others may join the round.
}

void Leases::publish(const Pin& copy, const Address& owner_node, const Address& home) {
  if (new_copies_ && !copy->is_visible()) new_copies_->push_back(copy->id);
  if (shares().note_change(copy->id, copy->primary && !copy->is_visible())) {
    shares().commit(copy->id);
    return copy->mark_visible();
  }
  if (copy->is_visible()) return;
  copy->set_recorded(copy->primary && !copy->is_visible());
  copy->mark_visible();
  Lease& lease = lease_of(copy->id.owner, owner_node);
  copy->is_homed_with_owner = home == owner_node;
  lease.homes.insert(home == owner_node ? lease.node : peers_.id_of(home));
  if (!copy->is_recorded()) add_change(lease, {copy->id.number, wire::Change::kHeld});
}

void Leases::report_handed_over(const ObjectId& id) {
  Lease* lease = find_stable(leases_, id.owner);
  if (lease != nullptr) add_change(*lease, {id.number, wire::Change::kKept});
}

void Leases::drop_as_corrupt(Copy& copy) {
  if (copy.is_dropped()) return;
  if (context_.draining && (copy.primary || copy.retained)) damaged_in_drain_.push_back(copy.id);
  note_gone(copy.id, wire::Change::kDamaged);
  store_.drop(copy, ErrorCode::kObjectCorrupt, Proof::kDamaged);
}

bool Leases::is_reporting_damage(const ObjectId& id) const {
  const Lease* lease = find_stable(leases_, id.owner);
  const Share* share = shares().find(id.owner);
  const bool is_damaged = share != nullptr ? share->damaged.contains(id.number)
                                           : lease != nullptr && lease->damaged.contains(id.number);
  if (!is_damaged) return false;
  const Copy* copy = store_.find(id);
  return copy == nullptr || !copy->is_whole();
}

void Leases::report_unreadable(Copy& copy) {
  if (copy.is_dropped() || copy.is_in_memory()) return;
  if (copy.is_unreadable() && copy.host().adopters == 0) return;
  copy.set_unreadable(true);
  if (copy.staged && !copy.is_visible()) return;  // The owner has no record of it.
  note_gone(copy.id, wire::Change::kUnreadable);
}

void Leases::note_gone(const ObjectId& id, wire::Change how) {
  if (how == wire::Change::kDamaged ? shares().note_damage(id) : shares().note_change(id)) return;
  if (Lease* lease = find_stable(leases_, id.owner)) add_change(*lease, {id.number, how});
}

void Leases::add_change(Lease& lease, wire::Reported change) {
  lease.changes.push_back(change);
  // While an owner is away, the same copies can come and go without end.
  if (lease.changes.size() > (2 * lease.distinct_changes) + (4 * wire::kMostItems)) {
    std::ranges::sort(lease.changes);
    lease.changes.erase(std::ranges::unique(lease.changes).begin(), lease.changes.end());
    lease.distinct_changes = lease.changes.size();
  }
  if (change.change == wire::Change::kDamaged) lease.damaged.insert(change.number);
  if (unreported_.empty()) unreported_since_ = context_.now;
  enlist(unreported_, lease);
  if (std::exchange(last_changed_, lease.owner) == lease.owner) return;
  const bool recent = last_switch_ > context_.now - context_.length_of(kReportWithin);
  owner_switches_ = recent ? owner_switches_ + 1 : 0;
  last_switch_ = context_.now;
}

Time Leases::vouched(const Copy& copy) const {
  const Lease* lease = copy.is_recorded() ? find_stable(leases_, copy.id.owner) : nullptr;
  if (lease == nullptr || (lease->forgotten_from && copy.id.number >= *lease->forgotten_from)) {
    return copy.live_at();
  }
  return std::max(copy.live_at(), lease->renewed);
}

// A lease goes by the clock and not by ticks, since it must run out while this node is frozen.
bool Leases::was_fresh(const Copy& copy, Time at) const {
  if (shares().is_share(copy.id.owner)) return shares().may_show(copy.id, copy);
  return vouched(copy) > at - context_.length_of(kGiveUpAfter);
}

std::uint32_t Leases::age_for_peer(const Copy& copy, bool is_for_swarm) {
  if (shares().is_share(copy.id.owner))
    return shares().is_current(copy) ? 0 : wire::Piece::kAncient;
  const Time since = vouched(copy);
  // A seeder renews after one tick. The swarm passes its lease's age on, and if that were old,
  // every member would have to ask the owner.
  const Ticks old_at = copy.primary && is_for_swarm ? 1 : kGiveUpAfter;
  if (copy.is_visible() && since <= context_.now - context_.length_of(old_at)) {
    if (Lease* lease = find_stable(leases_, copy.id.owner)) start_round(*lease);
  }
  if (!was_fresh(copy, context_.now)) return wire::Piece::kAncient;
  return static_cast<std::uint32_t>(std::chrono::ceil<milliseconds>(context_.now - since).count());
}

// Each change is reported as the copy stands now, so their order does not matter.
void Leases::start_round(Lease& lease) {
  if (lease.round) return;
  const std::size_t count = std::min(lease.changes.size(), wire::kMostItems);
  const auto changes = std::span(lease.changes).last(count);
  for (std::size_t index = 0; auto& [number, change] : changes) {
    warm(store_, lease.owner, changes, index++);
    const Copy* copy = store_.find({lease.owner, number});
    const bool damaged = change == wire::Change::kDamaged || change == wire::Change::kReplaced;
    if (copy != nullptr && (copy->is_unreadable() || store_.is_fetched_anew(*copy))) {
      change = wire::Change::kUnreadable;
    } else if (copy != nullptr && copy->is_visible()) {
      const auto held = copy->primary || copy->retained ? wire::Change::kKept : wire::Change::kHeld;
      change = damaged ? wire::Change::kReplaced : held;
    } else {
      change = damaged ? wire::Change::kDamaged : wire::Change::kGone;
    }
  }
  lease.round = Round{next_round_++, context_.now, {changes.begin(), changes.end()}};
  peers_.send(lease.node,
              wire::Report{{lease.owner},
                           lease.round->number,
                           context_.settings.incarnation,
                           lease.has_dropped_all ? 1U : 0U},
              changes);
  lease.changes.resize(lease.changes.size() - count);
  if (lease.changes.empty()) lease.changes.shrink_to_fit();
  if (lease.watch || lease.is_orphan) return;
  lease.watch.emplace(detector_, Party{lease.node, lease.owner});
  lease.silent_since = context_.orphan_clock;
}

void Leases::on_answer(OwnerId owner) {
  Lease* lease = find_stable(leases_, owner);
  if (lease == nullptr) return;
  lease->silent_since = context_.orphan_clock;
  lease->ends_at = kNever;
  if (std::exchange(lease->is_orphan, false)) check_by(*lease, context_.now);
}

void Leases::expire_orphans() {
  for (const auto& [owner, lease] : leases_) {
    if (lease->is_orphan) ask_for_last_time(*lease);
  }
}

void Leases::ask_for_last_time(Lease& lease) {
  constexpr Duration kLongestWait = std::chrono::seconds(2);
  if (lease.ends_at == kNever) {
    lease.ends_at = context_.now + std::min({context_.length_of(kAskAfter),
                                             context_.settings.full_timeout / 4, kLongestWait});
    abandon_round(lease);
    start_round(lease);
  }
  check_by(lease, lease.ends_at);
}

void Leases::on_confirm(const wire::Confirm& confirm) {
  on_answer(confirm.route.owner);
  Lease* lease = find_stable(leases_, confirm.route.owner);
  if (lease == nullptr || !lease->round || lease->round->number != confirm.round) return;
  const Time asked = lease->round->sent;
  detector_.on_proof({lease->node, lease->owner}, asked);
  finish_round(*lease, confirm.renews != 0);
  report_forgotten(*lease);
  wake_waiters(*lease);
  if (!lease->changes.empty() && !lease->ListHook<Unreported>::is_linked()) start_round(*lease);
}

void Leases::wake_waiters(Lease& lease) {
  List<Waiter> waiters;
  waiters.swap(lease.waiters);
  while (!waiters.empty()) take_front(waiters).on_renewed();
}

void Leases::finish_round(Lease& lease, bool renews) {
  for (std::size_t index = 0; const auto& [number, change] : lease.round->changes) {
    warm(store_, lease.owner, lease.round->changes, index++);
    if (!wire::is_sound(change) && change != wire::Change::kGone) lease.damaged.erase(number);
    const bool held = wire::is_sound(change) || change == wire::Change::kUnreadable;
    Copy* copy = held ? store_.find({lease.owner, number}) : nullptr;
    if (copy != nullptr && is_published(store_, *copy)) copy->set_recorded(true);
  }
  lease.has_dropped_all = false;
  if (renews) lease.renewed = lease.round->sent;
  lease.round.reset();
  lease.watch.reset();
}

void Leases::on_owner_gone(PeerId peer, OwnerId owner) {
  Lease* lease = find_stable(leases_, owner);
  if (lease == nullptr || lease->node != peer) return;
  lease->has_ended = true;
  end(*lease);
}

void Leases::on_view_changed(PeerId node) {
  if (roster_.membership().is_overloaded() && !unreported_.empty()) {
    is_urgent_ = true;
    next_ration_at_ = Time::min();
    report_now();
  }
  List<Lease, AtNode>* leases = find_stable(by_node_, node);
  if (leases == nullptr) return;
  for (Lease& lease : *leases) {
    if (roster_.has_ended(node, lease.owner)) {
      check_by(lease, lease.ends_at = context_.now);
      continue;
    }
    if (!lease.is_orphan) lease.ends_at = kNever;
    const bool has_given_up = lease.is_orphan || lease.is_mute;
    if (has_given_up && !lease.changes.empty() && !roster_.is_absent(peers_.address(node)))
      check_by(lease, context_.now);  // It may know of no other copy than those.
  }
}

// No renewal covers a copy until the owner has recorded that copy again.
void Leases::report_all(OwnerId owner) {
  Lease* lease = find_stable(leases_, owner);
  if (lease == nullptr) return;
  lease->forgotten_from = 0;
  report_forgotten(*lease);
}

// Lists only as many as the next round needs.
void Leases::report_forgotten(Lease& lease) {
  while (lease.forgotten_from && lease.changes.size() < wire::kMostItems) {
    lease.forgotten_from = store_.for_some_copies_of(
        lease.owner, *lease.forgotten_from, wire::kMostItems, [&](Copy& copy) {
          if (!is_published(store_, copy)) return;
          copy.set_recorded(false);
          add_change(lease, {copy.id.number, wire::Change::kHeld});
        });
  }
}

void Leases::abandon_round(Lease& lease) {
  if (const std::optional<Round> round = std::exchange(lease.round, std::nullopt)) {
    lease.changes.insert(lease.changes.end(), round->changes.begin(), round->changes.end());
  }
}

// With no round open, news of an owner's end or of a restart may still have been lost.
void Leases::ask_again(PeerId node) {
  List<Lease, AtNode>* leases = find_stable(by_node_, node);
  if (leases == nullptr) return;
  for (Lease& lease : *leases) {
    // Most orphans' machines are gone, and must not be dialed without end.
    if (lease.is_orphan && lease.waiters.empty() && lease.ends_at == kNever) {
      abandon_round(lease);
      continue;
    }
    if (lease.round) {
      abandon_round(lease);
      start_round(lease);
    }
    check_by(lease, context_.now + context_.settings.timeout);
  }
}

void Leases::check_by(Lease& lease, Time time) {
  if (time >= lease.check_at) return;
  checks_.erase({lease.check_at, lease.owner});
  checks_.emplace(lease.check_at = time, lease.owner);
}

// Ends a lease that is unused, or whose owner has ended. Otherwise renews it. A copy that comes
// from a node that is gone suggests that the node has rejoined, so its owner is asked first.
void Leases::check(Lease& lease) {
  const Duration orphan_time =
      std::max(context_.settings.orphan_time, context_.length_of(Detector::kPatience));
  const Ticks overdue = lease.watch ? detector_.overdue(*lease.watch) : 0;
  const bool is_absent = roster_.is_absent(peers_.address(lease.node));
  const Duration unproved = lease.is_mute && is_absent ? orphan_time : context_.length_of(overdue);
  const Duration silence = std::min(unproved, context_.orphan_clock - lease.silent_since);
  const bool is_unused = lease.waiters.empty() && !store_.holds_any_of(lease.owner) &&
                         lease.changes.empty() && !lease.round && !lease.has_dropped_all;
  if (lease.has_ended || is_unused || lease.ends_at <= context_.now) return end(lease);
  if (lease.ends_at != kNever || roster_.has_ended(lease.node, lease.owner))
    return ask_for_last_time(lease);
  // Word that the last copies have gone can wait until the owner's node is back.
  lease.is_mute = !lease.is_orphan && silence < orphan_time && lease.waiters.empty() &&
                  !store_.holds_any_of(lease.owner) && is_absent;
  if (lease.is_mute) {
    abandon_round(lease);
    lease.watch.reset();
    return check_by(lease, context_.now + (orphan_time / 4));
  }
  if (silence >= orphan_time) {
    lease.is_orphan = lease.node != kSelf;
    lease.watch.reset();
    return check_by(lease, context_.now + (orphan_time / 4));
  }
  start_round(lease);
  const Duration left = std::max(orphan_time - silence, context_.length_of(1));
  check_by(lease, context_.now + std::min(orphan_time / 4, left));
}

// A silent owner may come back between two steps, which ends them. It is then told that all copies
// are gone, and the rest are reported anew. No answer to a report from before a step counts.
void Leases::end(Lease& lease) {
  const OwnerId owner = lease.owner;
  const bool is_orphaned =
      !lease.has_ended && (store_.holds_any_of(owner) || lease.has_dropped_all);
  const bool is_proved = lease.has_ended || roster_.has_ended(lease.node, owner);
  const bool has_more =
      store_.drop_up_to(context_.settings.drops_in_step, owner, ErrorCode::kOwnerDied,
                        is_proved ? Proof::kOwnerEnded : Proof::kExpired);
  if (is_orphaned) {
    // Each such report costs the owner a pass over its objects, so not every step sends one.
    if (!has_more || lease.round || !lease.has_dropped_all) remember_orphaned(lease);
    abandon_round(lease);
    lease.has_dropped_all = true;
    lease.forgotten_from = 0;
  }
  if (has_more) return check_by(lease, context_.now + milliseconds(1));
  wake_waiters(lease);
  checks_.erase({lease.check_at, owner});
  leases_.erase(owner);
}

// A reader of one owner's objects is reported almost at once. A gather from many owners holds its
// reports back: each may need a connection of its own, and would compete with the gather.
Time Leases::report_time() const {
  if (unreported_.empty()) return kNever;
  constexpr std::uint64_t kManyOwners = 3;
  const Duration hold =
      owner_switches_ < kManyOwners ? milliseconds(2) : context_.length_of(kReportWithin);
  return std::max(unreported_since_ + hold, next_ration_at_);
}

// An overloaded node reports to only a few nodes in each tick. A report is urgent only if a holder
// has failed, and all go at once then.
void Leases::send_reports() {
  constexpr std::size_t kNodesInTick = 4;
  const bool is_rationed =
      !std::exchange(is_urgent_, false) && roster_.membership().is_overloaded();
  Homes told;
  for_each_member(unreported_, [&](Lease& lease) {
    if (is_rationed && !lease.changes.empty()) {
      if (told.size() == kNodesInTick && !told.contains(lease.node)) return;
      told.insert(lease.node);
    }
    lease.ListHook<Unreported>::unlink();
    if (!lease.changes.empty()) start_round(lease);
  });
  if (!unreported_.empty()) next_ration_at_ = context_.now + context_.length_of(1);
}

void Leases::report_now() { unreported_since_ = context_.now - context_.length_of(kReportWithin); }

void Leases::flush() {
  for (const ObjectId& id : store_.take_evicted()) note_gone(id, wire::Change::kGone);
  while (!checks_.empty() && checks_.begin()->first <= context_.now) {
    Lease& lease = *leases_.at(checks_.extract(checks_.begin()).value().second);
    lease.check_at = kNever;
    check(lease);
  }
  if (report_time() <= context_.now) send_reports();
}

Time Leases::deadline() const {
  return std::min(report_time(), checks_.empty() ? kNever : checks_.begin()->first);
}

}  // namespace plasmid
