// Datasets take no more heap than their node has.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

class DatasetHeap : public testing::Test, private HeapCounter {
 protected:
  static constexpr std::uint64_t kHeap = 400 * kKiB;
  static constexpr std::uint32_t kTooMany = 150;

  std::uint64_t used() override { return has_started_ ? 4 * kKiB * cluster_[0].usage().count : 0; }

  bool has_started_ = false;
  Cluster cluster_{1, {.store_bytes = 4 * kMiB, .gauge = this}};

 private:
  void SetUp() override { has_started_ = true; }
  std::uint64_t limit() const override { return kHeap; }
};

TEST_F(DatasetHeap, CachedDatasetsGiveWayToNewOnes) {
  for (std::uint32_t number = 0; number < kTooMany; ++number) {
    ASSERT_EQ(cluster_.put(0, key_of(0, number)), kSuccess);
    ASSERT_LE(used(), kHeap);
  }
}

TEST_F(DatasetHeap, APutIsRefusedAndTheOthersCanStillBeOpened) {
  std::optional<ErrorCode> outcome = kSuccess;
  for (std::uint32_t number = 0; outcome == kSuccess; ++number) {
    ASSERT_LE(used(), kHeap);
    const wire::Tag put = cluster_[0].load(key_of(1, number), 8 * kKiB);
    outcome = cluster_.finish(0, put, 2 * Cluster::kFullTimeout);
  }
  EXPECT_EQ(outcome, ErrorCode::kStoreFull);
  EXPECT_EQ(cluster_.read(0, key_of(1, 0)), kSuccess);
}

// Node 0 has a heap of its own, whatever it does.
class ShortHeap : public testing::Test, private HeapCounter {
 protected:
  static constexpr std::uint32_t kKeys = 20;

  wire::Tag free(int number, const Key& key) {
    const wire::Tag tag = cluster_[number].free(key);
    cluster_.settle();
    return tag;
  }

  HeapCounter* gauge() { return this; }

  std::pair<std::uint64_t, std::uint64_t> reading_{0, 400 * kKiB};  // Used, and spare.
  Cluster cluster_{4, {.gauge = this}};

 private:
  std::uint64_t used() override { return reading_.first; }
  std::uint64_t limit() const override { return reading_.first + reading_.second; }
};

// Node 1 frees a dataset while its holder is away, and restarts. Only node 0 then knows of the
// free.
class MissedFree : public ShortHeap {
 protected:
  int primaries_after(std::uint32_t later_frees) {
    const Key missed = key_of(1, 0);
    EXPECT_EQ(cluster_.put(3, missed), kSuccess);
    cluster_.is_stalled = [](int /*from*/, int to) { return to == 3; };
    free(1, missed);
    for (std::uint32_t number = 1; number <= later_frees; ++number) free(1, key_of(1, number));
    cluster_.restart(1);
    cluster_.restart(2);
    cluster_.reset_link(0, 3);
    cluster_.is_stalled = nullptr;
    cluster_.pass(3 * kTimeout);
    return cluster_.primaries(missed);
  }
};

TEST_F(MissedFree, OutlastsItsNodesRestart) { EXPECT_EQ(primaries_after(10), 0); }

TEST_F(MissedFree, OutlastsItsNodesRestartOnShortHeaps) { EXPECT_EQ(primaries_after(2000), 0); }

TEST_F(MissedFree, OutlastsItsNodesRestartOnFullHeaps) {
  reading_ = {400 * kKiB, 0};
  EXPECT_EQ(primaries_after(2000), 0);
}

// A node keeps a bit for each dataset of the share.
TEST_F(MissedFree, ThousandsOnAFullHeapAllHoldAndTakeLittle) {
  constexpr std::uint32_t kCount = 2000;
  Cluster cluster(4, {.store_bytes = 16 * kMiB, .gauge = gauge()});
  for (std::uint32_t number = 0; number < kCount; ++number) cluster[3].load(key_of(1, number), 1);
  cluster.settle();
  reading_ = {400 * kKiB, 0};
  cluster.is_stalled = [](int /*from*/, int to) { return to == 3; };
  for (std::uint32_t number = 1; number < kCount; number += 2) {
    ASSERT_EQ(cluster.finish(1, cluster[1].free(key_of(1, number))), kSuccess);
  }
  const OwnerId share = wire::named_by(cluster.name_for(key_of(1))).share.owner;
  for (const int number : {0, 1, 3}) {
    const Share* known = cluster[number].core().transfer().roster().shares().find(share);
    ASSERT_TRUE(known != nullptr || number == 0);
    EXPECT_LE(known == nullptr ? 0 : known->freed.run_count(), (kCount / NumberSet::kWordBits) + 1);
  }
  cluster.restart(1);
  cluster.restart(2);
  cluster.reset_link(0, 3);
  cluster.is_stalled = nullptr;
  cluster.pass(3 * kTimeout);
  for (std::uint32_t number = 0; number < kCount; ++number) {
    ASSERT_EQ(cluster.primaries(key_of(1, number)), 1 - (number % 2)) << number;
  }
}

