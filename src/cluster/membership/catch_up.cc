#include "cluster/membership/catch_up.h"

#include <algorithm>

namespace plasmid::membership {
namespace {

// Members dial an absent seed twice a second, but TCP may leave 2 s between the tries of one dial.
constexpr Duration kUntilDialed = std::chrono::milliseconds(2500);

}  // namespace

void CatchUp::note_joined() {
  has_joined_ = true;
  current_at_ = now_;
}

// Silence may be a cut, so a node that hears nobody founds nothing. A silent peer is in the view,
// and every call asks it. A silent seed is not, so it is waited for.
bool CatchUp::may_found(const Given& given) {
  started_at_ = std::min(started_at_, now_);
  const Duration age = now_ - started_at_;
  if (given.may_be_awaited && age < std::min(timeout_ / 2, kUntilDialed)) return false;
  if (!observer_.has_tried_all()) return false;
  const bool is_any_silent = given.has_unknown_hosts || !missing().empty();
  if (!observer_.hears_anybody()) return given.is_named && !is_any_silent;
  return !is_any_silent || !given.has_seeds || age >= ticks_length(timeout_, kDownAfter);
}

void CatchUp::observe(bool is_alone) {
  if (std::exchange(is_alone_, is_alone)) current_at_ = now_;
  if (is_lapsed()) lapsed_at_ = now_;
  current_at_ = std::max(current_at_, observer_.in_touch_at());
}

void CatchUp::tick() {
  if (!observer_.hears_anybody() && missing().empty()) current_at_ = now_;
}

// A shorter silence makes nobody down.
bool CatchUp::is_lapsed() const {
  return has_joined_ && !is_alone_ && current_at_ < now_ - ticks_length(timeout_, kDownAfter);
}

// The members that it had down need a moment to refute that.
bool CatchUp::is_caught_up() const {
  return has_joined_ && lapsed_at() <= now_ - ticks_length(timeout_, kBriefly);
}

std::vector<Address> CatchUp::missing() const {
  std::vector<Address> silent = observer_.silent();
  std::erase_if(silent, [this](const Address& address) {
    const Member* member = view_.find(address);
    if (member != nullptr && member->state() == State::kGone) return true;
    return has_joined_ && (member == nullptr || !member->counts());
  });
  return silent;
}

}  // namespace plasmid::membership
