#include "store/progress.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace plasmid {
namespace {

// A new high of available memory counts only if it closes this share of the gap. Otherwise the
// chance highs of others' traffic would each start the timeout again.
constexpr std::uint64_t kShareOfGap = 64;

}  // namespace

void ProgressLog::note(Epoch taken_in, Time now) {
  if (taken_in == Store::News::kNone) return;
  while (!entries_.empty() && entries_.back().taken_in >= taken_in) entries_.pop_back();
  while (!entries_.empty() && entries_.front().at + memory_ < now) entries_.pop_front();
  entries_.push_back({taken_in, now});
}

Time ProgressLog::last_before(Epoch epoch) const {
  const auto later = std::ranges::lower_bound(entries_, epoch, {}, &Entry::taken_in);
  return later == entries_.begin() ? Time::min() : std::prev(later)->at;
}

void WaitClock::start(Store& store, Time last_progress, std::uint64_t available, Time now) {
  store.start(newer_);
  passed_since_ = newer_.since;
  passed_bytes_ = 0;
  newer_seen_ = 0;
  most_available_ = available;
  last_progress_ = last_progress;
  excusable_since_ = now;
  was_making_room_ = false;
}

void WaitClock::take_over(Store& store, Epoch epoch, Time last_progress, std::uint64_t available,
                          Time now) {
  if (!newer_.is_linked()) return start(store, last_progress, available, now);
  const Epoch since = std::max(passed_since_, epoch);
  const std::uint64_t bytes = passed_bytes_ + newer_.bytes;
  start(store, last_progress, available, now);
  passed_since_ = since;
  passed_bytes_ = bytes;
}

// The time up to a newer release is excused only back to when anybody last took memory. So a drain
// of any length is excused, and the time for which others' calls are held up by the gate is not.
WaitClock::Drain WaitClock::follow(const Sight& sight, Time now) {
  const std::uint64_t gap = sight.needed - std::min(sight.needed, most_available_);
  const bool is_new_high = gap > 0 && sight.available > most_available_ + (gap / kShareOfGap);
  if (is_new_high) most_available_ = sight.available;
  // What passed earlier heads counts as older memory, unless its release could not be enough.
  const bool may_passed_help = sight.needed <= sight.available + newer_.bytes + passed_bytes_;
  const Epoch older_before = may_passed_help ? newer_.since : passed_since_;
  const bool has_older_drained = is_new_high || sight.released < older_before;
  // Idle primaries are left out, since one that stays for ever becomes newer by being read.
  const bool has_newer_drained =
      sight.needed > 0 && sight.needed <= sight.available + newer_.bytes &&
      (newer_.bytes < newer_seen_ ||
       (sight.progressed != Store::News::kNone && sight.progressed >= newer_.since));
  const bool has_newer_grown = newer_.bytes > std::exchange(newer_seen_, newer_.bytes);
  const bool kept_making_room = std::exchange(was_making_room_, sight.is_making_room);

  if (has_older_drained || sight.progressed < older_before) {
    last_progress_ = excusable_since_ = now;
  } else if (has_newer_drained || kept_making_room) {
    last_progress_ += now - std::exchange(excusable_since_, now);
  } else if (has_newer_grown || sight.is_making_room) {
    excusable_since_ = now;
  }
  if (has_older_drained || sight.is_making_room) return Drain::kOlder;
  return has_newer_drained ? Drain::kNewer : Drain::kNone;
}

}  // namespace plasmid
