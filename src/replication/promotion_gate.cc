#include "replication/promotion_gate.h"

#include <algorithm>
#include <ranges>

#include "ownership/holder/shares.h"

namespace plasmid {
namespace {

// An owner has its verdict on a silent holder within this time.
constexpr Ticks kLongestWait = kTicksPerTimeout * 3 / 2;

// A stopping node does not know when it will be killed. A spot machine's shortest notice is 30 s,
// which leaves so long for a silent owner to come back.
constexpr Duration kLastCopyWaits = std::chrono::seconds(12);

}  // namespace

// Losses

// A node that lacks descriptors closes links to make new ones, such as those for a round. So a
// peer's further resets begin a round only when a copy is placed.
void PromotionGate::on_reset(PeerId peer) {
  if (!detector_.has_carried(peer)) return;
  on_loss(context_.now);
  if (have_reset_.insert(peer).second) store_.set_has_unchecked_loss(true);
}

void PromotionGate::follow_view() {
  Set<std::uint64_t> lives;
  lives.reserve(sound_lives_.size());
  for (const auto& [address, member] : roster_.view().members()) {
    if (member.is_heard_of() && !member.is_suspect() && !member.is_absent())
      lives.insert(member.record.incarnation);
  }
  if (!std::ranges::all_of(sound_lives_, [&](auto life) { return lives.contains(life); })) {
    on_loss(context_.now);
    store_.set_has_unchecked_loss(true);
  }
  std::erase_if(stopping_since_, [&](const auto& of) { return !lives.contains(of.first); });
  sound_lives_ = std::move(lives);
  have_reset_.clear();
}

// A reader waits for no answers, so they must be here before it evicts. But a store that is far
// from full asks nobody yet, nor does an overloaded node.
bool PromotionGate::is_round_due() const {
  return store_.has_unchecked_loss() &&
         (store_.used() > store_.capacity() / 4 || store_.sheltered_bytes() > 0 ||
          !store_.has_ample_heap()) &&
         !roster_.membership().is_overloaded();
}

void PromotionGate::flush() {
  if (std::exchange(view_seen_, roster_.version()) != roster_.version()) follow_view();
  if (store_.has_unchecked_loss() && !may_have_cache()) store_.set_has_unchecked_loss(false);
  if (is_round_due() && may_begin_round()) begin_round();
  if (store_.take_has_met_doubt()) ask_the_passed_over(false);
}

// Room

Time PromotionGate::closed_until(std::uint64_t bytes, Time since, Need need) {
  if (!may_have_cache()) return Time::min();
  const Duration grace = promotion_grace(context_.settings.timeout);
  if (may_evict(bytes, kGranule)) {
    if (!is_checked(since) && !may_begin_round()) return context_.now + grace;
    before_taking_room(bytes, since, kGranule, need);
    // Prompt answers save the spilling.
    const std::uint64_t wanted = bytes + (context_.now < began_ + (2 * grace)
                                              ? store_.doubted_bytes()
                                              : store_.spared_bytes(Store::Evicts::kNoneInDoubt));
    const bool needs_answers =
        wanted > admission_.obtainable_within_limit() || !store_.has_ample_heap();
    if (needs_answers && wait_ends_at_ > context_.now) {
      return std::min(wait_ends_at_, context_.now + grace);
    }
  }
  return promoted_at_ + grace;
}

// A round that began after the copy was ordered will do, so later losses cannot starve that copy.
void PromotionGate::before_taking_room(std::uint64_t bytes, Time since, std::uint64_t alignment,
                                       Need need) {
  if (!may_evict(bytes, alignment)) return;
  if (!is_checked(since)) begin_round();
  const auto is_held_up = [&] { return is_doubt_in_the_way(bytes) || !store_.has_ample_heap(); };
  ask_the_passed_over(is_held_up());
  if (wait_ends_at_ > context_.now) return;
  for (const Need tried : {std::min(need, Need::kNoOtherRoom), need}) {
    for (const OwnerId owner : std::views::keys(passed_over_)) {
      if (is_held_up() && gives_way(owner, tried)) store_.end_doubt(owner);
    }
  }
}

// Whether cache for which nobody has answered may go all the same. A worker's is of use only if
// that worker comes back, which is unlikely once its node refuses. A job's gets an heir, who will
// answer.
bool PromotionGate::gives_way(OwnerId owner, Need need) const {
  if (leases_.shares().is_share(owner)) return false;
  const std::optional<PeerId> node = leases_.node_of(owner);
  if (!node || need == Need::kLastCopy) return true;
  return need == Need::kNoOtherRoom && detector_.is_absent(*node) &&
         detector_.blame(ErrorCode::kOwnerDied, *node).cause == Cause::kRefused;
}

// A drain by hand can fail instead, which loses nothing.
PromotionGate::Need PromotionGate::need_of(PeerId sender, const wire::Offer& offer) {
  const membership::Member* member = member_at(sender);
  if (member != nullptr && member->record.has(membership::Record::kStopping)) {
    const Time since =
        stopping_since_.try_emplace(member->record.incarnation, context_.now).first->second;
    if (offer.resort != wire::Resort::kNone && context_.now - since >= kLastCopyWaits)
      return Need::kLastCopy;
  }
  return offer.keep == wire::Keep::kIfRoomy ? Need::kCanGoElsewhere : Need::kNoOtherRoom;
}

// Pinned memory may be cache too: a copy that is in use, or a dataset.
bool PromotionGate::may_have_cache() const {
  return store_.cache_bytes() > 0 || store_.pinned_bytes() > 0 || store_.sheltered_bytes() > 0;
}

bool PromotionGate::may_evict(std::uint64_t bytes, std::uint64_t alignment) const {
  return !store_.allocator().best_fit(bytes, alignment) || !store_.has_ample_heap() ||
         admission_.headroom_may_take_last_copies(bytes);
}

bool PromotionGate::is_doubt_in_the_way(std::uint64_t bytes) const {
  const std::uint64_t spared = store_.spared_bytes(Store::Evicts::kNoneInDoubt);
  return spared > 0 && bytes + spared > admission_.obtainable_within_limit();
}

// Asking the owners

// A new round voids the answers that are on their way, so it waits for the owners that are alive.
bool PromotionGate::may_begin_round() const {
  const auto is_silent = [this](const auto& watch) { return detector_.overdue(watch) >= kBriefly; };
  return began_ + promotion_grace(context_.settings.timeout) <= context_.now &&
         std::ranges::all_of(std::views::values(awaited_), is_silent);
}

void PromotionGate::begin_round() {
  ++round_;
  began_ = context_.now;
  store_.set_has_unchecked_loss(false);
  age_ = 0;
  wait_ends_at_ = kNever;
  passed_over_.clear();
  std::erase_if(relied_on_for_, [this](OwnerId owner) { return !store_.holds_any_of(owner); });
  for (const Party& owner : leases_.owners()) {
    if (store_.begin_doubt(*owner.owner)) awaited_.try_emplace(*owner.owner, detector_, owner);
  }
  Shares& shares = leases_.shares();
  for (const auto& [id, share] : shares.all()) {
    if (share->has_ended || !store_.begin_doubt(id)) continue;
    awaited_.try_emplace(id, detector_, Party{shares.steward_of(id)});
  }
  for (const OwnerId owner : std::views::keys(awaited_)) ask(owner);
  end_wait_if_answered();
}

// An answer covers only the copies that the owner has heard of.
void PromotionGate::ask(OwnerId owner) {
  if (Share* share = leases_.shares().find(owner)) {
    return leases_.shares().ask_to_check(*share, round_);
  }
  if (!leases_.report_to(owner)) return;
  peers_.send(*leases_.node_of(owner), wire::CheckHolders{{owner}, round_});
}

void PromotionGate::on_checked(const wire::HoldersChecked& checked) {
  const OwnerId owner = checked.route.owner;
  if (checked.round != round_) return;
  store_.end_doubt(owner);
  passed_over_.erase(owner);
  if (awaited_.erase(owner) > 0) end_wait_if_answered();
}

void PromotionGate::end_wait_if_answered() {
  if (awaited_.empty()) wait_ends_at_ = context_.now + promotion_grace(context_.settings.timeout);
}

void PromotionGate::tick() {
  if (awaited_.empty()) return;
  ++age_;
  std::erase_if(awaited_, [this](const auto& entry) {
    const auto& [owner, watch] = entry;
    if (!store_.is_in_doubt(owner)) return true;
    // A node that the view has down has been silent for its observers' patience already.
    const PeerId node = watch.node();
    const bool is_away = detector_.is_unreachable(node) || detector_.is_absent(node);
    const bool has_failed = detector_.overdue(watch) >= (is_away ? kBriefly : Detector::kPatience);
    if (!has_failed && age_ < kLongestWait) return false;
    const bool is_node_silent = has_failed && (is_away || detector_.is_silent_with_an_owner(node));
    pass_over(owner, is_node_silent ? std::optional(node) : std::nullopt);
    return true;
  });
  end_wait_if_answered();
  if (age_ % kAskAfter != 0) return;
  for (const OwnerId owner : std::views::keys(awaited_)) ask(owner);
}

// Asking the holders

// The primaries on a worker's own silent node have ended with that worker, or will be back with it,
// unless a drain was moving them. So this node lists those in its place.
void PromotionGate::pass_over(OwnerId owner, std::optional<PeerId> silent_node) {
  Lists& lists = passed_over_[owner];
  for (const PeerId home : leases_.homes_of(owner)) {
    const membership::Member* member = member_at(home);
    const bool was_draining =
        member != nullptr && member->record.has(membership::Record::kDraining);
    if (home != kSelf) lists.emplace(home == silent_node && !was_draining ? kSelf : home, 0);
  }
  ask_again_at_ = Time::min();
  has_asked_all_members_ = false;
}

// Only while something wants room, so a dead owner costs an idle node nothing. Drains and repairs
// move primaries to any member, but all are asked only for a copy that needs the room.
void PromotionGate::ask_the_passed_over(bool asks_all_members) {
  if (passed_over_.empty()) return;
  const bool widens = asks_all_members && !std::exchange(has_asked_all_members_, true);
  if (!widens && ask_again_at_ > context_.now) return;
  ask_again_at_ = context_.now + context_.length_of(kAskAfter);
  std::erase_if(passed_over_, [this](const auto& of) { return !store_.is_in_doubt(of.first); });
  for (auto& [owner, lists] : passed_over_) {
    ask(owner);
    for (const Address& member :
         roster_.nodes().first(asks_all_members ? roster_.nodes().size() : 0)) {
      if (member != context_.settings.self) lists.emplace(peers_.id_of(member), 0);
    }
    for (auto& [holder, from] : lists) {
      if (widens) from = 0;
      if (from == wire::Primaries::kEnd || roster_.is_absent(peers_.address(holder))) continue;
      peers_.send(holder, wire::AskPrimaries{owner, round_, from, has_asked_all_members_});
    }
  }
  if (!widens) return;
  wait_ends_at_ =
      std::max(wait_ends_at_, context_.now + promotion_grace(context_.settings.timeout));
}

void PromotionGate::on_ask_primaries(PeerId asker, const wire::AskPrimaries& request) {
  if (context_.draining) return;
  const bool lists_cache = request.wants_cache != 0 && asker != kSelf;
  if (lists_cache && store_.has_unchecked_loss() && store_.holds_any_of(request.owner))
    begin_round();
  std::vector<std::uint64_t> numbers;
  std::vector<std::uint64_t> cached;
  const auto next = store_.for_some_copies_of(
      request.owner, request.from, wire::kMostItems, [&](const Copy& copy) {
        const bool is_sound = copy.is_visible() && !copy.is_unreadable();
        if (asker == kSelf ? copy.is_homed_with_owner : is_sound && copy.primary) {
          numbers.push_back(copy.id.number);
        } else if (lists_cache && is_sound && store_.is_in_doubt(copy)) {
          cached.push_back(copy.id.number);
        }
      });
  if (!cached.empty()) relied_on_for_.insert(request.owner);
  for_each_part(cached, wire::kMostItems, [&](auto part) {
    peers_.send(asker, wire::Primaries{request.owner, request.round, request.from, 1}, part);
  });
  wire::Primaries answer{request.owner, request.round, request.from};
  for_each_part(numbers, wire::kMostItems, [&](auto part) { peers_.send(asker, answer, part); });
  answer.next = next.value_or(wire::Primaries::kEnd);
  peers_.send(asker, answer, {});
}

void PromotionGate::on_primaries(PeerId holder, const wire::In<wire::Primaries>& primaries) {
  const auto owner = passed_over_.find(primaries.owner);
  if (primaries.round != round_ || owner == passed_over_.end()) return;
  const auto list = owner->second.find(holder);
  if (list == owner->second.end()) return;
  // Holders must not rely on each other's cache in a circle. The first in it by address refuses to.
  if (primaries.are_cache == 0 || !relied_on_for_.contains(primaries.owner) ||
      peers_.address(holder) < context_.settings.self) {
    store_.end_doubt(primaries.owner, primaries.items);
  }
  if (primaries.next <= list->second) return;
  list->second = primaries.next;
  if (primaries.next == wire::Primaries::kEnd) return;
  peers_.send(holder,
              wire::AskPrimaries{primaries.owner, round_, primaries.next, has_asked_all_members_});
}

}  // namespace plasmid
