#include "base/timeouts.h"

#include "unit/support.h"

namespace plasmid {
namespace {

TEST(Metronome, IsSilentUnlessNeeded) {
  Metronome metronome(kTimeout);
  metronome.run_if(true, Time{});
  metronome.run_if(false, Time{});
  EXPECT_EQ(metronome.deadline(), kNever);
}

TEST(Metronome, WakesFromALongFreezeToOneTick) {
  Metronome metronome(kTimeout);
  metronome.run_if(true, Time{});
  const Time thawed{100 * kTimeout};
  EXPECT_TRUE(metronome.take_tick(thawed));
  EXPECT_FALSE(metronome.take_tick(thawed));
  EXPECT_EQ(metronome.deadline(), thawed + tick_length(kTimeout));
}

}  // namespace
}  // namespace plasmid
