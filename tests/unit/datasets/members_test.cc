// Datasets while the members change.
#include "jobs/jobs.h"
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

constexpr std::uint32_t kPuts = 12;

// Node 3 has the only copy of each dataset.
class DatasetMembers : public testing::Test {
 protected:
  DatasetMembers() {
    for (std::uint32_t number = 0; number < kPuts; ++number) {
      EXPECT_EQ(cluster_.put(3, key_of(1, number)), kSuccess);
    }
    cluster_.pass(kTimeout);
  }

  std::optional<ErrorCode> free(const Key& key) {
    return cluster_.finish(0, cluster_[0].free(key), kTimeout);
  }

  Cluster cluster_{4, {.keeps_view = false}};
};

// A dead node refuses dials as a firewall does.
TEST_F(DatasetMembers, AFreeThatAllOthersRefuseWaitsUntilOneHasHeardIt) {
  for (int number = 1; number < cluster_.size(); ++number) cluster_.kill(number);
  const wire::Tag tag = cluster_[0].free(key_of(1, 999));
  cluster_.pass(kTimeout / 2);
  EXPECT_EQ(cluster_[0].outcome(tag), std::nullopt);
  cluster_.restart(1);
  EXPECT_EQ(cluster_.finish(0, tag, 2 * Cluster::kBeat), kSuccess);
  EXPECT_EQ(cluster_.read(1, key_of(1, 999)), ErrorCode::kObjectFreed);
}

TEST_F(DatasetMembers, AFreeFailsInTimeIfAllOthersGoOnRefusing) {
  for (int number = 1; number < cluster_.size(); ++number) cluster_.kill(number);
  EXPECT_EQ(free(key_of(1, 999)), ErrorCode::kNodeUnreachable);
}

// Nodes 3 to 5 are listed, and never answer.
class DatasetsBesideTheAbsent : public testing::Test {
 protected:
  void tell_all(std::uint8_t flags) {
    for (int each = 0; each < cluster_.size(); ++each) {
      Core& core = cluster_[each].core();
      const PeerId link = view_link_to(core.transfer().peers().id_of(node(99)));
      for (int absent = 3; absent < 6; ++absent) {
        const membership::Record record{
            .incarnation = 1, .address = node(absent), .accusers = 0xff, .flags = flags};
        ASSERT_TRUE(core.on_peer_message(link, first_in(encoded(wire::Gossip{}, {record}))));
      }
    }
    cluster_.pass(Cluster::kBeat);
  }

  Cluster cluster_{3, {.silent_members = 3, .keeps_view = false}};
};

TEST_F(DatasetsBesideTheAbsent, NeitherAPutNorAnOpenWaitsForMembersThatAreDown) {
  tell_all(membership::Record::kDown);
  for (std::uint32_t number = 0; number < kPuts; ++number) {
    const Time began = cluster_.now();
    EXPECT_EQ(cluster_.put(0, key_of(2, number)), kSuccess);
    EXPECT_EQ(cluster_.read(2, key_of(2, number)), kSuccess);
    EXPECT_LT(cluster_.now() - began, Cluster::kBeat) << number;
  }
}

TEST_F(DatasetsBesideTheAbsent, AnOpenAsksMembersThatAreDownBeforeItFails) {
  const auto time_to_fail = [&] {
    const Time began = cluster_.now();
    EXPECT_EQ(cluster_.read(0, key_of(2)), ErrorCode::kObjectLost);
    return cluster_.now() - began;
  };
  tell_all(membership::Record::kDown);
  EXPECT_GT(time_to_fail(), 3 * Cluster::kBeat);
  tell_all(membership::Record::kGone);
  EXPECT_LT(time_to_fail(), kTimeout / 5);
}

// Node 0 has put a dataset, and all have read it. Some of them are not among its recorders.
class FreeBesideACut : public testing::TestWithParam<int> {
 protected:
  FreeBesideACut() {
    EXPECT_EQ(cluster_.put(0, key_), kSuccess);
    for (int each = 1; each < cluster_.size(); ++each)
      EXPECT_EQ(cluster_.read(each, key_), kSuccess);
    cluster_.pass(kTimeout);
  }

  void expect_gone_after_free_on(int caller) {
    ASSERT_TRUE(cluster_[holder_].has_copy(key_));
    EXPECT_EQ(cluster_.finish(caller, cluster_[caller].free(key_), kTimeout), kSuccess);
    cluster_.pass(kTimeout);
    EXPECT_FALSE(cluster_[holder_].has_copy(key_));
  }

  Cluster cluster_{8};
  const Key key_ = key_of(2);
  const int holder_ = GetParam();
};

TEST_P(FreeBesideACut, ReachesAHolderThatTheStewardCannot) {
  cluster_.is_stalled = [this](int from, int to) { return from == 0 && to == holder_; };
  expect_gone_after_free_on(1);
}

TEST_P(FreeBesideACut, ReachesAHolderThatTheStewardHasLongGivenUp) {
  cluster_.is_stalled = [this](int from, int to) { return from == 0 && to == holder_; };
  cluster_.pass(3 * kTimeout);
  expect_gone_after_free_on(1);
}

