#include "node/draft_recycler.h"

#include <algorithm>

namespace plasmid {
namespace {

constexpr std::uint64_t kSlice = 4 * kHugePage;
constexpr std::uint64_t kLeastCost =
    128 * kKiB;  // The system calls cost as much as this many bytes.
constexpr Duration kRetryAfter = std::chrono::milliseconds(20);

}  // namespace

void DraftRecycler::add(Reservation room) {
  if (!is_stopped_) ready_.push_back({std::move(room)});
}

bool DraftRecycler::on_time(Time now) {
  if (now >= retry_at_) {
    ready_.splice(ready_.end(), stalled_);
    retry_at_ = kNever;
  }
  bool has_released = false;
  for (std::uint64_t spent = 0; spent < kSlice && !ready_.empty();) {
    Job& job = ready_.front();
    const Extent room = job.room.extent();
    const std::uint64_t from = room.offset + job.done;
    const Extent slice{from, std::min(round_up(from + 1, kSlice), room.end()) - from};
    spent += std::max(slice.length, kLeastCost);
    if (!store_.replace_pages(slice)) {
      // A huge page that a device holds can leave the store only as a whole.
      if (job.room.round_out(kHugePage)) {
        if (job.room.extent().offset < room.offset) job.done = 0;
        continue;
      }
      stalled_.splice(stalled_.end(), ready_, ready_.begin());
      retry_at_ = std::min(retry_at_, now + kRetryAfter);
      continue;
    }
    job.done += slice.length;
    if (job.done < room.length) continue;
    ready_.pop_front();
    has_released = true;
  }
  return has_released;
}

Time DraftRecycler::deadline() const { return ready_.empty() ? retry_at_ : Time(); }

void DraftRecycler::stop() {
  is_stopped_ = true;
  ready_.clear();
  stalled_.clear();
}

}  // namespace plasmid
