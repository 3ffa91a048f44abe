#include "node/draft_recycler.h"

#include <algorithm>

#include "os/process.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kSlice = wire::Renew::kMostBytes;
constexpr Duration kRetryAfter = std::chrono::milliseconds(20);
constexpr Duration kLongestRest = std::chrono::milliseconds(20);  // The node may have been paused.
// What held pages must leave free. It is small, since below it a neighbour's growth looks the same.
constexpr std::uint64_t kReserve = 16 * kMiB;
constexpr std::uint64_t kNoise = kHugePage / 2;  // Between two readings of the free memory.

std::uint64_t free_memory() {
  const auto group = os::tightest_memory_limit();
  return std::min(group ? group->free() : UINT64_MAX,
                  os::read_kibibytes("/proc/meminfo", "MemAvailable:").value_or(UINT64_MAX));
}

}  // namespace

// Old pages that a device holds stay charged to the node, and the kernel does not refuse new ones:
// it kills the process. A node that was below its reserve already may take back what it has freed.
//
// What is owed to a dataset is an upper bound, and would make healthy seals in a tight cgroup wait.
// So a seal heeds it only for a slice that has been refused before.
bool DraftRecycler::replace(Extent pages, bool is_for_seal) {
  const bool heeds_owed = !is_for_seal || floors_.contains(pages.offset);
  const auto spare = [&] {
    if (!heeds_owed) return free_memory();
    const std::uint64_t owed_before = store_.owed->load();
    const std::uint64_t free = free_memory();
    return free - std::min(free, std::max(owed_before, store_.owed->load()));
  };
  const std::uint64_t before = free_memory();
  const std::uint64_t floor =
      floors_.try_emplace(pages.offset, std::min(kReserve, before - std::min(before, kNoise)))
          .first->second;
  if (!store_.remove_pages(pages)) return false;
  const std::uint64_t needed = floor + pages.length;
  if (((heeds_owed || before < needed) && spare() < needed) || !store_.commit(pages)) return false;
  floors_.erase(pages.offset);
  return true;
}

void DraftRecycler::add(Reservation room) {
  const Extent pages = whole_huge_pages(room.extent());
  if (!is_stopped_ && pages.length > 0) ready_.push_back({std::move(room), pages});
}

// Seals that overlap always have a slice waiting, so they are given at most half of the loop's
// time.
void DraftRecycler::renew_some() {
  if (renewals_.empty()) return;
  const Time began = os::now();
  if (began < renew_at_) return;
  for (std::uint64_t spent = 0; spent < kSlice && !renewals_.empty();) {
    Renewal& renewal = take_front(renewals_);
    spent += renewal.pages().length;
    renewal.on_renewed(replace(renewal.pages(), /*is_for_seal=*/true));
  }
  const Time ended = os::now();
  renew_at_ = ended + std::min(ended - began, kLongestRest);
}

bool DraftRecycler::on_time(Time now) {
  if (now >= retry_at_) {
    ready_.splice(ready_.end(), stalled_);
    retry_at_ = kNever;
  }
  bool has_released = false;
  for (std::uint64_t spent = 0; spent < kSlice && !ready_.empty();) {
    Extent& left = ready_.front().left;
    const Extent slice{left.offset, std::min(left.length, kSlice)};
    spent += slice.length;
    if (!replace(slice, /*is_for_seal=*/false)) {
      stalled_.splice(stalled_.end(), ready_, ready_.begin());
      retry_at_ = std::min(retry_at_, now + kRetryAfter);
      continue;
    }
    left = {slice.end(), left.length - slice.length};
    if (left.length > 0) continue;
    ready_.pop_front();
    has_released = true;
  }
  return has_released;
}

Time DraftRecycler::deadline() const {
  if (!ready_.empty()) return {};
  return renewals_.empty() ? retry_at_ : std::min(retry_at_, renew_at_);
}

void DraftRecycler::stop() {
  is_stopped_ = true;
  renewals_.clear();
  ready_.clear();
  stalled_.clear();
}

}  // namespace plasmid
