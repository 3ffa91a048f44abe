// Datasets take no more heap than their node has.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

class DatasetHeap : public testing::Test, private HeapGauge {
 protected:
  static constexpr std::uint64_t kHeap = 400 * kKiB;
  static constexpr std::uint32_t kTooMany = 150;

  std::uint64_t used() { return has_started_ ? 4 * kKiB * cluster_[0].usage().count : 0; }

  bool has_started_ = false;
  Cluster cluster_{1, {.store_bytes = 4 * kMiB, .gauge = this}};

 private:
  void SetUp() override { has_started_ = true; }
  Reading read() override { return {used(), kHeap - std::min(kHeap, used())}; }
  void trim() override {}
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
class ShortHeap : public testing::Test, private HeapGauge {
 protected:
  static constexpr std::uint32_t kKeys = 20;

  wire::Tag free(int number, const Key& key) {
    cluster_[number].say(wire::FreeDataset{next_tag_, key});
    cluster_.settle();
    return next_tag_++;
  }

  Reading reading_{0, 400 * kKiB};
  Cluster cluster_{4, {.gauge = this}};

 private:
  Reading read() override { return reading_; }
  void trim() override {}

  wire::Tag next_tag_ = 1000;
};

TEST_F(ShortHeap, TheOldestFreesAreForgottenButNotOneThatAHolderHasMissed) {
  const Key missed = key_of(1, 0);
  ASSERT_EQ(cluster_.put(3, missed), kSuccess);
  cluster_.should_hold = [](const Letter& letter) { return letter.to == 3; };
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

// Expected to fail: journal/bugs/datasets-free-forgotten-after-a-restart.md.
TEST_F(MissedFree, DISABLED_OutlastsItsNodesRestartOnShortHeaps) {
  EXPECT_EQ(primaries_after(2000), 0);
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
