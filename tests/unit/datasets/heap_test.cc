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
    cluster_[number].say(wire::FreeDataset{next_tag_, key});
    cluster_.settle();
    return next_tag_++;
  }

  HeapCounter* gauge() { return this; }

  std::pair<std::uint64_t, std::uint64_t> reading_{0, 400 * kKiB};  // Used, and spare.
  Cluster cluster_{4, {.gauge = this}};

 private:
  std::uint64_t used() override { return reading_.first; }
  std::uint64_t limit() const override { return reading_.first + reading_.second; }

  wire::Tag next_tag_ = 1000;
};

TEST_F(ShortHeap, TheOldestFreesAreForgottenButNotOneThatAHolderHasMissed) {
  const Key missed = key_of(1, 0);
  ASSERT_EQ(cluster_.put(3, missed), kSuccess);
  cluster_.should_hold = [&](const Letter& letter) {
    const auto forget = first_in(letter.bytes).as<wire::ForgetDataset>();
    return letter.to == 3 && (!forget || forget->key == missed);
  };
  free(0, missed);
  for (std::uint32_t number = 1; number <= 2000; ++number) free(1, key_of(1, number));

  EXPECT_EQ(cluster_[0].status(key_of(1, 1)).stage, Status::Stage::kAbsent);
  EXPECT_EQ(cluster_[0].status(key_of(1, 1500)).stage, Status::Stage::kFreed);
  EXPECT_EQ(cluster_[0].status(missed).stage, Status::Stage::kFreed);
}

TEST_F(ShortHeap, FreesAreRememberedThoughNewPrimariesFindNoHeap) {
  reading_ = {16 * kMiB, 4 * kMiB};
  for (std::uint32_t number = 0; number < 2000; ++number) free(1, key_of(1, number));
  EXPECT_EQ(cluster_[0].status(key_of(1, 0)).stage, Status::Stage::kFreed);
}

TEST_F(ShortHeap, AFreeIsRefusedRatherThanOneForgottenThatAHolderHasMissed) {
  const Key missed = key_of(1, 0);
  ASSERT_EQ(cluster_.put(3, missed), kSuccess);
  reading_ = {400 * kKiB, 0};
  cluster_.should_hold = [](const Letter& letter) { return letter.to == 3; };
  for (std::uint32_t number = 0; number < 1000; ++number) free(0, key_of(1, number));
  EXPECT_EQ(cluster_[0].status(missed).stage, Status::Stage::kFreed);
  EXPECT_EQ(cluster_[0].outcome(free(0, key_of(1, 1000))), ErrorCode::kStoreFull);
  EXPECT_EQ(cluster_[1].status(key_of(1, 1000)).stage, Status::Stage::kAbsent);

  cluster_.should_hold = nullptr;
  cluster_.pass(kTimeout);
  EXPECT_EQ(cluster_.primaries(missed), 0);
  EXPECT_EQ(cluster_[0].outcome(free(0, key_of(1, 1000))), kSuccess);
}

