// A census asks the members at different moments, so a primary can move past it.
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

}  // namespace
}  // namespace plasmid::datasets
