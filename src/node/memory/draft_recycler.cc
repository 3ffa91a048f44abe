#include "node/memory/draft_recycler.h"

#include <algorithm>

#include "os/process.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kSlice = wire::Renew::kSlice;
constexpr Duration kRetryAfter = std::chrono::milliseconds(20);
constexpr Duration kReviewAfter = std::chrono::milliseconds(200);
constexpr Duration kLookAgainAfter = std::chrono::milliseconds(2);
constexpr Duration kLongestRest = std::chrono::milliseconds(20);  // The node may have been paused.
// What held pages must leave free. It is small, since below it a neighbour's growth looks the same.
constexpr std::int64_t kReserve = 16 * kMiB;
constexpr std::int64_t kNoise = kHugePage / 2;  // Between two readings of the free memory.

std::int64_t free_memory() {
  constexpr std::uint64_t kPlenty = std::uint64_t{1} << 62;
  return static_cast<std::int64_t>(os::free_memory().value_or(kPlenty));
}

// Drafts that overlap always have a slice waiting, so work is followed by a rest that is as long.
Time end_of_rest(Time began) {
  const Time ended = os::now();
  return ended + std::min(ended - began, kLongestRest);
}

// On a thread each.
bool for_all_slices(Extent pages, const std::function<bool(Extent)>& act) {
  const std::size_t slices = round_up(pages.length, kSlice) / kSlice;
  std::atomic<bool> have_succeeded = true;
  os::for_each_in_parallel(slices, slices - 1, [&](std::size_t index) {
    const std::uint64_t from = pages.offset + (index * kSlice);
    if (!act({from, std::min(kSlice, pages.end() - from)})) have_succeeded = false;
  });
  return have_succeeded;
}

}  // namespace

// It is negative if more is owed than is free.
std::int64_t DraftRecycler::spare_memory() const {
  const std::uint64_t owed_before = store_.owed->bytes.load();
  const std::int64_t free = free_memory();
  return free - static_cast<std::int64_t>(std::max(owed_before, store_.owed->bytes.load()));
}

// Old pages that a device holds stay charged to the node, and the kernel does not refuse new ones:
// it kills the process. A node that was below its reserve already may take back what it has freed.
// That is told by comparing two readings, so it must wait while a dataset's memory is changing.
DraftRecycler::Replaced DraftRecycler::replace(Extent pages) {
  const auto length = static_cast<std::int64_t>(pages.length);
  const std::unique_lock steady(store_.owed->changing, std::try_to_lock);
  const std::int64_t before = spare_memory();
  if (!steady && before < kReserve + length) return Replaced::kNotTried;
  const std::int64_t floor =
      floors_.try_emplace(pages.offset, std::min(kReserve, before - kNoise)).first->second;
  if (!for_all_slices(pages, [this](Extent slice) { return store_.remove_pages(slice); }))
    return Replaced::kNo;
  const std::int64_t needed =
      length + std::max(floor, -static_cast<std::int64_t>(store_.owed->bytes.load()));
  if ((before < needed && spare_memory() < needed) ||
      !for_all_slices(pages, [this](Extent slice) { return store_.commit(slice); }))
    return Replaced::kNo;
  floors_.erase(pages.offset);
  if (before - length < unused_heap()) {
    const std::int64_t after = spare_memory();
    if (before - after > kNoise) withhold_heap(std::min(before - after, length), after);
  }
  return Replaced::kYes;
}

std::int64_t DraftRecycler::unused_heap() const {
  const HeapBudget& heap = core_.tools().heap;
  return static_cast<std::int64_t>(heap.limit() - heap.used());
}

// Nothing tells when a device lets go, so this is asked again for as long as any is withheld.
void DraftRecycler::withhold_heap(std::int64_t newly_held, std::int64_t spare) {
  withheld_ = std::clamp<std::int64_t>(unused_heap() - spare, 0, withheld_ + newly_held);
  core_.tools().heap.set_withheld(withheld_);
  review_at_ = withheld_ > 0 ? os::now() + kReviewAfter : kNever;
}

void DraftRecycler::add(Reservation room) {
  const Extent pages = store_.remapped->huge_pages_of(room.extent());
  if (!is_stopped_ && pages.length > 0) ready_.push_back({std::move(room), pages});
}

void DraftRecycler::renew_some() {
  if (renewals_.empty()) return;
  const Time began = os::now();
  if (began < renew_at_) return;
  for (std::uint64_t spent = 0; spent < kSlice && !renewals_.empty();) {
    const Extent pages = renewals_.front().pages();
    const Replaced replaced = replace(pages);
    // A refusal would count toward the seal's timeout, although no device may be at fault.
    if (replaced == Replaced::kNotTried) {
      renew_at_ = began + kLookAgainAfter;
      return;
    }
    spent += pages.length;
    take_front(renewals_).on_renewed(replaced == Replaced::kYes);
  }
  renew_at_ = end_of_rest(began);
}

bool DraftRecycler::on_time(Time now) {
  if (now >= review_at_) withhold_heap(0, spare_memory());
  if (now >= retry_at_) {
    ready_.splice(ready_.end(), stalled_);
    retry_at_ = kNever;
  }
  if (ready_.empty() || now < recycle_at_) return false;
  const Time began = os::now();
  bool has_released = false;
  for (std::uint64_t spent = 0; spent < kSlice && !ready_.empty();) {
    Extent& left = ready_.front().left;
    const Extent slice{left.offset, std::min(left.length, kSlice)};
    spent += slice.length;
    if (replace(slice) != Replaced::kYes) {
      stalled_.splice(stalled_.end(), ready_, ready_.begin());
      retry_at_ = std::min(retry_at_, now + kRetryAfter);
      continue;
    }
    ready_.front().room.note_progress();
    left = {slice.end(), left.length - slice.length};
    if (left.length > 0) continue;
    ready_.pop_front();
    has_released = true;
  }
  recycle_at_ = end_of_rest(began);
  return has_released;
}

Time DraftRecycler::deadline() const {
  return std::min({retry_at_, review_at_, ready_.empty() ? kNever : recycle_at_,
                   renewals_.empty() ? kNever : renew_at_});
}

void DraftRecycler::stop() {
  is_stopped_ = true;
  renewals_.clear();
  ready_.clear();
  stalled_.clear();
}

}  // namespace plasmid
