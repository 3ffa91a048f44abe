// Answers that depend on members which are silent.
#include "unit/datasets/cluster.h"
#include "wire/job_calls.h"

namespace plasmid::datasets {
namespace {

constexpr wire::Tag kCall = 1000;
constexpr int kMembers = 4;

// The parameter is the founder of a dataset. Only the next node has room for its second copy.
class LackingCopy : public testing::TestWithParam<int> {
 protected:
  LackingCopy() {
    cluster_.pass(kTimeout);
    for (const int full : {bystander_, (founder_ + 3) % kMembers}) cluster_[full].fill();
  }

  void put() {
    ASSERT_EQ(cluster_.put(founder_, key_of(2), 300 * kKiB), kSuccess);
    ASSERT_TRUE(cluster_[holder_].has_primary(key_of(2)));
  }
  const membership::View& view_of(int member) {
    return cluster_[member].core().membership().view();
  }
  bool finds_suspect(int member) {
    return cluster_.pass_until(kTimeout,
                               [&] { return view_of(founder_).find(node(member))->is_suspect(); });
  }

  Cluster cluster_{kMembers};
  const int founder_ = GetParam();
  const int holder_ = (founder_ + 1) % kMembers;
  const int bystander_ = (founder_ + 2) % kMembers;
};

INSTANTIATE_TEST_SUITE_P(Founders, LackingCopy, testing::Range(0, kMembers));

TEST_P(LackingCopy, FailsNoListOfHoldersForAMemberThatIsOnlySuspect) {
  put();
  cluster_.restart(holder_);
  cluster_[holder_].fill();
  cluster_.pass(kTimeout);
  cluster_[bystander_].is_paused = true;
  ASSERT_TRUE(finds_suspect(bystander_));
  const wire::Named named = wire::named_by(cluster_.name_for(key_of(2)));
  cluster_[founder_].say(wire::Locate{named.share, kCall}, Items<wire::Locate>{named.number});
  EXPECT_EQ(cluster_.finish(founder_, kCall), kSuccess);
}

// Node 0 has made a dataset of one copy, and is down.
class OnlyHolder : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.pass(kTimeout);
    ASSERT_EQ(cluster_.put(0, key_of(1)), kSuccess);
    cluster_[0].is_paused = true;
    cluster_.pass(2 * kTimeout);
    Transfer& transfer = cluster_[1].core().transfer();
    const PeerId heir = transfer.roster().shares().steward_at(node(0));
    heir_ = transfer.peers().address(heir).port - node(0).port;
    caller_ = heir_ == 1 ? 2 : 1;
    locate(kCall + 1);
    ASSERT_EQ(cluster_.finish(caller_, kCall + 1), ErrorCode::kNodeUnreachable);
  }

  void locate(wire::Tag tag = kCall) {
    const wire::Named named = wire::named_by(cluster_.name_for(key_of(1)));
    cluster_[caller_].say(wire::Locate{named.share, tag}, Items<wire::Locate>{named.number});
    cluster_.settle();
  }

  Cluster cluster_{kMembers};
  int heir_ = 0;
  int caller_ = 0;
};

TEST_F(OnlyHolder, IsNamedThoughItsHeirsAnswerIsFromBeforeItsReturn) {
  cluster_.is_stalled = [&](int from, int to) { return to == caller_ && from == heir_; };
  locate();
  cluster_[0].is_paused = false;
  cluster_.is_stalled = [&](int from, int to) {
    return to == caller_ && (from == heir_ || from == 0);
  };
  const membership::View& view = cluster_[caller_].core().membership().view();
  ASSERT_TRUE(cluster_.pass_until(kTimeout, [&] { return !view.find(node(0))->is_absent(); }));
  cluster_.is_stalled = [&](int from, int to) { return to == caller_ && from == 0; };
  cluster_.settle();
  EXPECT_EQ(cluster_[caller_].outcome(kCall), std::nullopt);
  cluster_.is_stalled = nullptr;
  EXPECT_EQ(cluster_.finish(caller_, kCall), kSuccess);
  EXPECT_THAT(cluster_[caller_].located, ElementsAre(node(0)));
}

TEST_F(OnlyHolder, IsKnownToHaveLostItAsSoonAsAllMembersHaveSaidSo) {
  cluster_.restart(0);
  cluster_.pass(2 * kTimeout);
  locate();
  EXPECT_EQ(cluster_[caller_].outcome(kCall), kSuccess);
  EXPECT_THAT(cluster_[caller_].located, IsEmpty());
}

TEST_F(OnlyHolder, MayBeAnyMemberThatTheCallerCannotReach) {
  cluster_.restart(0);
  cluster_.pass(2 * kTimeout);
  cluster_.is_stalled = [&](int from, int to) { return from == caller_ && to == heir_; };
  locate();
  EXPECT_EQ(cluster_.finish(caller_, kCall, kTimeout), ErrorCode::kNodeUnreachable);
  EXPECT_THAT(cluster_[caller_].located, ElementsAre(node(heir_)));
}

TEST(Leavers, AreNotNamedForWhatTheyHadCached) {
  Cluster cluster(kMembers);
  cluster.pass(kTimeout);
  ASSERT_EQ(cluster.put(0, key_of(1)), kSuccess);
  ASSERT_EQ(cluster.read(1, key_of(1)), kSuccess);
  cluster.pass(kTimeout);
  cluster[1].core().membership().leave();
  cluster.settle();
  cluster.kill(1);
  cluster.pass(2 * kTimeout);
  const wire::Named named = wire::named_by(cluster.name_for(key_of(1)));
  cluster[2].say(wire::Locate{named.share, kCall}, Items<wire::Locate>{named.number});
  ASSERT_EQ(cluster.finish(2, kCall), kSuccess);
  EXPECT_THAT(cluster[2].located, ElementsAre(node(0)));
}

TEST(Founders, ThatWereAwayHearOfAFreeThoughAllOthersHaveRestarted) {
  Cluster cluster(8);
  ASSERT_EQ(cluster.put(0, key_of(1)), kSuccess);
  cluster[0].is_cut_from_catalog = true;
  cluster.is_stalled = [](int from, int to) { return from == 0 || to == 0; };
  cluster.pass(2 * kTimeout);
  ASSERT_EQ(cluster.finish(1, cluster[1].free(key_of(1))), kSuccess);
  cluster.pass(3 * kTimeout);
  for (int number = 1; number < cluster.size(); ++number) cluster.restart(number);
  cluster.pass(3 * kTimeout);
  cluster.is_stalled = nullptr;
  cluster[0].is_cut_from_catalog = false;
  cluster.pass(3 * kTimeout);
  EXPECT_EQ(cluster.primaries(key_of(1)), 0);
}

TEST(VanishedSources, AreNotProbedForACopyThatHasBeenEvicted) {
  Cluster cluster(3);
  for (const int number : {1, 0}) ASSERT_EQ(cluster.put(number, key_of(0), 600 * kKiB), kSuccess);
  cluster.pass(kTimeout);
  cluster.kill(1);
  ASSERT_EQ(cluster.put(0, key_of(1), 600 * kKiB), kSuccess);
  ASSERT_FALSE(cluster[0].has_copy(key_of(0)));
  cluster.pass(4 * kTimeout);
  EXPECT_FALSE(cluster[0].core().needs_ticks());
}

}  // namespace
}  // namespace plasmid::datasets
