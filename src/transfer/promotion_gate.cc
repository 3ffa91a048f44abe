#include "transfer/promotion_gate.h"

#include <algorithm>

namespace plasmid {
namespace {

// An owner has its verdict on a silent holder within this time.
constexpr Ticks kLongestRound = kTicksPerTimeout * 3 / 2;

}  // namespace

Time PromotionGate::closed_until(std::uint64_t bytes, Time since, std::uint64_t alignment) {
  // Pinned memory may be cache too: a copy that is in use, or a dataset.
  if (store_.cache_bytes() == 0 && store_.pinned_bytes() == 0) return Time::min();
  const Duration grace = promotion_grace(context_.settings.timeout);
  const bool is_over = ends_at_ <= context_.now;
  if (is_over) checked_at_ = began_;
  if (!needs_round(bytes, since, alignment)) return promoted_at_ + grace;
  if (is_over) begin_round();
  return std::min(ends_at_, context_.now + grace);
}

// A round that began after the copy was ordered will do, so later losses cannot starve that copy.
bool PromotionGate::needs_round(std::uint64_t bytes, Time since, std::uint64_t alignment) const {
  if (std::min(lost_at_, since) <= checked_at_) return false;
  return !store_.allocator().best_fit(bytes, alignment) || !store_.has_ample_heap() ||
         admission_.headroom_may_take_last_copies(bytes);
}

void PromotionGate::begin_round() {
  ++round_;
  began_ = context_.now;
  age_ = 0;
  ends_at_ = kNever;
  for (const Party& owner : leases_.owners()) awaited_.try_emplace(*owner.owner, detector_, owner);
  for (const auto& [owner, watch] : awaited_) ask(owner, watch.node());
  end_round_if_answered();
}

void PromotionGate::ask(OwnerId owner, PeerId node) {
  peers_.send(node, wire::CheckHolders{{owner}, round_});
}

void PromotionGate::on_checked(const wire::HoldersChecked& checked) {
  if (checked.round == round_ && awaited_.erase(checked.route.owner) > 0) end_round_if_answered();
}

void PromotionGate::end_round_if_answered() {
  if (awaited_.empty()) ends_at_ = context_.now + promotion_grace(context_.settings.timeout);
}

void PromotionGate::tick() {
  if (awaited_.empty()) return;
  ++age_;
  std::erase_if(awaited_, [this](const auto& entry) {
    const auto& [owner, watch] = entry;
    const Ticks patience = detector_.is_unreachable(watch.node()) ? kBriefly : Detector::kPatience;
    return age_ >= kLongestRound || detector_.overdue(watch) >= patience || !leases_.node_of(owner);
  });
  end_round_if_answered();
  if (age_ % kAskAfter != 0) return;
  for (const auto& [owner, watch] : awaited_) ask(owner, watch.node());
}

}  // namespace plasmid
