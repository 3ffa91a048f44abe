// A put of a dataset succeeds if it can, says why if it cannot, and then leaves nothing.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

constexpr std::uint64_t kPutSize = 200 * kKiB;

bool is_empty(Cluster& cluster, std::initializer_list<int> nodes) {
  return std::ranges::all_of(nodes, [&](int number) {
    return cluster[number].usage().bytes == 0 && cluster[number].usage().primaries == 0;
  });
}

// Node 0 puts three copies. One other node has made its own, and the third has not heard its offer.
class UnfinishedPuts : public testing::Test {
 protected:
  UnfinishedPuts() {
    cluster_.is_stalled = [this](int from, int to) {
      return from == 0 && cluster_[3 - to].has_copy(key_) && !cluster_[to].has_copy(key_);
    };
    EXPECT_TRUE(
        cluster_.pass_until(kTimeout / 4, [this] { return cluster_.primaries(key_) == 2; }));
    cluster_.is_stalled = nullptr;
  }

  const Key key_ = key_of(3);
  Cluster cluster_{3};
  wire::Tag put_ = cluster_[0].load(key_, kPutSize);
};

TEST_F(UnfinishedPuts, LeaveNothingIfTheirNodeDies) {
  cluster_.kill(0);
  EXPECT_TRUE(cluster_.pass_until(kTimeout, [&] { return is_empty(cluster_, {1, 2}); }));
}

TEST_F(UnfinishedPuts, LeaveNothingIfTheirNodeRestarts) {
  cluster_.restart(0);
  EXPECT_TRUE(cluster_.pass_until(kTimeout, [&] { return is_empty(cluster_, {0, 1, 2}); }));
}

TEST_F(UnfinishedPuts, HaveOnlyTheirFirstCopyListed) {
  cluster_[0].is_paused = true;
  cluster_[1].say(wire::ListDatasets{1000});
  std::vector<Kept<wire::DatasetList>> parts;
  ASSERT_TRUE(cluster_.pass_until(kTimeout, [&] {
    parts = cluster_[1].take_parts();
    return !parts.empty();
  }));
  EXPECT_THAT(parts.front().items, IsEmpty());
}

TEST_F(UnfinishedPuts, GoOnAfterALongPauseOfTheirNode) {
  cluster_[0].is_paused = true;
  cluster_.pass(3 * kTimeout);
  cluster_[0].is_paused = false;
  EXPECT_EQ(cluster_.finish(0, put_), kSuccess);
  EXPECT_EQ(cluster_.primaries(key_), 3);
}

TEST_F(UnfinishedPuts, RepeatAnOrderThatWasMissed) {
  cluster_.reset_link(0, 2);
  EXPECT_EQ(cluster_.finish(0, put_), kSuccess);
}

TEST_F(UnfinishedPuts, AreFinalEverywhereOnceTheCallerHasTheName) {
  cluster_.should_hold = [&](const Letter&) { return cluster_[0].outcome(put_).has_value(); };
  ASSERT_EQ(cluster_.finish(0, put_), kSuccess);
  cluster_.kill(0);
  cluster_.should_hold = nullptr;
  cluster_.pass(3 * kTimeout);
  EXPECT_EQ(cluster_.primaries(key_), 2);
}

TEST_F(UnfinishedPuts, DoNotSucceedBetweenTheirWithdrawalAndTheirCancel) {
  cluster_[0].withdraw(put_);
  cluster_.finish(0, put_);
  EXPECT_TRUE(is_empty(cluster_, {0, 1, 2}));
}

TEST(DatasetPuts, OneThatIsWithdrawnAfterItsAnswerLeavesNothing) {
  Cluster cluster(2);
  const wire::Tag put = cluster[0].load(key_of(2), kPutSize);
  cluster.pass(Cluster::kBeat);
  ASSERT_EQ(cluster[0].outcome(put), kSuccess);
  cluster[0].withdraw(put);
  cluster.finish(0, put);
  EXPECT_TRUE(is_empty(cluster, {0, 1}));
}