TEST_P(FreeBesideACut, ReachesAHolderThatOnlyTheCallerCanWithTheStewardDead) {
  cluster_.is_stalled = [this](int from, int to) { return from != 1 && to == holder_; };
  cluster_.pass(kTimeout / 2);
  cluster_.kill(0);
  expect_gone_after_free_on(1);
}

TEST_P(FreeBesideACut, IsRememberedByItsCallerThoughAllOthersRestart) {
  cluster_.is_stalled = [](int from, int to) { return from == 1 || to == 1; };
  cluster_.pass(2 * kTimeout);
  const int caller = GetParam();
  ASSERT_EQ(cluster_.finish(caller, cluster_[caller].free(key_), kTimeout), kSuccess);
  cluster_.pass(3 * kTimeout);
  for (int each = 0; each < cluster_.size(); ++each) {
    if (each != 1 && each != caller) cluster_.restart(each);
  }
  cluster_.pass(2 * kTimeout);
  ASSERT_TRUE(cluster_[1].has_copy(key_));
  cluster_.reset_link(1, caller);
  cluster_.is_stalled = nullptr;
  EXPECT_TRUE(cluster_.pass_until(3 * kTimeout, [&] { return !cluster_[1].has_copy(key_); }));
  EXPECT_EQ(cluster_.read(caller, key_), ErrorCode::kObjectFreed);
}

INSTANTIATE_TEST_SUITE_P(Holders, FreeBesideACut, testing::Range(2, 8));

// Some of the readers are no recorders.
TEST(CutOffReaders, GoOnCallingFreedWhatTheyHaveHeldOrHeardOf) {
  for (const bool has_held : {false, true}) {
    Cluster cluster(8);
    const Key key = key_of(1);
    ASSERT_EQ(cluster.put(0, key), kSuccess);
    const auto expect_of_all = [&](std::optional<ErrorCode> outcome) {
      for (int each = 2; each < cluster.size(); ++each)
        EXPECT_EQ(cluster.read(each, key), outcome) << each << " " << has_held;
    };
    if (has_held) expect_of_all(kSuccess);
    cluster.pass(kTimeout);
    ASSERT_EQ(cluster.finish(1, cluster[1].free(key)), kSuccess);
    if (!has_held) expect_of_all(ErrorCode::kObjectFreed);
    cluster.is_stalled = [](int from, int to) { return from != to; };
    cluster.pass(3 * kTimeout);
    expect_of_all(ErrorCode::kObjectFreed);
  }
}

TEST(AMemberThatIsDown, IsMissedForALaterJobOnceItHasAskedAboutThat) {
  Cluster cluster(3);
  cluster.pass(kTimeout);
  cluster[2].is_paused = true;
  cluster.pass(2 * kTimeout);
  const JobId job = Ends::job_of(cluster[0].core().tools().jobs->ledger().take_number());
  cluster[0].say(wire::MakeJob{1000, {.id = job, .copies = 1}});
  cluster.pass(kTimeout);
  const auto missed_on = [&](int member) {
    Core& core = cluster[member].core();
    return missed(core.membership().view(),
                  jobs::subject_of(*core.tools().jobs->ledger().living(job)));
  };
  EXPECT_THAT(missed_on(1), testing::IsEmpty());
  cluster.deliver({2, 0, encoded(wire::AskJob{1, job})});
  cluster.settle();
  for (const int member : {0, 1}) EXPECT_THAT(missed_on(member), testing::ElementsAre(node(2)));
}

TEST(AMemberThatIsDown, IsMissedForAJobThatWasMadeOnItsSideOfACut) {
  Cluster cluster(5);
  cluster.pass(kTimeout);
  cluster.kill(4);
  cluster.pass(3 * kTimeout);
  cluster[2].is_paused = cluster[3].is_paused = true;
  cluster.pass(2 * kTimeout);
  const wire::JobInfo job{.id = Ends::job_of(7), .creator_node = node(2), .stamp = 1000};
  const jobs::Cluster& here = cluster[0].core().tools().jobs->cluster();
  ASSERT_THAT(missed(here.roster.view(), jobs::subject_of(job)), testing::IsEmpty());
  const auto missing = [&] { return missed(here.roster.view(), subject_of(job, here)); };
  EXPECT_THAT(missing(), testing::ElementsAre(node(2), node(3)));
  cluster[2].is_paused = false;
  ASSERT_TRUE(cluster.pass_until(kTimeout, [&] { return !here.roster.is_absent(node(2)); }));
  EXPECT_THAT(missing(), testing::ElementsAre(node(3)));
}

TEST(AMemberThatIsDown, HoldsUpNoAuditorThatHadItOnlySuspect) {
  for (int restarted = 0; restarted < 3; ++restarted) {
    Cluster cluster(4);
    cluster.pass(kTimeout);
    cluster.kill(3);
    cluster.pass(2 * kTimeout);
    membership::Record dead = cluster[0].core().membership().view().find(node(3))->record;
    dead.flags &= ~membership::Record::kDown;
    cluster.restart(restarted);
    cluster[restarted].core().membership().say(std::array{dead});
    cluster.pass(3 * kTimeout);
    EXPECT_EQ(count_unsettled(cluster[restarted].core().membership().view()), 0) << restarted;
  }
}

}  // namespace
}  // namespace plasmid::datasets
