// What the node's status and its errors say of datasets.
#include <ranges>

#include "datasets/core/datasets.h"

namespace plasmid::datasets {
namespace {

constexpr std::size_t kMostSampled = 64;

}  // namespace

Layer::Usage Datasets::usage() const {
  const Ledger::Amounts& totals = ledger_.totals();
  return {.count = totals.whole,
          .primaries = totals.primaries,
          .bytes = totals.bytes,
          .evictable_bytes = totals.evictable_bytes,
          .read_bytes = read_bytes_,
          .refusals_for_room = site_.refusals_for_room()};
}

std::vector<Layer::Wait> Datasets::waits() const {
  std::vector<Wait> waits;
  for (const Key& key : awaited_ | std::views::take(kMostSampled)) {
    const auto found = datasets_.find(key);
    const WaitReason reason =
        found == datasets_.end() ? WaitReason() : found->second->wait_reason();
    if (!reason) continue;
    std::size_t examined = 0;
    for (const Use& use : found->second->waiters()) {
      if (examined++ == kMostSampled) break;
      waits.push_back(
          {use.worker, use.is_put() ? "put_dataset" : "open_dataset", use.asked_at, reason});
    }
  }
  for (const RequestId& id : std::views::keys(turns_) | std::views::take(kMostSampled)) {
    waits.push_back({id.first, "open_dataset", uses_.at(id).asked_at, {WaitReason::Kind::kRoom}});
  }
  return waits;
}

std::uint64_t Datasets::open_bytes(OwnerId worker) const {
  Set<const Image*> counted;
  std::uint64_t bytes = 0;
  const std::ranges::subrange from_its_first(uses_.lower_bound({worker, 0}), uses_.end());
  for (const auto& [id, use] : from_its_first | std::views::take(kMostSampled)) {
    if (id.first != worker) break;
    if (use.image && counted.insert(use.image.get()).second) bytes += use.image->room_bytes();
  }
  return bytes;
}

}  // namespace plasmid::datasets
