// Whole clusters of views, under faults.
#include <gmock/gmock.h>

#include "unit/membership/cluster.h"

namespace plasmid::membership {
namespace {

constexpr Duration kT = Cluster::kTimeout;
constexpr Duration kTick = Cluster::kTick;

class Members : public testing::Test {
 protected:
  void start(int count) {
    count_ = count;
    cluster_.start_all(count);
    ASSERT_LE(until_whole(), kT);
    cluster_.run(kT);
  }
  Duration until_whole() {
    return cluster_.run_until([&] { return cluster_.is_whole(); }, 5 * kT);
  }
  Duration until_all_have(int member, State state) {
    return cluster_.run_until([&] { return cluster_.all_have(member, state); }, 5 * kT);
  }
  // Whether any node finds any member down in that time.
  bool is_any_found_down(Duration length) {
    const auto is_any_down = [&] {
      for (int viewer = 0; viewer < count_; ++viewer) {
        for (int member = 0; member < count_; ++member) {
          if (cluster_.state(viewer, member) >= State::kDown) return true;
        }
      }
      return false;
    };
    return cluster_.run_until(is_any_down, length) != Duration::max();
  }
  void split(std::function<bool(int)> side) {
    cluster_.reaches = [side](int from, int to) { return side(from) == side(to); };
  }
  void heal() {
    split([](int) { return true; });
  }

