// When a node has joined and caught up, and whom members keep dialing.
#include <gtest/gtest.h>

#include "unit/membership/cluster.h"

namespace plasmid::membership {
namespace {

class CatchingUp : public testing::Test {
 protected:
  static constexpr Duration kLong = 10 * Cluster::kTimeout;
  static constexpr Duration kSoon = Cluster::kTimeout / 5;

  void start(int node, int seed) { cluster_.start(node).join({Cluster::address(seed)}); }
  void start_all(int first, int count) {
    for (int node = first; node < first + count; ++node) start(node, first);
    cluster_.run(kLong);
  }
  Duration until_joined(int node) {
    return cluster_.run_until([&] { return cluster_[node].has_joined(); }, kLong);
  }

  Cluster cluster_;
};

TEST_F(CatchingUp, NodesJoinOnlyOnceTheirSeedHasStarted) {
  start(1, 0);
  start(2, 0);
  EXPECT_EQ(until_joined(1), Duration::max());
  start(0, 0);
  EXPECT_LE(until_joined(1), Cluster::kTimeout / 2);
  EXPECT_EQ(cluster_[1].members().size(), 3);
}

TEST_F(CatchingUp, ANodeWhoseOnlySeedIsRemovedFoundsTheCluster) {
  start_all(0, 1);
  cluster_.vanish(0);
  start(1, 0);
  EXPECT_EQ(until_joined(1), Duration::max());
  cluster_[1].expect_if_seed(Cluster::address(0));
  cluster_[1].remove(Cluster::address(0));
  EXPECT_LE(until_joined(1), kSoon);
}

TEST_F(CatchingUp, ANewClustersFirstNodeIsNotTakenForAMemberThatLeft) {
  cluster_.has_strangers = true;
  start_all(0, 3);
  cluster_.leave(2);
  cluster_.start(2);
  cluster_.run(kLong);
  EXPECT_TRUE(cluster_[2].members().empty());
}

TEST_F(CatchingUp, AMemberThatHasLeftIsFoundAgainThoughItsSeedIsAway) {
  start_all(0, 5);
  cluster_.leave(0);
  cluster_.leave(1);
  cluster_.run(kLong);
  start(1, 0);
  EXPECT_LE(until_joined(1), kSoon);
}

TEST_F(CatchingUp, ARestartedSeedKnowsAllMembersAsItJoinsHoweverManyHaveVanished) {
  start_all(0, 63);
  cluster_.leave(0);
  cluster_.run(kLong);
  for (int node = 3; node < 63; ++node) cluster_.vanish(node);
  cluster_.run(kLong);
  start(0, 0);
  EXPECT_LE(until_joined(0), kSoon);
  EXPECT_EQ(cluster_[0].members().size(), 63);
}

TEST_F(CatchingUp, ANodeIsNotCaughtUpWhileOthersAreSilentButIsIfTheyHaveStopped) {
  start_all(0, 2);
  EXPECT_TRUE(cluster_[1].is_caught_up());
  cluster_.pause(0, 2 * kLong);
  cluster_.run(kLong);
  EXPECT_FALSE(cluster_[1].is_caught_up());
  EXPECT_NE(cluster_[1].not_caught_up().message.find("10.0.0.0:7000"), std::string::npos);
  cluster_.run(2 * kLong);
  EXPECT_TRUE(cluster_[1].is_caught_up());
  cluster_.leave(0);
  cluster_.run(kLong);
  EXPECT_TRUE(cluster_[1].is_caught_up());
}

TEST_F(CatchingUp, AnotherClustersNodeAtADeadMembersAddressIsOnlySilence) {
  cluster_.has_strangers = true;
  start_all(0, 3);
  start_all(10, 2);
  cluster_.vanish(2);
  start(2, 10);
  cluster_.run(kLong);
  EXPECT_EQ(cluster_.state(0, 2), State::kDown);
  EXPECT_EQ(cluster_[0].members().size(), 3);
  EXPECT_EQ(cluster_[10].members().size(), 3);
}

TEST_F(CatchingUp, AnotherClustersNodeAtADepartedSeedsAddressIsOnlySilence) {
  cluster_.has_strangers = true;
  start_all(0, 3);
  start_all(10, 2);
  cluster_.leave(0);
  cluster_.start(0).join({Cluster::address(0), Cluster::address(10)});
  cluster_.run(kLong);
  EXPECT_EQ(cluster_.state(1, 0), State::kGone);
  EXPECT_EQ(cluster_[1].members().size(), 3);
  EXPECT_EQ(cluster_[10].members().size(), 3);
}

TEST_F(CatchingUp, ASeedIsFoundAgainThoughItsOptionsHaveChanged) {
  start_all(0, 3);
  for (const std::vector<Address>& seeds :
       {std::vector<Address>{}, {Cluster::address(0), Cluster::address(9)}}) {
    const Acquaintances known = cluster_[0].acquaintances();
    cluster_.leave(0);
    cluster_.run(kLong);
    cluster_.start(0).join(seeds);
    cluster_[0].recall(known);
    cluster_.run(kSoon);
    EXPECT_EQ(cluster_.state(0, 2), State::kUp);
  }
}

TEST_F(CatchingUp, ASeedIsFoundAgainThoughItsPeersHaveGrown) {
  cluster_.has_strangers = true;  // Node 1 is no seed, and refuses it until it has the view.
  cluster_.start_listed(2);
  start(5, 0);
  cluster_.run(kLong);
  const Acquaintances known = cluster_[0].acquaintances();
  for (const int node : {0, 1}) cluster_.leave(node);
  const std::array peers{Cluster::address(0), Cluster::address(1), Cluster::address(2)};
  for (const int node : {0, 1, 2}) cluster_.start(node).expect(peers);
  cluster_[0].recall(known);
  cluster_.run(kLong);
  EXPECT_EQ(cluster_.state(2, 5), State::kUp);
}

TEST_F(CatchingUp, AMemberIsFoundAgainByNodesThatCameAfterItLeft) {
  start_all(0, 2);
  cluster_.leave(1);
  start(2, 0);
  cluster_.run(kLong);
  cluster_.leave(0);
  start(1, 0);
  EXPECT_LE(until_joined(1), kSoon);
}

TEST_F(CatchingUp, AMemberThatBecomesTheSeedStaysInItsCluster) {
  cluster_.has_strangers = true;  // It refuses members' dials until it has the view.
  start_all(0, 20);
  const Acquaintances known = cluster_[1].acquaintances();
  cluster_.leave(1);
  start(1, 1);
  cluster_[1].recall(known);
  EXPECT_LE(until_joined(1), kSoon);
  EXPECT_EQ(cluster_[1].members().size(), 20);
}

TEST_F(CatchingUp, AListedMemberThatBecomesTheSeedWaitsForItsClusterBehindACut) {
  cluster_.has_strangers = true;
  cluster_.start_listed(3);
  cluster_.run(kLong);
  const Acquaintances known = cluster_[1].acquaintances();
  cluster_.reaches = [](int from, int to) { return from != 1 && to != 1; };
  cluster_.kill(1);
  start(1, 1);
  cluster_[1].recall(known);
  EXPECT_EQ(until_joined(1), Duration::max());
  cluster_.reaches = [](int, int) { return true; };
  EXPECT_LE(until_joined(1), kSoon);
  EXPECT_EQ(cluster_[1].members().size(), 3);
}

TEST_F(CatchingUp, AMemberThatMovesToAnotherClusterBringsNobodyAlong) {
  cluster_.has_strangers = true;
  start_all(0, 3);
  start_all(10, 2);
  for (const std::vector<Address>& seeds :
       {std::vector{Cluster::address(10)}, {Cluster::address(2), Cluster::address(10)}}) {
    const Acquaintances known = cluster_[1].acquaintances();
    cluster_.leave(2);
    cluster_.start(2).join(seeds);
    cluster_[2].recall(known);
    cluster_.run(kLong);
    EXPECT_EQ(cluster_[10].members().size(), 3);
  }
}

TEST_F(CatchingUp, AMemberThatMovesBringsNoNodeThatHadJoinedThroughIt) {
  cluster_.has_strangers = true;
  start_all(0, 2);
  start(2, 1);
  start_all(10, 2);
  const Acquaintances known = cluster_[1].acquaintances();
  cluster_.leave(1);
  cluster_.start(1).join({Cluster::address(1), Cluster::address(10)});
  cluster_[1].recall(known);
  cluster_.run(kLong);
  EXPECT_EQ(cluster_[10].members().size(), 3);
}

TEST_F(CatchingUp, AMemberThatSeedsANewClusterDoesNotMakeItMissTheOldOne) {
  cluster_.has_strangers = true;
  start_all(0, 3);
  const Acquaintances known = cluster_[1].acquaintances();
  cluster_.leave(1);
  for (const int node : {0, 2}) cluster_.vanish(node);
  start(1, 1);
  cluster_[1].recall(known);
  start(5, 1);
  cluster_.run(kLong);
  EXPECT_TRUE(cluster_[5].is_caught_up());
  EXPECT_EQ(cluster_[5].view().members().size(), 2);
}

class ALoneSeed : public CatchingUp {
 protected:
  void restart_in_a_cut() {
    start_all(0, 2);
    const Acquaintances known = cluster_[0].acquaintances();
    cluster_.reaches = [](int, int) { return false; };
    cluster_.kill(0);
    start(0, 0);
    cluster_[0].recall(known);
    ASSERT_EQ(until_joined(0), Duration::max());
  }
};

TEST_F(ALoneSeed, ThatRestartsInACutJoinsOnlyAfterTheHeal) {
  restart_in_a_cut();
  EXPECT_NE(cluster_[0].not_caught_up().message.find("10.0.0.1:7000"), std::string::npos);
  cluster_.reaches = [](int, int) { return true; };
  EXPECT_LE(until_joined(0), kSoon);
  EXPECT_EQ(cluster_[0].members().size(), 2);
}

TEST_F(ALoneSeed, RemembersWhomItMetThoughItNeverJoined) {
  for (const int node : {0, 1}) start(node, 0);
  cluster_.run(kSoon);
  ASSERT_FALSE(cluster_[0].has_joined());
  cluster_.reaches = [](int, int) { return false; };
  const Acquaintances known = cluster_[0].acquaintances();
  cluster_.kill(0);
  start(0, 0);
  cluster_[0].recall(known);
  EXPECT_EQ(until_joined(0), Duration::max());
}

TEST_F(ALoneSeed, AnswersAloneOnceItsAcquaintancesAreRemoved) {
  restart_in_a_cut();
  cluster_[0].expect_if_seed(Cluster::address(1));
  EXPECT_TRUE(cluster_[0].remove(Cluster::address(1)));
  cluster_.run(kLong);
  EXPECT_TRUE(cluster_[0].is_caught_up());
  EXPECT_TRUE(cluster_[0].acquaintances().members.empty());
}

TEST_F(ALoneSeed, WaitsForItsAcquaintancesThoughItIsNowToldOfNoSeed) {
  start_all(0, 2);
  const Acquaintances known = cluster_[0].acquaintances();
  cluster_.reaches = [](int, int) { return false; };
  cluster_.kill(0);
  cluster_.start(0).join({});
  cluster_[0].recall(known);
  EXPECT_EQ(until_joined(0), Duration::max());
}

TEST_F(CatchingUp, ASeedThatRestartsInACutWithANewNodeMissesTheOtherSeed) {
  const std::vector seeds{Cluster::address(0), Cluster::address(1)};
  for (const int node : {0, 1}) cluster_.start(node).join(seeds);
  cluster_.run(kLong);
  const Acquaintances known = cluster_[0].acquaintances();
  cluster_.reaches = [](int from, int to) { return from != 1 && to != 1; };
  cluster_.kill(0);
  for (const int node : {0, 2}) cluster_.start(node).join(seeds);
  cluster_[0].recall(known);
  cluster_.run(kLong);
  for (const int node : {0, 2}) {
    ASSERT_TRUE(cluster_[node].is_caught_up());
    EXPECT_EQ(missed(cluster_[node].view(), {}), std::vector{Cluster::address(1)});
  }
  cluster_.reaches = [](int, int) { return true; };
  cluster_.run(kLong);
  EXPECT_TRUE(cluster_.is_whole());
}

TEST_F(ALoneSeed, FoundsANewClusterIfNoAcquaintanceRuns) {
  start_all(0, 20);
  const Acquaintances known = cluster_[0].acquaintances();
  for (int node = 0; node < 20; ++node) cluster_.kill(node);
  start(0, 0);
  cluster_[0].recall(known);
  EXPECT_LE(until_joined(0), Cluster::kTimeout / 2);
  EXPECT_EQ(cluster_[0].members().size(), 1);
}

}  // namespace
}  // namespace plasmid::membership
