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

TEST_F(DatasetMembers, AFreeThatNoOtherNodeHearsHoldsForThemAll) {
  ASSERT_EQ(cluster_.read(1, key_of(1)), kSuccess);
  for (int number = 2; number < cluster_.size(); ++number) cluster_.kill(number);
  cluster_.is_stalled = [](int /*from*/, int /*to*/) { return true; };
  ASSERT_EQ(free(key_of(1)), kSuccess);
  EXPECT_EQ(cluster_.read(1, key_of(1)), ErrorCode::kObjectFreed);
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
        if (flags != membership::Record::kGone) continue;
        core.membership().learn(
            {.incarnation = 1, .address = node(absent), .fate = wire::LifeFate::kRemoved});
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

// Node 0 has put a dataset, and all have read it.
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

TEST_P(FreeBesideACut, IsRememberedThoughAllOthersRestart) {
  cluster_[1].is_cut_from_catalog = true;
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
  cluster_[1].is_cut_from_catalog = false;
  cluster_.is_stalled = nullptr;
  EXPECT_TRUE(cluster_.pass_until(3 * kTimeout, [&] { return !cluster_[1].has_copy(key_); }));
  EXPECT_EQ(cluster_.read(caller, key_), ErrorCode::kObjectFreed);
}

INSTANTIATE_TEST_SUITE_P(Holders, FreeBesideACut, testing::Range(2, 8));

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

}  // namespace
}  // namespace plasmid::datasets
