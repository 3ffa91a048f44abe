// A drain of thousands of datasets takes a few at a time, and holds up nothing else.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// Node 0 has them all. The other nodes finish their files only once in each beat.
class LongDatasetDrains : public testing::Test {
 protected:
  static constexpr std::uint32_t kCount = 3000;

  LongDatasetDrains() {
    for (std::uint32_t number = 0; number < kCount; ++number)
      cluster_[0].load(key_of(1, number), 1);
    cluster_.settle();
    EXPECT_EQ(cluster_.put(0, other_), kSuccess);
    for (int number = 1; number < cluster_.size(); ++number) {
      cluster_[number].files().stalls_when = [this, last = Time()]() mutable {
        if (cluster_.now() < last + Cluster::kBeat) return true;
        last = cluster_.now();
        return false;
      };
    }
  }

  Cluster cluster_{4, {.store_bytes = 24 * kMiB}};
  const Key other_ = key_of(2, kCount);
};

TEST_F(LongDatasetDrains, OfferOnlyAFewAtOnce) {
  for (int number = 1; number < cluster_.size(); ++number)
    cluster_[number].files().is_stalled = true;
  const std::size_t before = cluster_.offers;
  ASSERT_FALSE(cluster_.drain(0, kTimeout / 4));
  EXPECT_GT(cluster_.offers, before);
  EXPECT_LT(cluster_.offers - before, kCount / 4);
}

TEST_F(LongDatasetDrains, HoldUpNoRepair) {
  const Key key = key_of(2, kCount + 1);
  const wire::Tag put = cluster_[1].load(key, 8 * kKiB);
  ASSERT_EQ(cluster_.finish(1, put), kSuccess);
  ASSERT_FALSE(cluster_.drain(0, Cluster::kBeat));
  cluster_.kill(1);
  EXPECT_TRUE(cluster_.pass_until(kTimeout * 3 / 2, [&] {
    EXPECT_FALSE(cluster_[0].poll_drain());
    return cluster_[2].has_primary(key) && cluster_[3].has_primary(key);
  }));
}

TEST_F(LongDatasetDrains, ThatWereCancelledHoldUpNoLaterOne) {
  ASSERT_FALSE(cluster_.drain(0, Cluster::kBeat));
  cluster_[0].set_draining(false);
  for (int number = 1; number < cluster_.size(); ++number)
    cluster_[number].files().stalls_when = nullptr;
  cluster_.pass(kTimeout);
  EXPECT_TRUE(cluster_.drain(0, kTimeout));
}

}  // namespace
}  // namespace plasmid::datasets
