// Both ends of a grant for a block that is on a disk which has stalled.
#include "unit/core_fixture.h"
#include "unit/store/spilling_fixture.h"

namespace plasmid {
namespace {

class StalledDisk : public CoreFixture {
 protected:
  // Runs one job, and gives the number of ticks at which grants were given back.
  Ticks job_of(Ticks ticks) {
    file_.write({}, [](bool /*succeeded*/) {});
    Ticks stalled = 0;
    for (; ticks > 0; --ticks) stalled += tick() ? 1 : 0;
    file_.on_done(true);
    EXPECT_FALSE(buffers_.has_stalled());
    return stalled;
  }

  bool tick() {
    context_.now += tick_length(kTimeout);
    buffers_.tick();
    file_.tick(kTimeout);
    return buffers_.has_stalled();
  }

  Context context_{{.timeout = kTimeout}};
  IdleDisk disk_;
  SpillFile file_{&disk_, kMiB, 100 * kTimeout, context_.now};
  SpillBuffers buffers_{context_, memory_, store_, file_, transfer_.leases()};
};

// The read that a stall has wasted would otherwise be wasted every time.
TEST_F(StalledDisk, IsGivenMoreTimeOnceItHasProvedSlow) {
  EXPECT_EQ(job_of(1), 0);
  EXPECT_EQ(job_of(30), 29);
  for (int job = 0; job < 5; ++job) EXPECT_EQ(job_of(30) + job_of(0) + job_of(1), 0);
  for (Ticks quick = 0; quick <= kTicksPerTimeout; ++quick) job_of(1);
  EXPECT_EQ(job_of(30), 29);
}

// Node 0 reads an object whose home is node 1.
class DelayedRead : public CoreFixture {
 protected:
  DelayedRead() { hear_worker(encoded(wire::Get{1}, {ref_of(1, kKiB)})); }

  // Node 1 gives back every grant. Returns their number.
  std::size_t pass_with_stalled_home(Ticks ticks, const std::vector<Address>& holders) {
    std::size_t grants = 0;
    for (Ticks step = 0; step < 4 * ticks; ++step) {
      for (auto left = take<wire::Grant>(sent_to(1)).size(); left > 0; --left, ++grants) {
        land(1, {.holds = wire::Holds::kDelayed});
      }
      answer_as_owner(holders);
      for (const int holder : {1, 2}) answer_as_holder(holder, wire::Holds::kWhole);
      pass_time(tick_length(kTimeout) / 4);
    }
    return grants;
  }
};

TEST_F(DelayedRead, AsksAgainNowAndThenForAsLongAsItTakes) {
  constexpr Ticks kLong = 20 * kTicksPerTimeout;
  const std::size_t grants = pass_with_stalled_home(kLong, {node(1)});
  EXPECT_THAT(take<wire::Got>(replies()), IsEmpty());
  EXPECT_LE(grants, kLong / kBriefly);
  EXPECT_GE(grants, kLong / kAskAfter);
}

TEST_F(DelayedRead, TurnsToAnotherHolder) {
  pass_with_stalled_home(1, {node(1), node(2)});
  EXPECT_THAT(take<wire::Grant>(sent_to(2)), SizeIs(1));
}

TEST_F(DelayedRead, FailsInTimeIfItsHolderFallsSilent) {
  pass_with_stalled_home(kAWhile, {node(1)});
  pass(kTicksPerTimeout);
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

}  // namespace
}  // namespace plasmid
