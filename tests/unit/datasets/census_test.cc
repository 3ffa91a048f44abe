// A census asks the members at different moments, so a primary can move past it.
#include <numeric>

#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// Node 0 is the keeper of a dataset whose only copy is on node 1.
class DatasetCensus : public testing::Test {
 protected:
  static Key key_kept_by_node_0() {
    std::uint32_t number = 0;
    while (first_ranked(key_of(1, number), {node(0), node(1), node(2)}) != node(0)) ++number;
    return key_of(1, number);
  }

  DatasetCensus() {
    EXPECT_EQ(cluster_.put(1, key_), kSuccess);
    // Node 1's drain is not to wait for node 0. It asks a former member until that refuses a dial.
    cluster_[1].core().set_roster({node(1), node(2)});
    cluster_.kill(0);
    cluster_[1].say(wire::ListDatasets{1000});
    cluster_.settle();
    cluster_.restart(0);
  }

  // No time passes.
  void move_the_primary_to_node_2() {
    cluster_[1].set_draining(true);
    for (int polls = 0; polls < 10; ++polls) {
      cluster_.settle();
      if (cluster_[1].poll_drain()) return;
    }
    FAIL() << "the drain has not ended";
  }

  const Key key_ = key_kept_by_node_0();
  Cluster cluster_{3};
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
  cluster_.should_hold = [](const Letter& letter) {
    return letter.from != 2 && letter.to != 2 && letter.from != letter.to;
  };
  const wire::Tag open = cluster_[0].open(key_);
  cluster_.settle();
  move_the_primary_to_node_2();
  cluster_.should_hold = nullptr;
  cluster_.restart(1);
  EXPECT_EQ(cluster_.finish(0, open), kSuccess);
}

TEST_F(DatasetCensus, ProvesALossAtOnceIfAllMembersAnswer) {
  cluster_.restart(1);
  EXPECT_EQ(cluster_.finish(0, cluster_[0].open(key_), Duration()), ErrorCode::kObjectLost);
}

// A firewall has forgotten the connections of node 2, which opens the dataset.
class ForgottenReader : public DatasetCensus {
 protected:
  ForgottenReader() {
    cluster_.should_hold = [](const Letter& letter) {
      return (letter.from == 2) != (letter.to == 2);
    };
    cluster_[2].has_dead_links = true;
    open_ = cluster_[2].open(key_);
  }

  wire::Tag open_ = 0;
};

// The holder is polled at beat 4, and TCP gives up 8 ticks and a retransmission timeout later.
TEST_F(ForgottenReader, WaitsForTheConnectionToTheHolderToBeReplaced) {
  cluster_.pass(14 * Cluster::kBeat);
  cluster_[2].has_dead_links = false;
  cluster_.pass(2 * Cluster::kBeat);
  cluster_.release();
  EXPECT_EQ(cluster_.finish(2, open_), kSuccess);
}

TEST_F(ForgottenReader, StillFailsWithinATimeoutIfNoNewConnectionPasses) {
  EXPECT_EQ(cluster_.finish(2, open_, kTimeout - Cluster::kBeat), ErrorCode::kObjectLost);
}

// A hundred nodes, of which only the last in the ranking has the dataset.
class DatasetCrowd : public testing::Test {
 protected:
  static constexpr int kNodes = 100;
  // The holder, the recorders of a free, and the three after it that a keeper asks about frees.
  static constexpr std::size_t kPairsForNode = 2 * kRecordersOfFree;

  DatasetCrowd() {
    std::iota(ranking_.begin(), ranking_.end(), 0);
    std::ranges::sort(ranking_, {}, [this](int number) { return rank_of(key_, node(number)); });
    EXPECT_EQ(cluster_.put(holder(), key_), kSuccess);
  }

  int holder() const { return ranking_.back(); }

  void open_on_all_others() {
    cluster_.should_hold = [this](const Letter& letter) {
      pairs_.insert(std::minmax(letter.from, letter.to));
      return false;
    };
    for (const int number : ranking_) {
      if (number != holder()) opens_[number] = cluster_[number].open(key_);
    }
  }

  const Key key_ = key_of(1);
  Cluster cluster_{kNodes};
  std::array<int, kNodes> ranking_{};
  std::map<int, wire::Tag> opens_;
  std::set<std::pair<int, int>> pairs_;  // That have spoken of datasets.
};

TEST_F(DatasetCrowd, DoesNotGoAllToAllWhenTheHolderPauses) {
  cluster_[holder()].is_paused = true;
  open_on_all_others();
  cluster_.pass(kTimeout * 9 / 20);
  cluster_[holder()].is_paused = false;
  for (const auto& [number, tag] : opens_) EXPECT_EQ(cluster_.finish(number, tag), kSuccess);
  EXPECT_LE(pairs_.size(), kPairsForNode * kNodes);
}

TEST_F(DatasetCrowd, DoesNotGoAllToAllWhenTheDelegatesAreSlowToo) {
  cluster_[holder()].is_paused = true;
  open_on_all_others();
  cluster_.should_hold = [&, note = cluster_.should_hold](const Letter& letter) {
    const auto delegates = std::span(ranking_).first(kRecordersOfFree);
    return note(letter) ||
           (letter.is<wire::DatasetLeads>() && std::ranges::count(delegates, letter.from) > 0);
  };
  cluster_.pass(kTimeout * 13 / 20);
  cluster_[holder()].is_paused = false;
  for (const auto& [number, tag] : opens_) EXPECT_EQ(cluster_.finish(number, tag), kSuccess);
  EXPECT_LE(pairs_.size(), (kPairsForNode + 16) * kNodes);
}

TEST_F(DatasetCrowd, HearsOfALossInTimeWithoutGoingAllToAll) {
  cluster_.kill(holder());
  open_on_all_others();
  cluster_.pass(kTimeout);
  for (const auto& [number, tag] : opens_) {
    EXPECT_EQ(cluster_[number].outcome(tag), ErrorCode::kObjectLost);
  }
  EXPECT_LE(pairs_.size(), kPairsForNode * kNodes);
}

TEST_F(DatasetCrowd, AReaderFindsAHolderThatOnlyItCanReach) {
  const int reader = ranking_[20];
  cluster_.should_hold = [&](const Letter& letter) {
    return letter.from == holder() && letter.to != reader && letter.to != holder();
  };
  EXPECT_EQ(cluster_.read(reader, key_), kSuccess);
}

TEST_F(DatasetCrowd, AReaderThatReachesOnlyTheHolderFindsIt) {
  const int reader = ranking_[20];
  cluster_.should_hold = [&](const Letter& letter) {
    return letter.from == reader && letter.to != reader && letter.to != holder();
  };
  EXPECT_EQ(cluster_.read(reader, key_), kSuccess);
}

}  // namespace
}  // namespace plasmid::datasets