// Node 1 frees a dataset while its holder is away, and restarts. Only node 0 then knows of the
// free.
class MissedFree : public ShortHeap {
 protected:
  int primaries_after(std::uint32_t later_frees) {
    const Key missed = key_of(1, 0);
    EXPECT_EQ(cluster_.put(3, missed), kSuccess);
    cluster_.should_hold = [](const Letter& letter) { return letter.to == 3; };
    free(1, missed);
    for (std::uint32_t number = 1; number <= later_frees; ++number) free(1, key_of(1, number));
    cluster_.restart(1);
    cluster_.restart(2);
    cluster_.should_hold = nullptr;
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

TEST_F(MissedFree, IsNoSuccessOnceARecorderHasNoHeapToPinIt) {
  constexpr std::uint32_t kFrees = 2000;
  cluster_.should_hold = [](const Letter& letter) { return letter.to == 3; };
  std::vector<wire::Tag> tags;
  tags.reserve(kFrees);
  for (std::uint32_t number = 0; number < kFrees; ++number) {
    tags.push_back(free(1, key_of(1, number)));
  }
  cluster_.pass(kTimeout);
  std::uint32_t remembered = 0;
  for (std::uint32_t number = 0; number < kFrees; ++number) {
    const bool is_remembered = cluster_[0].status(key_of(1, number)).stage == Status::Stage::kFreed;
    remembered += is_remembered ? 1 : 0;
    const auto outcome = cluster_[1].outcome(tags[number]);
    ASSERT_TRUE(outcome == ErrorCode::kStoreFull || (outcome == kSuccess && is_remembered));
  }
  EXPECT_EQ(cluster_[1].outcome(tags[500]), kSuccess);
  EXPECT_LT(remembered, 1000);

  // Once the member has heard them all, the recorder has room for pins again.
  cluster_.should_hold = nullptr;
  cluster_.pass(kTimeout);
  cluster_.should_hold = [](const Letter& letter) { return letter.to == 3; };
  EXPECT_EQ(cluster_.finish(1, free(1, key_of(1, kFrees))), kSuccess);
}

// The pins stay until --orphan-time, since the node that would have settled them has restarted.
TEST_F(MissedFree, PinsThatFillAHeapFailNoFreeThatAllHearInTime) {
  reading_ = {400 * kKiB, 0};
  ASSERT_EQ(primaries_after(2000), 0);
  EXPECT_EQ(cluster_[0].outcome(free(0, key_of(2, 0))), kSuccess);
  EXPECT_EQ(cluster_[1].outcome(free(1, key_of(2, 1))), kSuccess);

  cluster_[3].is_paused = true;
  const wire::Tag tag = free(1, key_of(2, 2));
  cluster_.pass(kTimeout / 2);
  cluster_[3].is_paused = false;
  EXPECT_EQ(cluster_.finish(1, tag), kSuccess);
}

// Node 0 ranks first, and the holder so far down that its successors are no recorders.
TEST_F(MissedFree, IsHeardOfThoughTheKeeperHasRestartedAndDeclines) {
  Cluster cluster(8, {.gauge = gauge()});
  std::vector<Address> order;
  for (int number = 0; number < cluster.size(); ++number) order.push_back(node(number));
  std::uint32_t number = 0;
  while (first_ranked(key_of(1, number), order) != node(0)) ++number;
  const Key key = key_of(1, number);
  order = ranked(key, order);
  const auto at = [&](std::size_t place) { return order[place].port - node(0).port; };

  ASSERT_EQ(cluster.put(at(4), key), kSuccess);
  cluster.should_hold = [&](const Letter& letter) { return letter.to == at(4); };
  cluster[0].say(wire::FreeDataset{1000, key});
  ASSERT_EQ(cluster.finish(0, 1000), kSuccess);
  reading_ = {400 * kKiB, 0};
  for (const std::size_t place : {0, 5, 6, 7}) cluster.restart(at(place));
  cluster.should_hold = nullptr;
  cluster.pass(3 * kTimeout);
  EXPECT_EQ(cluster.primaries(key), 0);
}

// Node 0 has cached more datasets than it may borrow keepers, and is next in line to keep
// count of them when their keeper dies.
class HeaplessReader : public ShortHeap {
 protected:
  static constexpr std::uint32_t kCached = 24;

  HeaplessReader() {
    for (std::uint32_t number = 0; keys_.size() < kCached; ++number) {
      const Key key = key_of(1, number);
      if (first_ranked(key, {node(0), node(2)}) == node(0)) continue;
      if (first_ranked(key, {node(0), node(1)}) != node(0)) continue;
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

TEST_F(HeaplessReader, HasItsDoubtsClearedByPrimariesThatAnswer) {
  const std::uint64_t evictable = cluster_[0].usage().bytes;
  cluster_.should_hold = [](const Letter& letter) { return letter.to == 1; };
  PromotionGate& gate = cluster_[0].core().transfer().promotion_gate();
  gate.on_repair(cluster_.now());
  gate.before_taking_room(kGiB, cluster_.now(), kPage);
  cluster_.pass(2 * Cluster::kBeat);
  EXPECT_EQ(cluster_[0].usage().evictable_bytes, 0);
  cluster_.release();
  EXPECT_TRUE(cluster_.pass_until(
      3 * kTimeout, [&] { return cluster_[0].usage().evictable_bytes == evictable; }));
}

TEST_F(ShortHeap, ANodeWithNoneDeclinesToBeAKeeperAndLostPrimariesAreStillMade) {
  reading_ = {400 * kKiB, 0};
  for (std::uint32_t number = 0; number < kKeys; ++number) {
    ASSERT_EQ(cluster_.put(1, key_of(2, number)), kSuccess);
    ASSERT_EQ(cluster_.put(1, key_of(1, number)), kSuccess);
  }
  int declined = 0;
  cluster_.should_hold = [&](const Letter& letter) {
    if (letter.from == 0 && letter.is<Advice>()) {
      declined += first_in(letter.bytes).as<Advice>()->is_declined;
    }
    return false;
  };
  for (std::uint32_t number = 0; number < kKeys; ++number) {
    ASSERT_EQ(cluster_.read(2, key_of(1, number)), kSuccess);
  }
  cluster_.pass(2 * kTimeout);
  EXPECT_GT(declined, 0);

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
