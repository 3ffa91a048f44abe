// A name is found while any holder is in reach, and a crowd of readers shares the search.
#include <numeric>

#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// The only copy is on node 1.
class DatasetCensus : public testing::Test {
 protected:
  DatasetCensus() {
    EXPECT_EQ(cluster_.put(1, key_), kSuccess);
    cluster_[1].core().set_roster({node(1), node(2)});  // Its drain is not to wait for node 0.
  }

  void move_the_primary_to_node_2() { ASSERT_TRUE(cluster_.drain(1, 2 * Cluster::kBeat)); }

  const Key key_ = key_of(1);
  Cluster cluster_{3, {.keeps_view = false}};
};

TEST_F(DatasetCensus, ThatFoundOnlyADrainedNodeIsNoProofOfALoss) {
  cluster_[0].files().is_stalled = true;
  const wire::Tag open = cluster_[0].open(key_);
  cluster_.settle();
  move_the_primary_to_node_2();
  cluster_.kill(1);
  cluster_.settle();
  cluster_[0].files().is_stalled = false;
  EXPECT_EQ(cluster_.finish(0, open), kSuccess);
}

TEST_F(DatasetCensus, ThatAPrimaryHasMovedPastIsNoProofOfALoss) {
  cluster_.is_stalled = [](int from, int to) { return from != 2 && to != 2; };
  const wire::Tag open = cluster_[0].open(key_);
  cluster_.settle();
  move_the_primary_to_node_2();
  cluster_.is_stalled = nullptr;
  cluster_.restart(1);
  EXPECT_EQ(cluster_.finish(0, open), kSuccess);
}

TEST_F(DatasetCensus, ProvesALossAtOnceIfAllMembersAnswer) {
  cluster_.restart(1);
  EXPECT_EQ(cluster_.finish(0, cluster_[0].open(key_), 2 * Cluster::kBeat), ErrorCode::kObjectLost);
}

// A firewall has forgotten the connections of node 2, which opens the dataset.
class ForgottenReader : public DatasetCensus {
 protected:
  ForgottenReader() {
    cluster_.is_stalled = [](int from, int to) { return from == 2 || to == 2; };
    open_ = cluster_[2].open(key_);
  }

  wire::Tag open_ = 0;
};

TEST_F(ForgottenReader, WaitsForTheConnectionToTheHolderToBeReplaced) {
  cluster_.pass(16 * Cluster::kBeat);
  cluster_.is_stalled = nullptr;
  EXPECT_EQ(cluster_.finish(2, open_), kSuccess);
}

TEST_F(ForgottenReader, StillFailsWithinATimeoutIfNoNewConnectionPasses) {
  EXPECT_EQ(cluster_.finish(2, open_, kTimeout - Cluster::kBeat), ErrorCode::kObjectLost);
}

// A hundred nodes, of which only one has the dataset.
class DatasetCrowd : public testing::Test {
 protected:
  static constexpr int kNodes = 100;
  // The holder, the delegates, and a few to spare.
  static constexpr std::size_t kPairsForNode = 2 * Census::kDelegates;

  DatasetCrowd() {
    std::iota(ranking_.begin(), ranking_.end(), 0);
    EXPECT_EQ(cluster_.put(holder(), key_), kSuccess);
    std::ranges::sort(std::span(ranking_).first(kNodes - 1), {}, [this](int number) {
      return rank_of(cluster_.name_for(key_), node(number));
    });
  }

  int holder() const { return ranking_.back(); }

  void open_on_all_others() {
    for (const int number : ranking_) {
      if (number != holder()) opens_[number] = cluster_[number].open(key_);
    }
  }

  const Key key_ = key_of(1);
  Cluster cluster_{kNodes};
  std::array<int, kNodes> ranking_{};
  std::map<int, wire::Tag> opens_;
};

TEST_F(DatasetCrowd, DoesNotGoAllToAllWhenTheHolderPauses) {
  cluster_[holder()].is_paused = true;
  open_on_all_others();
  cluster_.pass(kTimeout * 9 / 20);
  cluster_[holder()].is_paused = false;
  for (const auto& [number, tag] : opens_) EXPECT_EQ(cluster_.finish(number, tag), kSuccess);
  EXPECT_LE(cluster_.pairs.size(), kPairsForNode * kNodes);
}

TEST_F(DatasetCrowd, DoesNotGoAllToAllWhenTheDelegatesAreSlowToo) {
  cluster_[holder()].is_paused = true;
  open_on_all_others();
  cluster_.should_hold = [&](const Letter& letter) {
    const auto delegates = std::span(ranking_).first(Census::kDelegates);
    return letter.is<wire::DatasetLeads>() && std::ranges::count(delegates, letter.from) > 0;
  };
  cluster_.pass(kTimeout * 13 / 20);
  cluster_[holder()].is_paused = false;
  for (const auto& [number, tag] : opens_) EXPECT_EQ(cluster_.finish(number, tag), kSuccess);
  EXPECT_LE(cluster_.pairs.size(), (kPairsForNode + 16) * kNodes);
}

TEST_F(DatasetCrowd, HearsOfALossInTimeWithoutGoingAllToAll) {
  cluster_.kill(holder());
  open_on_all_others();
  cluster_.pass(kTimeout);
  for (const auto& [number, tag] : opens_) {
    EXPECT_EQ(cluster_[number].outcome(tag), ErrorCode::kObjectLost);
  }
  EXPECT_LE(cluster_.pairs.size(), kPairsForNode * kNodes);
}

TEST_F(DatasetCrowd, AReaderFindsAHolderThatOnlyItCanReach) {
  const int reader = ranking_[20];
  cluster_.is_stalled = [&](int from, int to) { return from == holder() && to != reader; };
  EXPECT_EQ(cluster_.read(reader, key_), kSuccess);
}

TEST_F(DatasetCrowd, AReaderThatReachesOnlyTheHolderFindsIt) {
  const int reader = ranking_[20];
  cluster_.is_stalled = [&](int from, int to) { return from == reader && to != holder(); };
  EXPECT_EQ(cluster_.read(reader, key_), kSuccess);
}

TEST_F(DatasetCrowd, AReaderThatReachesOnlyACachedCopyFindsIt) {
  const int reader = ranking_[20];
  const int cache = ranking_[60];
  ASSERT_EQ(cluster_.read(cache, key_), kSuccess);
  cluster_.is_stalled = [&](int from, int to) { return from == reader && to != cache; };
  EXPECT_EQ(cluster_.read(reader, key_), kSuccess);
}

}  // namespace
}  // namespace plasmid::datasets
