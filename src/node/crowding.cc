#include "node/crowding.h"

#include <algorithm>
#include <utility>

namespace plasmid {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kSampleEvery = std::chrono::milliseconds(50);
// Waiting for less of the time than this is ordinary on a machine that has other work.
constexpr double kOrdinaryShare = 0.1;
constexpr Seconds kRiseIn{0.1};  // Of waiting beyond that.
constexpr Seconds kFallIn{4};

}  // namespace

bool Crowding::is_sample_due(Time now) const { return now >= sampled_at_ + kSampleEvery; }

void Crowding::sample(Duration waited, Time now) {
  const Seconds elapsed = now - std::exchange(sampled_at_, now);
  const Seconds excess = (waited - std::exchange(waited_, waited)) - (kOrdinaryShare * elapsed);
  level_ += excess > Seconds() ? excess / kRiseIn : -elapsed / kFallIn;
  level_ = std::clamp(level_, 0.0, 1.0);
}

}  // namespace plasmid
