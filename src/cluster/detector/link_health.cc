#include "cluster/detector/link_health.h"

#include <algorithm>

#include "base/units.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kFruitful = 60 * kKiB;  // A block.

}  // namespace

void LinkHealth::on_read(std::uint64_t bytes, Ticks now) {
  read_at_ = now;
  overtaken_since_.reset();
  // What stalled the last connection is sent again at once, so one that lasts has got past that.
  if (!has_carried()) began_at_ = now;
  if (now - began_at_ > kBriefly) has_lasted_ = has_worked_ = true;
  on_carried(bytes);
}

void LinkHealth::on_carried(std::uint64_t bytes) {
  carried_ += bytes;
  if (carried_ >= kFruitful) has_worked_ = true;
  if (has_worked_) fruitless_since_.reset();
}

void LinkHealth::on_overtaken(Ticks now) {
  if (!is_overtaken(now)) overtaken_since_ = now;
  overtaken_at_ = now;
  if (*overtaken_since_ - std::min(fruitless_at_, *overtaken_since_) > kTicksPerTimeout) {
    fruitless_since_.reset();
  }
}

void LinkHealth::on_reset(Ticks now) {
  if (is_overtaken(now) && now - *overtaken_since_ >= kBriefly && !has_worked_) {
    fruitless_since_ = fruitless_since_.value_or(*overtaken_since_);
    fruitless_at_ = now;
  }
  carried_ = 0;
  has_lasted_ = has_worked_ = false;
  reset_at_ = now;
}

Ticks LinkHealth::stalled_for(Ticks now) const {
  return is_overtaken(now) && !has_lasted_ ? now - std::max(*overtaken_since_, reset_at_) : 0;
}

// A second try gets twice as long, in case the link is only very slow to take a long message.
bool LinkHealth::is_stalled(Ticks now) const {
  if (!is_overtaken(now)) return false;
  const Ticks patience = fruitless_since_ ? 2 * kGiveUpAfter : kGiveUpAfter;
  return now - std::max(*overtaken_since_, reset_at_) >= patience;
}

}  // namespace plasmid
