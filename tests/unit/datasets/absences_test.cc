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
