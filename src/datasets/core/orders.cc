// The part of a NamedDataset that answers offers of a primary. It judges the room as Arrivals does
// for other objects, but images are pinned, and are spilled only as a last resort.
#include "datasets/core/named_dataset.h"

namespace plasmid::datasets {

void NamedDataset::add_order(ImageOrder& order) {
  orders_.push_back(order);
  account();
}

// An order counts toward the room and the quota from the moment that it is accepted, so that
// several cannot pass at once.
void NamedDataset::judge_orders() {
  for_each_member(orders_, [this](ImageOrder& order) {
    const wire::Keep terms = order.offer.keep;
    if (order.stage == ImageOrder::Stage::kMet) return;
    if (terms >= wire::Keep::kPromoted && !(image_ && image_->copy()) && held() == nullptr) {
      return refuse(order, failure_here(ErrorCode::kObjectLost, Cause::kNoCopy));
    }
    if (has_waited_too_long(order)) {
      return refuse(order, failure_here(ErrorCode::kStoreFull, Cause::kCrowded));
    }
    if (order.stage != ImageOrder::Stage::kNew || !source_) return;
    if (order.offer.ref != source_->image) {
      return refuse(order, failure_here(ErrorCode::kInvalidArgument, Cause::kWrongRef));
    }
    if (const Failure refusal = why_no_room(order.offer)) {
      // Only a write shows that a failed disk works again.
      if (refusal.cause == Cause::kFull && spiller().is_failing()) images_.ask_to_spill(1);
      return refuse(order, refusal);
    }
    order.stage = ImageOrder::Stage::kAccepted;
  });
}

Failure NamedDataset::why_no_room(const wire::Offer& offer) const {
  if (is_to_be_primary()) return {};
  const wire::Keep terms = offer.keep;
  const auto full = [this](Cause cause) { return failure_here(ErrorCode::kStoreFull, cause); };
  const Need need = need_of(source_->shape);
  const Store& store = site_.core().store();
  if (need.room > store.capacity()) return full(Cause::kNeverFits);
  if (offer.resort == wire::Resort::kNone &&
      !ledger_.is_within(site_.settings().quota_bytes, need)) {
    return full(Cause::kOverQuota);
  }
  if (is_kept() && is_spilled()) return {};
  const Admission& admission = site_.core().admission();
  const Ledger::Amounts& totals = ledger_.totals();
  const bool is_here = room_bytes() > 0;
  const std::uint64_t newly_kept = (is_kept() ? 0 : need.room) + totals.promised_bytes;
  // A promotion passes no later check, so it takes all that is pinned for primaries of objects.
  const std::uint64_t pinned =
      store.pinned_bytes() -
      std::min(store.pinned_bytes(), totals.bytes + images_.returning_bytes());
  const bool leaves_headroom =
      images_.can_keep(key_, newly_kept) &&
      !admission.disk_denies_headroom(images_.kept_bytes() + (is_here ? pinned : 0), newly_kept);
  const std::uint64_t wanted = (is_here ? 0 : need.room) + totals.promised_bytes;
  const std::uint64_t available = admission.obtainable_by_spilling() + images_.returning_bytes() +
                                  totals.evictable_bytes +
                                  ledger_.spillable_bytes(spiller().room_on_disk());
  const std::uint64_t beyond_disk =
      admission.obtainable_by_spilling() - admission.obtainable_within_limit();
  if (offer.resort == wire::Resort::kPastHeadroom &&
      (is_here || wanted + beyond_disk <= available)) {
    return {};
  }
  if (leaves_headroom && (is_here || wanted <= available)) {
    // A last copy is retained if it is refused, and is taken if it is offered again.
    const bool may_decline = terms >= wire::Keep::kIfRoomy && (!is_kept() || held()->sheltered);
    const bool is_ample = wanted + admission.readers_share() <= available;
    return is_ample || !may_decline ? Failure{} : full(Cause::kCrowded);
  }
  if (is_here || !is_worth_waiting_for(need)) return full(Cause::kFull);
  return terms <= wire::Keep::kReplica ? Failure{} : full(Cause::kCrowded);
}

// Whether the primary would fit if every job, view and wait here ended, with nothing freed. Only a
// request that waits has a failed disk tried again.
bool NamedDataset::is_worth_waiting_for(const Need& need) const {
  const Store& store = site_.core().store();
  const std::uint64_t kept = images_.kept_bytes();
  const std::uint64_t unspillable = spiller().can_spill() ? 0 : store.idle_bytes();
  return images_.fixed_bytes(key_, 0) + unspillable + need.room <= store.capacity() &&
         ledger_.totals().promised_bytes <= store.capacity() && images_.can_keep(key_, need.room) &&
         (spiller().is_failing() ||
          !site_.core().admission().disk_denies_headroom(kept, need.room));
}

// A primary needs more room than a cached copy does, and may never get it, so it must not hold up a
// reader. And for a drain, or on any terms but the hardest, another node may have room at once.
bool NamedDataset::has_waited_too_long(const ImageOrder& order) const {
  if (!is_in(Stage::kWaitingForRoom) || held() != nullptr) return false;
  if (!waiters_.empty() && site_.beats() - waiters_.front().since >= kAskEvery) return true;
  const Settings& settings = site_.settings();
  const Beats longest =
      std::min(settings.full_timeout / 8, settings.timeout / 2) / site_.beat_length();
  return (order.offer.keep > wire::Keep::kReplica || order.offer.is_handover != 0) &&
         site_.beats() - asked_for_room_at_ >= std::max(longest, kAskEvery);
}

void NamedDataset::meet_orders() {
  for (ImageOrder& order : orders_) {
    if (order.stage != ImageOrder::Stage::kAccepted) continue;
    order.stage = ImageOrder::Stage::kMet;
    order.answer({});
  }
}

// An order that was met has its own pin, by which Arrivals sees what has become of the copy.
void NamedDataset::refuse(ImageOrder& order, const Failure& why) {
  order.unlink();
  order.waiter.stop_waiting();
  if (order.stage != ImageOrder::Stage::kMet) order.answer(why);
}

void NamedDataset::refuse_all(const Failure& why) {
  while (!orders_.empty()) refuse(orders_.front(), why);
}

}  // namespace plasmid::datasets
