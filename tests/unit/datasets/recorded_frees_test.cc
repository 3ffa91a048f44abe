// Frees and ends beside faults of the catalog. A dataset stands for any object of a job.
#include "jobs/jobs.h"
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// Node 0 is the steward, node 1 frees, and node 3 has a cached copy.
class RecordedFrees : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.pass(kTimeout);
    backup_ = cluster_.catalog().disk;
    ASSERT_EQ(cluster_.put(0, key_), kSuccess);
    ASSERT_EQ(cluster_.read(3, key_), kSuccess);
    cluster_.pass(kTimeout);
  }

  std::optional<ErrorCode> free() { return cluster_.finish(1, cluster_[1].free(key_), kTimeout); }
  void cut(int one, int other) {
    cluster_.is_stalled = [=](int from, int to) {
      return std::minmax(from, to) == std::minmax(one, other);
    };
  }
  void isolate_holder(bool is_isolated) {
    cluster_.is_stalled = [=](int from, int to) { return is_isolated && (from == 3 || to == 3); };
    cluster_[3].is_cut_from_catalog = is_isolated;
  }
  void restart_catalog() {
    cluster_.kill_catalog();
    cluster_.catalog().start(cluster_.now());
  }
  bool holder_drops_within(Duration time) {
    return cluster_.pass_until(time, [this] { return !cluster_[3].has_copy(key_); });
  }

  Cluster cluster_{5};
  const Key key_ = key_of(1);
  catalog::Rows backup_;
};

TEST_F(RecordedFrees, OutlastEveryProcessThatHeardOfThem) {
  isolate_holder(true);
  cluster_.pass(2 * kTimeout);
  ASSERT_EQ(free(), kSuccess);
  for (const int number : {0, 1, 2, 4}) cluster_.restart(number);
  restart_catalog();
  cluster_.pass(2 * kTimeout);
  isolate_holder(false);
  EXPECT_TRUE(holder_drops_within(kTimeout / 2));
  EXPECT_EQ(cluster_.read(3, key_), ErrorCode::kObjectFreed);
}

TEST_F(RecordedFrees, RaiseInTimeAndDropNothingUntilTheCatalogIsBack) {
  cluster_.kill_catalog();
  EXPECT_EQ(free(), ErrorCode::kNodeUnreachable);
  EXPECT_FALSE(holder_drops_within(3 * kTimeout));
  EXPECT_EQ(cluster_.read(2, key_), kSuccess);
  cluster_.catalog().start(cluster_.now());
  EXPECT_TRUE(holder_drops_within(kTimeout));
}

TEST_F(RecordedFrees, AreNotWaitedForByAHolderThatReturnsWhileTheCatalogIsAway) {
  isolate_holder(true);
  cluster_.pass(2 * kTimeout);
  cluster_.kill_catalog();
  cluster_.kill(0);
  isolate_holder(false);
  for (const int number : {3, 2}) EXPECT_EQ(cluster_.read(number, key_), kSuccess);
}

TEST_F(RecordedFrees, ReachAHolderBeyondACutLinkThoughTheirCallerHasDied) {
  cut(0, 3);
  cluster_[1].say(wire::Cancel{cluster_[1].free(key_)});
  cluster_.settle();
  ASSERT_TRUE(cluster_[3].has_copy(key_));
  cluster_.kill(1);
  EXPECT_TRUE(holder_drops_within(kTimeout / 2));
}

TEST_F(RecordedFrees, ReachTheHoldersOfAStewardThatIsCutFromTheCatalog) {
  cluster_[0].is_cut_from_catalog = true;
  ASSERT_EQ(free(), kSuccess);
  EXPECT_FALSE(cluster_[3].has_copy(key_));
}

TEST_F(RecordedFrees, ReachTheHoldersOfAPausedStewardBeforeTheyReturn) {
  cluster_[0].is_paused = true;
  ASSERT_EQ(free(), kSuccess);
  EXPECT_FALSE(cluster_[3].has_copy(key_));
}

TEST_F(RecordedFrees, ThatWereAnnouncedAreAskedForByAHolderThatWasNotConnected) {
  cluster_.is_stalled = [](int from, int to) { return to == 3 && from < 2; };
  cluster_[3].is_cut_from_catalog = true;
  restart_catalog();
  ASSERT_EQ(free(), kSuccess);
  ASSERT_TRUE(cluster_[3].has_copy(key_));
  cluster_[3].is_cut_from_catalog = false;
  EXPECT_TRUE(holder_drops_within(kTimeout / 4));
}

// The others would show the catalog that it has lost a part of its history.
TEST_F(RecordedFrees, AreNotInferredFromACatalogThatIsOlderThanTheShare) {
  Share& share = *cluster_[3].core().transfer().roster().shares().find(
      wire::named_by(cluster_.name_for(key_)).share.owner);
  const wire::Describe description{share.route(), share.job, share.opened_at};
  for (const int number : {0, 1, 2, 4}) cluster_.kill(number);
  cluster_[3].is_cut_from_catalog = true;
  cluster_.kill_catalog();
  cluster_.catalog().disk = backup_;
  cluster_.catalog().start(cluster_.now());
  cluster_.restart(0);
  cluster_.pass(2 * kTimeout);
  cluster_.deliver({3, 0, encoded(description)});
  EXPECT_EQ(cluster_.read(0, key_), kSuccess);
  EXPECT_FALSE(holder_drops_within(4 * kTimeout));
  EXPECT_EQ(cluster_.read(0, key_), kSuccess);
}

