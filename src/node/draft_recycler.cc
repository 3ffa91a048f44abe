#include "node/draft_recycler.h"

#include <algorithm>

namespace plasmid {
namespace {

constexpr std::uint64_t kSlice = wire::Renew::kMostBytes;
constexpr Duration kRetryAfter = std::chrono::milliseconds(20);

}  // namespace

void DraftRecycler::add(Reservation room) {
  const Extent pages = whole_huge_pages(room.extent());
  if (!is_stopped_ && pages.length > 0) ready_.push_back({std::move(room), pages});
}

void DraftRecycler::renew_some() {
  for (std::uint64_t spent = 0; spent < kSlice && !renewals_.empty();) {
    Renewal& renewal = take_front(renewals_);
    spent += renewal.pages().length;
    renewal.on_renewed(store_.replace_pages(renewal.pages()));
  }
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
    if (!store_.replace_pages(slice)) {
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
  return ready_.empty() && renewals_.empty() ? retry_at_ : Time();
}

void DraftRecycler::stop() {
  is_stopped_ = true;
  renewals_.clear();
  ready_.clear();
  stalled_.clear();
}

}  // namespace plasmid