  Cluster cluster_;
  int count_ = 0;
};

class MembersOfAnySize : public Members, public testing::WithParamInterface<int> {
  void SetUp() override { start(GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(Nodes, MembersOfAnySize, testing::Values(2, 3, 4, 7, 60));

TEST_P(MembersOfAnySize, AllKnowOfADeathWithinATimeout) {
  cluster_.vanish(1);
  EXPECT_LE(until_all_have(1, State::kDown), kT);
}

TEST_P(MembersOfAnySize, TheLastSurvivorFindsAllOthersDown) {
  for (int node = 1; node < count_; ++node) cluster_.kill(node);
  for (int node = 1; node < count_; ++node) EXPECT_LE(until_all_have(node, State::kDown), 2 * kT);
}

TEST_P(MembersOfAnySize, NobodyIsFoundDownForPausesAndCutsOfHalfATimeout) {
  for (int phase = 0; phase < 8; ++phase) {
    cluster_.pause(1, kT / 2);
    ASSERT_FALSE(is_any_found_down(kT + (kTick / 4)));
    split([](int node) { return node == 1; });
    ASSERT_FALSE(is_any_found_down(kT / 2));
    heal();
    ASSERT_FALSE(is_any_found_down(kT));
  }
}

TEST_P(MembersOfAnySize, ANodeThatWasCutOffForLongIsSoonUpAgain) {
  split([](int node) { return node == 1; });
  cluster_.run(10 * kT);
  EXPECT_EQ(cluster_.state(0, 1), State::kDown);
  heal();
  EXPECT_LE(until_whole(), 3 * kTick);
}

TEST_P(MembersOfAnySize, ARestartProvesTheOldIncarnationGone) {
  const std::uint64_t old = cluster_[1].incarnation();
  cluster_.kill(1);
  cluster_.run(kT);
  cluster_.start(1);
  EXPECT_LE(until_whole(), 3 * kTick);
  EXPECT_TRUE(cluster_[0].view().is_gone(Cluster::address(1), old));
}

TEST_P(MembersOfAnySize, ARestartAlsoEndsTheIncarnationThatHadRejoined) {
  cluster_.record(1, wire::LifeFate::kRemoved);
  until_whole();
  const std::uint64_t rejoined = cluster_[1].incarnation();
  cluster_.kill(1);
  cluster_.start(1);
  EXPECT_LE(until_whole(), 3 * kTick);
  EXPECT_TRUE(cluster_[0].view().is_gone(Cluster::address(1), rejoined));
}

TEST_P(MembersOfAnySize, ANewLifeThatTakesTheNameEndsNothing) {
  const std::uint64_t old = cluster_[1].incarnation();
  cluster_.vanish(1);
  cluster_.run(kT);
  cluster_.start(1);
  EXPECT_LE(until_whole(), kT);
  cluster_.run(10 * kT);
  EXPECT_FALSE(cluster_[0].view().is_gone(Cluster::address(1), old));
}

TEST_P(MembersOfAnySize, ANodeThatTheCatalogCannotTellLearnsByGossip) {
  cluster_.hears_catalog = [](int node) { return node != 0; };
  cluster_.start(count_);
  EXPECT_LE(until_whole(), kT);
  cluster_.vanish(1);
  cluster_.record(1, wire::LifeFate::kRetired);
  cluster_.run(kT);
  EXPECT_FALSE(cluster_[0].view().members().contains(Cluster::address(1)));
}

TEST_P(MembersOfAnySize, ARetiredMemberIsNotDialedAndIsUpOnceItIsTakenBack) {
  split([](int node) { return node == 1; });
  ASSERT_LE(cluster_.run_until([&] { return cluster_.state(0, 1) == State::kDown; }, kT), kT);
  cluster_.record(1, wire::LifeFate::kRetired);
  cluster_.run(kT);
  EXPECT_EQ(cluster_[0].members().size(), count_ - 1);
  const std::uint64_t dials = cluster_[0].dials();
  cluster_.run(kT);
  EXPECT_EQ(cluster_[0].dials(), dials);
  EXPECT_FALSE(cluster_[0].view().is_gone(Cluster::address(1), cluster_[1].incarnation()));
  heal();
  cluster_.record(1, wire::LifeFate::kMember);
  EXPECT_LE(until_whole(), kT);
}

TEST_P(MembersOfAnySize, ALeaveIsKnownAtOnceAndTheAddressCanBeUsedAgain) {
  cluster_.leave(1);
  EXPECT_LE(until_all_have(1, State::kGone), kTick);
  cluster_.start(1);
  EXPECT_LE(until_whole(), 2 * kTick);
}

TEST_P(MembersOfAnySize, ALivingNodeThatIsRemovedRejoinsAsANewIncarnation) {
  const std::uint64_t old = cluster_[1].incarnation();
  cluster_.record(1, wire::LifeFate::kRemoved);
  EXPECT_LE(until_whole(), 3 * kTick);
  EXPECT_NE(cluster_[1].incarnation(), old);
  EXPECT_TRUE(cluster_[count_ - 1].view().is_gone(Cluster::address(1), old));
}

TEST_F(Members, ANodeOnItsOwnIsNeverWoken) {
  cluster_.start(0);
  cluster_.run(kT);
  EXPECT_EQ(cluster_[0].deadline(), kNever);
  EXPECT_EQ(cluster_.counts(0).packets, 0);
}

TEST_F(Members, HundredsJoinAndThenHaveFewLinks) {
  cluster_.start_all(300);
  EXPECT_LE(until_whole(), 4 * kTick);
  cluster_.run(kT);
  std::vector<Cluster::Counts> before;
  for (int node = 0; node < 300; ++node) before.push_back(cluster_.counts(node));
  cluster_.run(kT);
  for (int node = 0; node < 300; ++node) {
    ASSERT_LE(cluster_.links(node), 2 * kRings);
    const std::uint64_t heartbeats = 2 * kRings * kTicksPerTimeout / kHeartbeatEvery;
    ASSERT_LE(cluster_.counts(node).packets - before[node].packets, heartbeats);
    ASSERT_LE(cluster_.counts(node).bytes - before[node].bytes, 32 * heartbeats);
  }
}

TEST_F(Members, AllKnowOfATenthThatDiesAtOnceWithinATimeout) {
  start(300);
  for (int node = 0; node < 300; node += 10) cluster_.vanish(node);
  cluster_.run(kT);
  for (int node = 0; node < 300; ++node) {
    EXPECT_TRUE(cluster_.all_have(node, node % 10 == 0 ? State::kDown : State::kUp)) << node;
  }
}

TEST_F(Members, ANodeThatSomeCanReachIsNeverFoundDown) {
  start(20);
  for (int friends = 2; friends < 20; friends += 4) {
    cluster_.reaches = [=](int from, int to) { return from != 1 || to == friends; };
    cluster_.run(3 * kT);
    ASSERT_FALSE(is_any_found_down(3 * kT)) << friends;
  }
  cluster_.vanish(1);
  EXPECT_LE(until_all_have(1, State::kDown), 2 * kT);
}

TEST_F(Members, OneCutPathMakesNobodyDown) {
  start(4);
  for (int other = 1; other < 4; ++other) {
    cluster_.reaches = [=](int from, int to) { return from != 0 || to != other; };
    ASSERT_FALSE(is_any_found_down(5 * kT));
  }
}

TEST_F(Members, AllHearOfASilentOwnerAndOfItsReturn) {
  start(20);
  const auto is_marked = [&] {
    return cluster_[19].view().find(Cluster::address(0))->record.has(Record::kSilentOwner);
  };
  cluster_[0].note_silent_owner();
  cluster_.run(2 * kTick);
  EXPECT_TRUE(is_marked());
  cluster_.run(kT / 2);
  EXPECT_FALSE(is_marked());
}

TEST_F(Members, ACrowdOfSlowConnectionsMarksANodeAsCongestedForAWhile) {
  start(20);
  const auto connect = [&](int count) {
    while (count-- > 0) cluster_[0].note_slow_connection();
    cluster_.run(kT);
    return cluster_[19].is_congested(Cluster::address(0));
  };
  EXPECT_FALSE(connect(30));
  EXPECT_FALSE(connect(30));
  EXPECT_TRUE(connect(60));
  EXPECT_FALSE(cluster_[19].is_congested(Cluster::address(1)));
  EXPECT_TRUE(cluster_[0].is_congested(Cluster::address(1)));
  cluster_.run(2 * kT);
  EXPECT_FALSE(connect(0));
}

TEST_F(Members, ANodeIsOverloadedOnlyWhileItsTimersAreLate) {
  start(20);
  EXPECT_FALSE(cluster_[0].is_overloaded());
  cluster_.pause(0, kT / 2);
  cluster_.run((kT / 2) + kTick);
  EXPECT_TRUE(cluster_[0].is_overloaded());
  cluster_.run(4 * kTick);
  EXPECT_FALSE(cluster_[0].is_overloaded());
}

TEST_F(Members, ANodeThatIsBehindAccusesNobody) {
  start(2);
  cluster_.vanish(1);
  for (int i = 0; i < 40; ++i) {
    cluster_.pause(0, 2 * kTick);
    cluster_.run((2 * kTick) + (kTick / 8));
  }
  EXPECT_EQ(cluster_[0].view().find(Cluster::address(1))->record.accusers, 0);
  EXPECT_LE(until_all_have(1, State::kDown), kT);
}

TEST_F(Members, HalvesThatWereLongApartMergeAndNeitherLosesItsOwn) {
  cluster_.start_all(count_ = 80);
  ASSERT_LE(until_whole(), kT);
  cluster_.kill(0);
  split([](int node) { return node % 2 == 0; });
  cluster_.run(50 * kT);
  EXPECT_EQ(cluster_.state(1, 2), State::kDown);
  heal();
  const auto is_whole = [&] {
    for (int node = 3; node < count_; ++node)
      EXPECT_NE(cluster_.state(node, node - 2), State::kDown);
    return cluster_.is_whole();
  };
  EXPECT_LE(cluster_.run_until(is_whole, kT), 4 * kTick);
}

TEST_F(Members, DialsStayWithinTheirBudgetWhenAllOthersRefuse) {
  cluster_.start(0);
  for (std::uint32_t node = 1; node < 1000; ++node)
    cluster_[0].learn({.incarnation = node, .term = node, .address = Cluster::address(int(node))});
  cluster_.run(kT);
  EXPECT_LE(cluster_[0].dials(), 11 * kDialsPerSecond);
  cluster_.run(10 * kT);
  const std::uint64_t before = cluster_[0].dials();
  cluster_.run(kT);
  EXPECT_LE(cluster_[0].dials() - before, kTicksPerTimeout);
}

TEST_F(Members, ANodeIsNotCaughtUpWhileOthersAreSilentButIsIfTheyHaveStopped) {
  start(2);
  EXPECT_TRUE(cluster_[1].is_caught_up());
  cluster_.pause(0, 20 * kT);
  cluster_.run(10 * kT);
  EXPECT_FALSE(cluster_[1].is_caught_up());
  cluster_.run(20 * kT);
  EXPECT_TRUE(cluster_[1].is_caught_up());
  cluster_.leave(0);
  cluster_.run(10 * kT);
  EXPECT_TRUE(cluster_[1].is_caught_up());
}

TEST_F(Members, RefusedDialsAreSilenceToANodeThatCannotReachTheCatalog) {
  start(2);
  cluster_.kill(0);
  cluster_.run(2 * kT);
  EXPECT_TRUE(cluster_[1].is_caught_up());
  cluster_[1].set_catalog_away_since(cluster_.now());
  cluster_.run(2 * kT);
  EXPECT_FALSE(cluster_[1].is_caught_up());
}

TEST_F(Members, OnlyThoseThatWentWithTheCatalogMakeANodeOutOfTouch) {
  start(12);
  for (int node = 5; node < 12; ++node) cluster_.vanish(node);
  cluster_.run(5 * kT);
  EXPECT_FALSE(cluster_[0].is_long_out_of_touch());
  cluster_[0].set_catalog_away_since(cluster_.now());
  cluster_.run(2 * kT);
  EXPECT_FALSE(cluster_[0].is_long_out_of_touch());
  split([](int node) { return node < 4; });
  cluster_.run(2 * kT);
  EXPECT_TRUE(cluster_[0].is_long_out_of_touch());
}

TEST_F(Members, DrainingAndRoomReachEveryNode) {
  start(40);
  cluster_[1].set_draining(true);
  cluster_[2].set_room(5000);
  EXPECT_LE(until_all_have(1, State::kDraining), kTick);
  cluster_.run(2 * kT);
  EXPECT_EQ(cluster_[39].view().find(Cluster::address(2))->room(), 4096);
}

TEST(Churn, LeavesEveryViewBounded) {
  Cluster cluster(16);
  cluster.start_all(10);
  for (int node = 10; node < 200; ++node) {
    cluster.start(node);
    cluster.run(2 * kTick);
    node % 2 == 0 ? cluster.leave(node) : cluster.kill(node);
    if (node % 2 == 1) cluster.record(node, wire::LifeFate::kRetired);
  }
  cluster.run(3 * kT);
  EXPECT_TRUE(cluster.is_whole());
  for (int node = 0; node < 10; ++node) {
    EXPECT_EQ(cluster[node].view().members().size() + cluster[node].view().retired().size(),
              10 + 16);
    EXPECT_EQ(cluster[node].view().digest(), cluster[0].view().digest());
  }
}

}  // namespace
}  // namespace plasmid::membership
