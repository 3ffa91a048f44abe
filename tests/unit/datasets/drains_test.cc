// A drain ends: with success if its copies are safe elsewhere, and otherwise for want of progress.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

TEST(DatasetDrains, EndThoughTheirNodeGoesOnReadingNewPuts) {
  Cluster cluster(3, {.store_bytes = 16 * kMiB});
  ASSERT_EQ(cluster.put(0, key_of(1)), kSuccess);
  cluster[0].set_draining(true);
  std::uint32_t number = 0;
  EXPECT_TRUE(cluster.pass_until(4 * kTimeout, [&] {
    const Key key = key_of(1, ++number);
    EXPECT_EQ(cluster.put(1, key), kSuccess);
    EXPECT_EQ(cluster.read(0, key), kSuccess);
    return cluster[0].poll_drain();
  }));
}

TEST(DatasetDrains, SaveALastCopyThatWasReadWhileTheyWaitedForObjects) {
  Cluster cluster(3);
  cluster[0].set_draining(true);
  ASSERT_FALSE(cluster[0].poll_drain(false));
  ASSERT_EQ(cluster.put(1, key_of(1)), kSuccess);
  ASSERT_EQ(cluster.read(0, key_of(1)), kSuccess);
  cluster.kill(1);
  ASSERT_TRUE(cluster.drain(0));
  EXPECT_TRUE(cluster[2].has_primary(key_of(1)));
}

TEST(DatasetDrains, LeaveNothingOfAPutWhoseWorkerEndsBeforeItAsksForItsCopies) {
  Cluster cluster(3);
  cluster[0].set_draining(true);
  cluster[0].asks_for_copies = false;
  const wire::Tag put = cluster[0].load(key_of(2), 8 * kKiB);
  ASSERT_TRUE(cluster.pass_until(kTimeout, [&] { return cluster[0].outcome(put) == kSuccess; }));
  ASSERT_TRUE(cluster[1].has_primary(key_of(2)));
  cluster[0].say(wire::Close{});
  cluster.pass(3 * kTimeout);
  for (const int number : {1, 2}) EXPECT_FALSE(cluster[number].has_copy(key_of(2)));
}

TEST(DatasetDrains, PassOnAPutThatComesMeanwhile) {
  for (std::uint8_t copies = 1; copies <= 2; ++copies) {
    Cluster cluster(3);
    cluster[0].set_draining(true);
    ASSERT_EQ(cluster.put(0, key_of(copies)), kSuccess);
    cluster.kill(0);
    EXPECT_EQ(cluster.primaries(key_of(copies)), copies);
    cluster.pass(3 * kTimeout);
    EXPECT_EQ(cluster.read(2, key_of(copies)), kSuccess);
  }
}

TEST(DatasetDrains, LeaveABusyNodeAQuarterOfItsStoreWhileOthersHaveRoom) {
  Cluster cluster(4, {.store_bytes = 4 * kMiB});
  ASSERT_EQ(cluster.put(1, key_of(1, 99), 2800 * kKiB), kSuccess);
  for (std::uint32_t number = 0; number < 60; ++number) {
    ASSERT_EQ(cluster.put(0, key_of(1, number), 60 * kKiB), kSuccess);
  }
  ASSERT_TRUE(cluster.drain(0));
  EXPECT_GE(cluster[1].core().store().obtainable(), kMiB);
}

TEST(DatasetDrains, TakeThatQuarterIfNoNodeHasMore) {
  Cluster cluster(3, {.store_bytes = 4 * kMiB});
  for (const int number : {1, 2}) {
    ASSERT_EQ(cluster.put(number, key_of(1, 99 + number), 2800 * kKiB), kSuccess);
  }
  for (std::uint32_t number = 0; number < 30; ++number) {
    ASSERT_EQ(cluster.put(0, key_of(1, number), 60 * kKiB), kSuccess);
  }
  EXPECT_TRUE(cluster.drain(0, kTimeout / 2));
}

// Each fetch takes some beats, and so is reported as progress.
TEST(DatasetDrains, GainNothingFromATargetThatFetchesAndFailsAgainAndAgain) {
  Cluster cluster(2, {.store_bytes = 24 * kMiB, .inflight_bytes = 64 * kKiB});
  ASSERT_EQ(cluster.put(0, key_of(1), 20 * kMiB), kSuccess);
  cluster[1].files().can_install = false;
  ASSERT_FALSE(cluster.drain(0, 4 * kTimeout));
  const std::uint64_t gains = cluster[0].drain_gains();
  ASSERT_GT(gains, 0);
  ASSERT_FALSE(cluster.pass_until(36 * kTimeout, [&] { return cluster[0].poll_drain(); }));
  EXPECT_EQ(cluster[0].drain_gains(), gains);
}

// The other node of its rack is full.
TEST(DatasetRacks, ANodeWhoseDrainWasCancelledKeepsItsRacksOnlyPrimary) {
  for (int quarters = 0; quarters < 8; ++quarters) {
    const Key key = key_of(2);
    Cluster cluster(4, {.racks = 2});
    cluster[2].fill();
    ASSERT_EQ(cluster.put(0, key, 256 * kKiB), kSuccess);
    cluster.pass(kTimeout);
    for (const int number : {1, 3}) cluster[number].files().is_stalled = true;
    cluster.drain(0, Cluster::kBeat * quarters / 4);
    cluster[0].set_draining(false);
    for (const int number : {1, 3}) cluster[number].files().is_stalled = false;
    cluster.pass(3 * kTimeout);
    EXPECT_TRUE(cluster[0].has_primary(key)) << quarters;
    EXPECT_EQ(cluster.primaries(key), 2) << quarters;
  }
}

TEST(DatasetRacks, ADrainGivesOneUpIfItMust) {
  Cluster cluster(3, {.racks = 2});
  ASSERT_EQ(cluster.put(1, key_of(2)), kSuccess);
  EXPECT_TRUE(cluster.drain(1));
  EXPECT_TRUE(cluster[0].has_primary(key_of(2)) && cluster[2].has_primary(key_of(2)));
}

}  // namespace
}  // namespace plasmid::datasets