TEST(DatasetPuts, ThoseThatOverlapShareTheQuota) {
  Cluster cluster(1, {.quota_bytes = kPutSize * 3 / 2});
  const wire::Tag first = cluster[0].load(key_of(1, 1), kPutSize);
  const wire::Tag second = cluster[0].load(key_of(1, 2), kPutSize);
  EXPECT_EQ(cluster.finish(0, first), kSuccess);
  EXPECT_EQ(cluster.finish(0, second), ErrorCode::kStoreFull);
}

TEST(DatasetPuts, OrdersFromSeveralNodesShareTheQuotaOfTheirTarget) {
  Cluster cluster(3, {.quota_bytes = kPutSize * 3 / 2});
  const wire::Tag first = cluster[0].load(key_of(2, 1), kPutSize);
  const wire::Tag second = cluster[1].load(key_of(2, 2), kPutSize);
  EXPECT_FALSE(cluster.pass_until(2 * kTimeout, [&] {
    return cluster[0].usage().primaries > 1 || cluster[1].usage().primaries > 1 ||
           cluster[2].usage().primaries > 1;
  }));
  EXPECT_TRUE(cluster[0].outcome(first) == kSuccess || cluster[1].outcome(second) == kSuccess);
}

TEST(DatasetPuts, ACachedCopyIsNotPromotedBeyondTheQuota) {
  Cluster cluster(3, {.quota_bytes = kPutSize * 3 / 2});
  ASSERT_EQ(cluster.put(0, key_of(1, 1), kPutSize), kSuccess);
  ASSERT_EQ(cluster.put(1, key_of(1, 2), kPutSize), kSuccess);
  ASSERT_EQ(cluster.read(1, key_of(1, 1)), kSuccess);
  ASSERT_TRUE(cluster.drain(0));
  EXPECT_TRUE(cluster[2].has_primary(key_of(1, 1)));
}

// Leaves the store with most of its bytes free, but no range of half of them. The dataset that
// splits it stays open, so that it cannot be moved.
void split_store(Cluster& cluster, int number) {
  const Key large = key_of(1, 1000 + number);
  ASSERT_EQ(cluster.put(number, large, 480 * kKiB), kSuccess);
  ASSERT_EQ(cluster.put(number, key_of(1, 2000 + number), 40 * kKiB), kSuccess);
  cluster[number].open(key_of(1, 2000 + number));
  cluster[number].free(large);
  cluster.settle();
}

TEST(DatasetPuts, NodesWhoseRoomIsSplitTakeThem) {
  Cluster cluster(17);
  for (int number = 1; number < cluster.size(); ++number) split_store(cluster, number);
  const wire::Tag put = cluster[0].load(key_of(2), 600 * kKiB);
  EXPECT_EQ(cluster.finish(0, put, 2 * Cluster::kFullTimeout), kSuccess);
}

TEST(DatasetPuts, TheOneNodeWithARangeIsFound) {
  Cluster cluster(17);
  for (int number = 2; number < cluster.size(); ++number) split_store(cluster, number);
  for (std::uint32_t number = 0; number < 3; ++number) {
    const wire::Tag put = cluster[0].load(key_of(2, number), 600 * kKiB);
    ASSERT_EQ(cluster.finish(0, put, Cluster::kFullTimeout), kSuccess);
    cluster[0].free(key_of(2, number));
    cluster.pass(kTimeout);
  }
}

TEST(DatasetDrains, PassOverATargetThatIsFull) {
  for (const int full : {1, 2}) {
    Cluster cluster(3);
    ASSERT_EQ(cluster.put(0, key_of(1), kPutSize), kSuccess);
    cluster[full].fill();
    EXPECT_TRUE(cluster.drain(0, kTimeout));
  }
}

TEST(DatasetDrains, OrderNoMoreOfANodeThanItHasRoomFor) {
  Cluster cluster(3);
  for (std::uint32_t number = 1; cluster[0].usage().count < 4; ++number) {
    ASSERT_EQ(cluster.put(0, key_of(1, number), kPutSize), kSuccess);
  }
  ASSERT_EQ(cluster.put(1, key_of(1), 7 * kPutSize / 2), kSuccess);
  EXPECT_TRUE(cluster.drain(0, kTimeout / 4));
}

}  // namespace
}  // namespace plasmid::datasets
