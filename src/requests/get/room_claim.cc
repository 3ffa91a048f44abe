#include "requests/get/room_claim.h"

#include <algorithm>

namespace plasmid {
namespace {

bool is_absent(const ReadTarget& target) { return !target.failure && !target.copy; }

}  // namespace

// A long claim takes nothing at first, since Admission may have others to finish before it.
Allocated RoomClaim::go_on() {
  if (is_long() && !std::exchange(has_begun_, true)) return unfinished();
  if (phase_ == Phase::kUndoing)
    gained_ += static_cast<std::int64_t>(store_.obtainable() - obtainable_);
  do {
    take_step();
  } while (phase_ != Phase::kOver && !is_long());
  obtainable_ = store_.obtainable();
  if (phase_ != Phase::kOver) return unfinished();
  if (gained_ > 0) note_room_gained();
  return result_;
}

// Admission takes a shortfall for news, and would wait for the same room to come a second time. If
// all of it has come, the call need only be tried again.
void RoomClaim::note_room_gained() {
  Shortfall& shortfall = result_.error();
  const auto gained = static_cast<std::uint64_t>(gained_);
  if (shortfall.is_of_heap) return;
  if (gained >= std::max(shortfall.lacking, shortfall.footprint)) {
    shortfall = try_again().error();
  } else if (shortfall.lacking > 0) {
    shortfall.lacking -= gained;
  }
}

void RoomClaim::enter(Phase phase) {
  phase_ = phase;
  next_ = 0;
}

void RoomClaim::fail(const Allocated& why) {
  result_ = why;
  for_views_.reduce_to(0);
  enter(Phase::kUndoing);
}

void RoomClaim::take_step() {
  const auto part = targets_.subspan(next_, std::min(step_, targets_.size() - next_));
  next_ += part.size();
  switch (phase_) {
    case Phase::kPinning:
      return pin(part);
    case Phase::kCounting:
      for (const ReadTarget& target : part) {
        if (target.needs_room()) needed_.add(target.ref);
      }
      if (next_ == targets_.size()) enter(Phase::kChecking);
      return;
    case Phase::kChecking:
      return check_totals();
    case Phase::kTaking:
      return take(part);
    default:
      for (ReadTarget& target : part) target.copy = {};
      if (next_ == targets_.size()) enter(Phase::kOver);
  }
}

// What is here is pinned first, so that making room for the rest cannot evict it. A ref that is
// named twice counts twice, unless the sum is then too much.
void RoomClaim::pin(std::span<ReadTarget> part) {
  for (ReadTarget& target : part) {
    if (!target.failure) target.copy = store_.pin(target.ref.id);
    if (target.needs_room()) needed_.add(target.ref);
    if (is_absent(target)) ++absent_;
  }
  if (next_ < targets_.size()) return;
  if (needed_.bytes() <= store_.obtainable()) return enter(Phase::kChecking);
  needed_ = Footprints::of_distinct(store_, targets_.size());
  enter(Phase::kCounting);
}

void RoomClaim::check_totals() {
  if (bytes() > store_.obtainable()) return fail(short_of_bytes(bytes() - store_.obtainable()));
  if (!store_.make_entries(absent_, HeapBudget::Use::kReading)) {
    return is_long() && store_.has_more_to_evict() ? enter(Phase::kChecking)
                                                   : fail(short_of_heap());
  }
  // A call whose objects have all failed must not wait for heap to say so.
  const bool needs_views = !std::ranges::all_of(
      targets_, [](const ReadTarget& target) { return static_cast<bool>(target.failure); });
  !needs_views || for_views_.raise_to(targets_.size(), heap_) ? enter(Phase::kTaking)
                                                              : fail(short_of_heap());
}

// Others go on taking heap between the steps, so each step asks for its own again.
void RoomClaim::take(std::span<ReadTarget> part) {
  const auto repeat_or_fail = [&](const Allocated& why) {
    if (!is_long() || !store_.has_more_to_evict()) return fail(why);
    next_ -= part.size();
  };
  const auto absent = is_long() ? std::ranges::count_if(part, is_absent) : 0;
  if (absent > 0 && !store_.make_entries(absent, HeapBudget::Use::kReading)) {
    return repeat_or_fail(short_of_heap());
  }
  for (ReadTarget& target : part) {
    if (target.failure || target.take_room(store_)) continue;
    return repeat_or_fail(short_of_holes(bytes(), Layout(target.ref.size).footprint()));
  }
  if (next_ == targets_.size()) enter(Phase::kOver);
}

}  // namespace plasmid
