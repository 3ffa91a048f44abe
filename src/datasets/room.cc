// The part of Datasets that judges the room for primaries.
#include "datasets/datasets.h"

namespace plasmid::datasets {

// A primary counts from the moment that it is accepted, so that several cannot pass at once.
bool Datasets::is_within_quota(const Need& need) const {
  const std::uint64_t quota = site_.settings().quota_bytes;
  return quota == 0 || need.quota <= quota - std::min(quota, ledger_.totals().quota_bytes);
}

Room Datasets::room_for_primary(const Key& key, const Need& need) const {
  const auto found = datasets_.find(key);
  const Dataset* dataset = found == datasets_.end() ? nullptr : &found->second;
  if (dataset != nullptr && dataset->is_primary()) return Room::kAmple;
  const Store& store = site_.core().store();
  if (!is_within_quota(need) || need.room > store.capacity()) return Room::kNone;
  const Admission& admission = site_.core().admission();
  const Ledger::Amounts& totals = ledger_.totals();
  const bool is_here = dataset != nullptr && dataset->room_bytes() > 0;
  const std::uint64_t wanted =
      (is_here && dataset->is_kept() ? 0 : need.room) + totals.promised_bytes;
  // A promotion passes no later check, so it takes all that is pinned for primaries of objects.
  const std::uint64_t pinned =
      store.pinned_bytes() -
      std::min(store.pinned_bytes(), totals.bytes + images_.returning_bytes());
  const bool leaves_headroom =
      images_.can_keep(wanted) &&
      !admission.disk_denies_headroom(images_.kept_bytes() + (is_here ? pinned : 0), wanted);
  const std::uint64_t available =
      admission.obtainable_by_spilling() + images_.returning_bytes() + totals.evictable_bytes;
  if (leaves_headroom && wanted + admission.readers_share() <= available) return Room::kAmple;
  if (leaves_headroom && (is_here || wanted <= available)) return Room::kTight;
  return !is_here && is_worth_waiting_for(need) ? Room::kBusy : Room::kNone;
}

// Whether the primary would fit if every job, view and wait here ended, with nothing freed. Only a
// request that waits has a failed disk tried again.
bool Datasets::is_worth_waiting_for(const Need& need) const {
  const Store& store = site_.core().store();
  const Spiller& spiller = site_.core().tools().spiller;
  const std::uint64_t kept = images_.kept_bytes();
  const std::uint64_t unspillable = spiller.can_spill() ? 0 : store.idle_bytes();
  return kept + unspillable + need.room <= store.capacity() &&
         ledger_.totals().promised_bytes <= store.capacity() && images_.can_keep(need.room) &&
         (spiller.is_failing() || !site_.core().admission().disk_denies_headroom(kept, need.room));
}

}  // namespace plasmid::datasets