TEST(OldCatalogs, AreRefusedByAHolderThatKnowsALaterShareOnlyFromItsFounder) {
  Cluster cluster(2);
  cluster.pass(kTimeout);
  const catalog::Rows backup = cluster.catalog().disk;
  cluster[1].is_cut_from_catalog = true;
  ASSERT_EQ(cluster.put(0, key_of(2)), kSuccess);
  cluster.kill(0);
  cluster.kill_catalog();
  cluster.catalog().disk = backup;
  cluster.catalog().start(cluster.now());
  cluster[1].is_cut_from_catalog = false;
  cluster.pass(3 * kTimeout);
  EXPECT_EQ(cluster[1].core().catalog().failure().cause, Cause::kCatalogOld);
  EXPECT_EQ(cluster.read(1, key_of(2)), kSuccess);
}

TEST_F(RecordedFrees, AreNotNeededToCleanUpAfterAFailedPut) {
  const Key failed = key_of(3, 1);
  ASSERT_EQ(cluster_.put(0, key_of(3)), kSuccess);
  cluster_.kill_catalog();
  cluster_[0].asks_for_copies = false;
  const wire::Tag put = cluster_[0].load(failed, 8 * kKiB);
  cluster_.settle();
  ASSERT_TRUE(cluster_[0].has_copy(failed));
  cluster_[0].withdraw(put);
  cluster_.finish(0, put);
  EXPECT_FALSE(cluster_[0].has_copy(failed));
}

// Node 0 has a driver, and node 1 knows its job.
class RecordedEnds : public testing::Test {
 protected:
  static constexpr JobId kJob{7};

  void SetUp() override {
    cluster_.pass(kTimeout);
    const Buffer make = encoded(wire::MakeJob{99, {kJob, 0, driver_, node(0)}});
    ASSERT_TRUE(cluster_[0].core().on_worker_message(driver_, first_in(make)));
    cluster_.settle();
    ASSERT_EQ(put(1), kSuccess);
  }

  std::optional<ErrorCode> put(int number) {
    cluster_[number].say(wire::AskShare{++tag_, kJob, 0, 1});
    return cluster_.finish(number, tag_, kTimeout);
  }
  std::optional<ErrorCode> end() {
    cluster_[2].say(wire::EndJob{++tag_, kJob});
    return cluster_.finish(2, tag_, kTimeout);
  }
  void restart_catalog() {
    cluster_.kill_catalog();
    cluster_.catalog().start(cluster_.now());
  }

  Cluster cluster_{4};
  const OwnerId driver_ = cluster_[0].core().add_worker();
  wire::Tag tag_ = 100;
};

TEST_F(RecordedEnds, StopPutsIntoOpenSharesOnANodeThatIsCutFromTheCatalog) {
  cluster_[1].is_cut_from_catalog = true;
  restart_catalog();
  ASSERT_NE(end(), ErrorCode::kNodeUnreachable);
  EXPECT_EQ(put(1), ErrorCode::kJobEnded);
}

TEST_F(RecordedEnds, ReachANodeThatWasAwayThoughAllOthersHaveRestarted) {
  cluster_[1].is_paused = true;
  restart_catalog();
  cluster_.pass(2 * kTimeout);
  ASSERT_NE(end(), ErrorCode::kNodeUnreachable);
  for (const int number : {0, 2, 3}) cluster_.restart(number);
  restart_catalog();
  cluster_[1].is_paused = false;
  cluster_.pass(kTimeout / 4);
  for (const int number : {1, 3}) EXPECT_EQ(put(number), ErrorCode::kJobEnded);
}

TEST_F(RecordedEnds, AreNeverInferredFromSilenceOrRestarts) {
  cluster_.kill_catalog();
  for (const int number : {0, 1, 2, 3}) cluster_.restart(number);
  EXPECT_EQ(put(3), ErrorCode::kNodeUnreachable);
  cluster_.catalog().start(cluster_.now());
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(put(3), kSuccess);
}

TEST_F(RecordedEnds, OfADriverThatExitsWhileTheCatalogIsAwayComeWithItsReturn) {
  cluster_.kill_catalog();
  cluster_[0].core().remove_worker(driver_);
  cluster_.pass(3 * kTimeout);
  cluster_.catalog().start(cluster_.now());
  cluster_.pass(kTimeout / 4);
  EXPECT_EQ(put(1), ErrorCode::kJobEnded);
}

TEST_F(RecordedEnds, HoldUpADrainOnlyWhileTheCatalogIsThere) {
  cluster_.catalog().is_paused = true;
  cluster_[0].core().remove_worker(driver_);
  EXPECT_FALSE(cluster_.drain(0, kTimeout / 10));
  EXPECT_TRUE(cluster_.drain(0, kTimeout));
}

}  // namespace
}  // namespace plasmid::datasets
