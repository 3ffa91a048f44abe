#include "base/timeouts.h"

#include "unit/support.h"

namespace plasmid {
namespace {

TEST(Ticker, IsSilentUnlessNeeded) {
  Ticker ticker(kTimeout);
  ticker.run_if(true, Time{});
  ticker.run_if(false, Time{});
  EXPECT_EQ(ticker.deadline(), kNever);
}

TEST(Ticker, WakesFromALongFreezeToOneTick) {
  Ticker ticker(kTimeout);
  ticker.run_if(true, Time{});
  const Time thawed{100 * kTimeout};
  EXPECT_TRUE(ticker.take_tick(thawed));
  EXPECT_FALSE(ticker.take_tick(thawed));
  EXPECT_EQ(ticker.deadline(), thawed + tick_length(kTimeout));
}

}  // namespace
}  // namespace plasmid
