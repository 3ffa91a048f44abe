// The part of Admission that ends a wait: stalls, the last attempt, the excuses, and the lull.
#include <algorithm>

#include "store/admission.h"

namespace plasmid {
namespace {

// A request outlasts its timeout by at most this factor while a compaction for it is unfinished.
constexpr int kMostTimeoutsForCompaction = 4;
// A lull lasts this long after its last event, so that the head has a turn.
constexpr Duration kLull = 2 * Admission::kBetweenTurns;
constexpr Duration kShortestStall = std::chrono::milliseconds(20);

}  // namespace

Duration Admission::longest_stall_pause() const {
  return std::max(full_timeout_ / 8, kShortestStall);
}

Time Admission::stalls_at(const Line& line) const {
  if (line.requests.empty() || !line.requests.front().leads_) return kNever;
  const Duration least = std::min(kBetweenTurns, longest_stall_pause());
  return std::max(line.clock.last_progress() + least, line.head.next_stall);
}

void Admission::note_stall_if_due(Line& line) {
  if (now_ < stalls_at(line)) return;
  line.head.next_stall = now_ + std::min(now_ - line.clock.last_progress(), longest_stall_pause());
  const bool awaits_pins = std::exchange(line.awaits_pins, false);
  stall_ = Stall{awaits_pins || (stall_ && stall_->awaits_pins)};
}

bool Admission::has_waited_in_vain(Duration length) const {
  return std::ranges::any_of(lines_, [&](const Line& line) {
    if (line.requests.empty() || line.head.is_making_room) return false;
    // The end of some views may yet let it in.
    const Duration patience = awaits_pins(line.head) ? std::max(length, full_timeout_ / 2) : length;
    return now_ - last_progress(line.requests.front(), line) >= patience;
  });
}

std::uint64_t Admission::lacking_for_read(Duration length) const {
  const Line& line = lines_.front();
  if (line.requests.empty() || !line.head.awaits_bytes()) return 0;
  const AllocationRequest& first = line.requests.front();
  const bool has_waited = first.leads_ && now_ - last_progress(first, line) >= length;
  return has_waited && first.is_read() ? line.head.shortfall.lacking : 0;
}

void Admission::expire() {
  expiry_is_due_ = has_unfinished_;
  if (!expiry_is_due_) fail_expired();
}

void Admission::expire_early(AllocationRequest& request, Rank rank) {
  Line& line = lines_[static_cast<std::size_t>(rank)];
  if (!has_unfinished_ && !has_lull(line)) meet_or_fail(request, line);
}

// Requests are in order of age, and a later one has seen all the progress that an earlier one has.
// So only the head and those that fail are looked at.
void Admission::fail_expired() {
  for (Line& line : lines_) {
    for (auto next = line.requests.begin(); next != line.requests.end() && !has_lull(line);) {
      AllocationRequest& request = *next++;
      if (now_ - last_progress(request, line) >= full_timeout_) {
        meet_or_fail(request, line);
      } else if (!request.leads_) {
        break;
      }
    }
  }
}

// A request that fits has only been waiting behind one that does not, so it is met instead.
void Admission::meet_or_fail(AllocationRequest& request, Line& line) {
  if (request.leads_) line.head.backoff = {};
  changed_ = true;
  if (!request.is_unfinished_) {
    const Attempt last = attempt(request, line);
    if (!request.is_unfinished_ && !last.taken) fail_unless_excused(request, line, last);
  }
  request.is_last_try_ = request.is_unfinished_;
}

void Admission::fail_unless_excused(AllocationRequest& request, Line& line, const Attempt& last) {
  if (last.is_making_room || awaits_compaction(last.taken.error(), last_progress(request, line)))
    return;
  if (now_ < answers_end_at_ && shelters_hold(last.taken.error())) return;
  changed_ = true;
  if (request.leads_ && begin_lull(line.head, last.taken.error())) return;
  if (request.give_up()) request.unlink();
}

bool Admission::has_lull(const Line& line) const {
  return now_ < line.head.lull_until && !line.requests.empty() && line.requests.front().leads_;
}

bool Admission::is_in_lull() const {
  return std::ranges::any_of(lines_, [this](const Line& line) { return has_lull(line); });
}

bool Admission::begin_lull(Head& head, const Shortfall& shortfall) {
  if (server_ == nullptr || head.lull_began != kNever || shortfall.is_of_heap) return false;
  const std::uint64_t bytes =
      server_->bytes_in_service(shortfall.lacking == 0 || spiller_.room_on_disk() > 0);
  if (bytes == 0 || bytes + spiller_.spillable() < shortfall.lacking) return false;
  head.lull_began = now_;
  head.lull_until = now_ + kLull;
  head.is_lull_draining = true;
  return true;
}

// A lull goes on while its pins drain, then while holes are sought, and then while room is made.
void Admission::follow_lull(Head& head) {
  if (head.is_lull_draining && server_->bytes_in_service(true) == 0) {
    head.is_lull_draining = false;
    head.backoff = {};
    head.lull_until = now_ + kLull;
    compactor_.forget_passes_before(kNever);
    changed_ = true;
  }
  const std::uint64_t hole = head.shortfall.footprint;
  const bool may_help = head.is_lull_draining || (hole > 0 && !compactor_.has_done_a_pass());
  if (head.is_making_room || (may_help && now_ - head.lull_began < full_timeout_)) {
    head.lull_until = now_ + kLull;
  }
}

// A request is not refused for pins that a compaction met long ago, nor while one is under way.
bool Admission::awaits_compaction(const Shortfall& shortfall, Time progress) {
  if (shortfall.footprint == 0 || now_ - progress >= kMostTimeoutsForCompaction * full_timeout_) {
    return false;
  }
  compactor_.forget_passes_before(progress + (full_timeout_ / 2));
  return !compactor_.has_done_a_pass();
}

}  // namespace plasmid
