#include "node/crowding.h"

#include "unit/support.h"

namespace plasmid {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class Crowdings : public testing::Test {
 protected:
  // The node goes round every millisecond, and waits for a core for this share of the time.
  double level_after(Duration length, double share) {
    for (const Time end = now_ + length; now_ < end; now_ += milliseconds(1)) {
      waited_ += std::chrono::duration_cast<Duration>(share * milliseconds(1));
      if (crowding_.is_sample_due(now_)) crowding_.sample(waited_, now_);
    }
    return crowding_.level();
  }

  Crowding crowding_;
  Time now_ = Time() + std::chrono::hours(1);
  Duration waited_{};
};

TEST_F(Crowdings, ANodeThatSeldomWaitsForACoreIsNotCrowded) {
  EXPECT_EQ(level_after(seconds(60), 0.05), 0);
}

TEST_F(Crowdings, TheLevelRisesQuicklyAndFallsSlowly) {
  EXPECT_EQ(level_after(milliseconds(500), 0.5), 1);
  EXPECT_GT(level_after(seconds(1), 0), 0.5);
  EXPECT_EQ(level_after(seconds(5), 0), 0);
}

TEST_F(Crowdings, AnIdleSpellEndsItAtTheNextRound) {
  ASSERT_EQ(level_after(seconds(1), 0.5), 1);
  now_ += seconds(60);
  EXPECT_EQ(level_after(milliseconds(1), 0), 0);
}

}  // namespace
}  // namespace plasmid
