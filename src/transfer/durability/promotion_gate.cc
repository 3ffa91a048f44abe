#include "transfer/durability/promotion_gate.h"

#include <algorithm>
#include <ranges>

#include "transfer/durability/shares.h"

namespace plasmid {
namespace {

// An owner has its verdict on a silent holder within this time.
constexpr Ticks kLongestWait = kTicksPerTimeout * 3 / 2;

}  // namespace

Time PromotionGate::closed_until(std::uint64_t bytes, Time since, std::uint64_t alignment) {
  // Pinned memory may be cache too: a copy that is in use, or a dataset.
  if (store_.cache_bytes() == 0 && store_.pinned_bytes() == 0) return Time::min();
  const Duration grace = promotion_grace(context_.settings.timeout);
  if (may_evict(bytes, alignment)) {
    if (!is_checked(since) && !may_begin_round()) return context_.now + grace;
    before_taking_room(bytes, since, alignment);
    const std::uint64_t wanted = bytes + store_.spared_bytes(Store::Evicts::kNoneInDoubt);
    const bool needs_answers =
        wanted > admission_.obtainable_within_limit() || !store_.has_ample_heap();
    if (needs_answers && wait_ends_at_ > context_.now) {
      return std::min(wait_ends_at_, context_.now + grace);
    }
  }
  return promoted_at_ + grace;
}

// A round that began after the copy was ordered will do, so later losses cannot starve that copy.
void PromotionGate::before_taking_room(std::uint64_t bytes, Time since, std::uint64_t alignment) {
  if (!may_evict(bytes, alignment)) return;
  if (!is_checked(since)) begin_round();
  if (ask_again_at_ <= context_.now) ask_the_passed_over();
}

bool PromotionGate::may_evict(std::uint64_t bytes, std::uint64_t alignment) const {
  return !store_.allocator().best_fit(bytes, alignment) || !store_.has_ample_heap() ||
         admission_.headroom_may_take_last_copies(bytes);
}

bool PromotionGate::is_doubt_in_the_way(std::uint64_t bytes) const {
  const std::uint64_t spared = store_.spared_bytes(Store::Evicts::kNoneInDoubt);
  return spared > 0 && bytes + spared > admission_.obtainable_within_limit();
}

Store::Evicts PromotionGate::evicts_for(const wire::Offer& offer) const {
  if (!wire::is_placement(offer.keep)) return Store::Evicts::kAnyCache;
  const auto may_go = [this](OwnerId owner) {
    if (leases_.shares().is_share(owner)) return !store_.is_in_doubt(owner);
    const std::optional<PeerId> node = leases_.node_of(owner);
    return !store_.is_in_doubt(owner) || !node || detector_.is_absent(*node);
  };
  const bool yields = offer.is_for_put != 0 && awaited_.empty() &&
                      is_doubt_in_the_way(Layout(offer.ref.size).footprint()) &&
                      std::ranges::all_of(std::views::keys(passed_over_), may_go);
  return yields ? Store::Evicts::kAnyCache : Store::Evicts::kNoneInDoubt;
}

// A new round voids the answers that are on their way, so it waits for the owners that are alive.
bool PromotionGate::may_begin_round() const {
  const auto is_silent = [this](const auto& watch) { return detector_.overdue(watch) >= kBriefly; };
  return began_ + promotion_grace(context_.settings.timeout) <= context_.now &&
         std::ranges::all_of(std::views::values(awaited_), is_silent);
}

void PromotionGate::begin_round() {
  ++round_;
  began_ = context_.now;
  age_ = 0;
  wait_ends_at_ = kNever;
  passed_over_.clear();
  for (const Party& owner : leases_.owners()) {
    store_.doubt(*owner.owner, true);
    awaited_.try_emplace(*owner.owner, detector_, owner);
  }
  Shares& shares = leases_.shares();
  for (const auto& [id, share] : shares.all()) {
    if (share->has_ended || !store_.holds_any_of(id)) continue;
    store_.doubt(id, true);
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
  store_.doubt(owner, false);
  passed_over_.erase(owner);
  if (awaited_.erase(owner) > 0) end_wait_if_answered();
}

void PromotionGate::on_check_home(PeerId asker, const wire::CheckHome& request) {
  if (!store_.has_kept_primaries_of(request.owner)) return;
  peers_.send(asker, wire::HomeChecked{request.owner, request.round});
}

void PromotionGate::on_home_checked(PeerId home, const wire::HomeChecked& checked) {
  const auto found = passed_over_.find(checked.owner);
  if (checked.round != round_ || found == passed_over_.end()) return;
  found->second.erase(home);
  if (found->second.empty()) on_checked({{checked.owner}, round_});
}

// The homes get a moment more.
void PromotionGate::end_wait_if_answered() {
  if (awaited_.empty()) wait_ends_at_ = context_.now + promotion_grace(context_.settings.timeout);
}

// The primaries on a silent owner's own node have ended with that owner, or will be back with it.
void PromotionGate::pass_over(OwnerId owner, std::optional<PeerId> silent_at) {
  // A share outlives its steward, and has no home that could answer for it.
  if (leases_.shares().is_share(owner)) return static_cast<void>(passed_over_[owner]);
  Leases::Homes homes = leases_.homes_of(owner);
  if (silent_at) homes.erase(*silent_at);
  if (homes.empty()) return store_.doubt(owner, false);
  for (const PeerId home : homes) peers_.send(home, wire::CheckHome{owner, round_});
  passed_over_.emplace(owner, std::move(homes));
}

// Only while a new copy wants room, so a dead owner costs an idle node nothing.
void PromotionGate::ask_the_passed_over() {
  ask_again_at_ = context_.now + context_.length_of(kAskAfter);
  std::erase_if(passed_over_, [this](const auto& of) { return !store_.is_in_doubt(of.first); });
  for (const auto& [owner, homes] : passed_over_) {
    ask(owner);
    for (const PeerId home : homes) peers_.send(home, wire::CheckHome{owner, round_});
  }
}

void PromotionGate::tick() {
  if (awaited_.empty()) return;
  ++age_;
  std::erase_if(awaited_, [this](const auto& entry) {
    const auto& [owner, watch] = entry;
    if (!store_.is_in_doubt(owner)) return true;
    // A node that the view has down has been silent for its observers' patience already.
    const bool is_away =
        detector_.is_unreachable(watch.node()) || detector_.is_absent(watch.node());
    const Ticks patience = is_away ? kBriefly : Detector::kPatience;
    const bool has_failed = detector_.overdue(watch) >= patience;
    if (!has_failed && age_ < kLongestWait) return false;
    pass_over(owner, has_failed ? std::optional(watch.node()) : std::nullopt);
    return true;
  });
  end_wait_if_answered();
  if (age_ % kAskAfter != 0) return;
  for (const OwnerId owner : std::views::keys(awaited_)) ask(owner);
}

}  // namespace plasmid