TEST_F(MissedFree, RecordsThatFillAHeapFailNoFreeThatAllHearInTime) {
  for (std::uint32_t number = 0; number < 3; ++number)
    ASSERT_EQ(cluster_.put(2, key_of(2, number)), kSuccess);
  reading_ = {400 * kKiB, 0};
  ASSERT_EQ(primaries_after(2000), 0);
  EXPECT_EQ(cluster_.finish(0, free(0, key_of(2, 0)), Cluster::kBeat), kSuccess);
  EXPECT_EQ(cluster_.finish(1, free(1, key_of(2, 1)), Cluster::kBeat), kSuccess);

  cluster_[3].is_paused = true;
  const wire::Tag tag = free(1, key_of(2, 2));
  cluster_.pass(kTimeout / 2);
  cluster_[3].is_paused = false;
  EXPECT_EQ(cluster_.finish(1, tag), kSuccess);
}

TEST_F(MissedFree, IsHeardOfThoughMostNodesHaveRestarted) {
  Cluster cluster(8, {.gauge = gauge()});
  const Key key = key_of(1);
  ASSERT_EQ(cluster.put(7, key), kSuccess);
  cluster.is_stalled = [](int /*from*/, int to) { return to == 7; };
  ASSERT_EQ(cluster.finish(0, cluster[0].free(key)), kSuccess);
  reading_ = {400 * kKiB, 0};
  Transfer& transfer = cluster[7].core().transfer();
  const Address last =
      transfer.peers().address(transfer.roster().shares().ranking_of(node(7)).back());
  for (int number = 0; number < 7; ++number) {
    node(number) == last ? cluster.reset_link(number, 7) : cluster.restart(number);
  }
  cluster.is_stalled = nullptr;
  cluster.pass(3 * kTimeout);
  EXPECT_EQ(cluster.primaries(key), 0);
}

// Node 0 has cached datasets, and then has no heap left.
class HeaplessReader : public ShortHeap {
 protected:
  static constexpr std::uint32_t kCached = 24;

  HeaplessReader() {
    for (std::uint32_t number = 0; keys_.size() < kCached; ++number) {
      const Key key = key_of(1, number);
      EXPECT_EQ(cluster_.put(1, key), kSuccess);
      EXPECT_EQ(cluster_.read(0, key), kSuccess);
      keys_.push_back(key);
    }
    cluster_.pass(2 * kTimeout);
    reading_ = {400 * kKiB, 0};
    std::ignore = cluster_[0].core().tools().heap.take(kMiB, HeapBudget::Use::kReading);
    cluster_.kill(2);
    cluster_.kill(3);
    cluster_.pass(2 * kTimeout);
  }

  std::vector<Key> keys_;
};

TEST_F(HeaplessReader, KeepsItsLastCopies) {
  cluster_.kill(1);
  cluster_.pass(3 * kTimeout);
  EXPECT_EQ(cluster_[0].usage().count, kCached);
  EXPECT_EQ(cluster_[0].usage().evictable_bytes, 0);
}

TEST_F(ShortHeap, LostPrimariesAreMadeThoughANodeHasNone) {
  reading_ = {400 * kKiB, 0};
  for (std::uint32_t number = 0; number < kKeys; ++number) {
    ASSERT_EQ(cluster_.put(1, key_of(2, number)), kSuccess);
    ASSERT_EQ(cluster_.put(1, key_of(1, number)), kSuccess);
  }
  for (std::uint32_t number = 0; number < kKeys; ++number) {
    ASSERT_EQ(cluster_.read(2, key_of(1, number)), kSuccess);
  }
  cluster_.pass(2 * kTimeout);

  cluster_.kill(1);
  cluster_.pass(kTimeout);
  for (std::uint32_t number = 0; number < kKeys; ++number) {
    EXPECT_EQ(cluster_.primaries(key_of(1, number)), 1);
  }
  cluster_.pass(2 * kTimeout);
  for (std::uint32_t number = 0; number < kKeys; ++number) {
    EXPECT_EQ(cluster_.primaries(key_of(2, number)), 2);
  }
}

}  // namespace
}  // namespace plasmid::datasets
