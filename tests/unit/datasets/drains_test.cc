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
  ASSERT_FALSE(cluster.pass_until(2 * kTimeout, [&] { return cluster[0].poll_drain(); }));
  EXPECT_EQ(cluster[0].drain_gains(), gains);
}

// Node 0 has begun a drain whose censuses will take several timeouts.
class LongDatasetDrains : public testing::Test {
 protected:
  static constexpr std::uint32_t kCount = 700;

  LongDatasetDrains() {
    for (std::uint32_t number = 0; number < kCount; ++number)
      cluster_[0].load(key_of(1, number), 1);
    cluster_.settle();
    EXPECT_FALSE(cluster_.drain(0, Cluster::kBeat));
  }

  Cluster cluster_{2, {.store_bytes = 8 * kMiB, .silent_members = 1000}};
};

TEST_F(LongDatasetDrains, HoldUpNoRepair) {
  const Key other = key_of(2, kCount);
  bool is_polled = false;
  cluster_.should_hold = [&](const Letter& letter) {
    const auto poll = first_in(letter.bytes).as<wire::DatasetPoll>();
    is_polled = is_polled || (poll && poll->key == other && letter.to >= cluster_.size());
    return false;
  };
  const Status alone{.key = other,
                     .image = {.size = kPage},
                     .stage = Status::Stage::kWhole,
                     .asks = Status::Asks::kCount,
                     .role = Role::kPrimary};
  cluster_.deliver({1, 0, encoded(alone, Items<Status>{kPage})});
  EXPECT_TRUE(cluster_.pass_until(3 * Cluster::kBeat, [&] { return is_polled; }));
}

TEST_F(LongDatasetDrains, ThatWereCancelledHoldUpNoLaterOne) {
  cluster_[0].set_draining(false);
  cluster_[0].core().set_roster({node(0), node(1)});
  cluster_.pass(kTimeout);
  EXPECT_TRUE(cluster_.drain(0, kTimeout));
}

// The other node of its rack is full, and the keeper does not hear that the drain is over.
TEST(DatasetRacks, ANodeWhoseDrainWasCancelledKeepsItsRacksOnlyPrimary) {
  for (std::uint32_t number = 0; number < 8; ++number) {
    const Key key = key_of(2, number);
    Cluster cluster(4, {.racks = 2});
    cluster[2].fill();
    ASSERT_EQ(cluster.put(0, key, 256 * kKiB), kSuccess);
    cluster.pass(kTimeout);
    cluster.should_hold = [](const Letter& letter) { return letter.is<wire::KeepDataset>(); };
    cluster.drain(0, Cluster::kBeat);
    std::vector<Letter> orders = std::exchange(cluster.held, {});
    cluster.should_hold = [](const Letter& letter) {
      return letter.from == 0 && !letter.is<wire::AskToVouch>();
    };
    cluster[0].set_draining(false);
    for (const Letter& order : orders) {
      if (order.from != 0) cluster.deliver(order);
    }
    cluster.pass(2 * Cluster::kBeat);
    cluster.release();
    cluster.pass(3 * kTimeout);
    EXPECT_TRUE(cluster[0].has_primary(key)) << number;
    EXPECT_EQ(cluster.primaries(key), 2) << number;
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
