// A cached copy of a put becomes a primary soon after it has become the last copy.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// The key decides who the keeper is, and the delay falls anywhere between two reports.
void expect_promotion_within(Duration limit, const std::function<void(Cluster&)>& lose_primary) {
  for (std::uint32_t number = 0; number < 40; ++number) {
    Cluster cluster(3);
    const Key key = key_of(1, number);
    ASSERT_EQ(cluster.put(0, key), kSuccess);
    ASSERT_EQ(cluster.read(1, key), kSuccess);
    cluster.pass(Cluster::kBeat * number);
    lose_primary(cluster);
    EXPECT_TRUE(cluster.pass_until(limit, [&] { return cluster[1].usage().primaries == 1; }))
        << "key " << number;
  }
}

TEST(LastCachedCopies, ArePromotedWithinATimeoutOfACrash) {
  expect_promotion_within(kTimeout, [](Cluster& cluster) { cluster.kill(0); });
}

TEST(LastCachedCopies, ArePromotedWithinOneAndAHalfTimeoutsOfASilence) {
  expect_promotion_within(kTimeout * 3 / 2, [](Cluster& cluster) { cluster[0].is_paused = true; });
}

constexpr std::uint64_t kSize = 200 * kKiB;

// Node 1 has the last copy, and cannot make it a primary.
void expect_to_stay_until_it_is_saved(Cluster& cluster, const Key& key) {
  cluster.kill(0);
  cluster.pass(kTimeout);
  for (std::uint32_t number = 0; number < 4; ++number) {
    ASSERT_EQ(cluster.put(1, key_of(0, number), 2 * kSize), kSuccess);
  }
  ASSERT_EQ(cluster[1].status(key).stage, Status::Stage::kWhole);
  EXPECT_FALSE(cluster[1].has_primary(key));

  cluster.restart(0);
  ASSERT_TRUE(cluster.pass_until(2 * kTimeout, [&] { return cluster[0].has_primary(key); }));
  EXPECT_EQ(cluster.put(1, key_of(0, 9), 7 * kSize / 2), kSuccess);
}

TEST(LastCachedCopies, AreNotEvictedBeyondTheQuota) {
  for (std::uint32_t number = 1; number < 8; ++number) {
    Cluster cluster(2, {.quota_bytes = kSize * 3 / 2});
    ASSERT_EQ(cluster.put(1, key_of(1), kSize), kSuccess);
    ASSERT_EQ(cluster.put(0, key_of(1, number), kSize), kSuccess);
    ASSERT_EQ(cluster.read(1, key_of(1, number)), kSuccess);
    expect_to_stay_until_it_is_saved(cluster, key_of(1, number));
  }
}

TEST(LastCachedCopies, AreNotEvictedFromADrainedNode) {
  for (std::uint32_t number = 1; number < 8; ++number) {
    Cluster cluster(2);
    ASSERT_EQ(cluster.put(1, key_of(1, number), 2 * kSize), kSuccess);
    ASSERT_TRUE(cluster.drain(1));
    expect_to_stay_until_it_is_saved(cluster, key_of(1, number));
  }
}

TEST(LastCachedCopies, LeaveTheirNodeAQuarterOfItsStoreWhileOthersHaveRoom) {
  Cluster cluster(3, {.store_bytes = 4 * kMiB});
  for (std::uint32_t number = 0; number < 18; ++number) {
    ASSERT_EQ(cluster.put(0, key_of(1, number), kSize), kSuccess);
    ASSERT_EQ(cluster.read(1, key_of(1, number)), kSuccess);
  }
  cluster.kill(0);
  cluster.pass(2 * kTimeout);
  EXPECT_EQ(cluster[1].usage().primaries + cluster[2].usage().primaries, 18);
  EXPECT_EQ(cluster.put(1, key_of(0), 900 * kKiB), kSuccess);
}

}  // namespace
}  // namespace plasmid::datasets
