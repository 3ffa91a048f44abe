// After SIGTERM a node stays for as long as it has a last copy that some node may yet take.
#include "replication/departure.h"

#include "catalog/client.h"
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

constexpr Duration kLongAfterUsualTime = Departure::kUsualTime + (8 * kTimeout);

class Leaver {
 public:
  Leaver(Cluster& cluster, int number, bool is_firm = false,
         Departure::Reason reason = Departure::Reason::kSignal)
      : cluster_(cluster),
        number_(number),
        departure_(cluster[number].core(), Departure::kUsualTime, is_firm, reason) {}

  bool has_left() {
    if (has_left_) return true;
    cluster_[number_].core().set_time(cluster_.now());
    departure_.flush();
    if (!departure_.outcome()) return false;
    cluster_[number_].core().membership().leave();
    cluster_.settle();
    cluster_.kill(number_);
    return has_left_ = true;
  }
  bool leaves_within(Duration time) {
    return cluster_.pass_until(time, [this] { return has_left(); });
  }
  bool may_lose_objects() const { return departure_.may_lose_objects(); }

 private:
  Cluster& cluster_;
  int number_;
  Departure departure_;
  bool has_left_ = false;
};

TEST(Departures, StayUntilAFullMemberHasRoom) {
  Cluster cluster(2);
  cluster[1].fill();
  ASSERT_EQ(cluster.put(0, key_of(1), 256 * kKiB), kSuccess);
  Leaver leaver(cluster, 0);
  ASSERT_FALSE(leaver.leaves_within(kLongAfterUsualTime));
  cluster.restart(1);
  ASSERT_TRUE(leaver.leaves_within(2 * kTimeout));
  EXPECT_FALSE(leaver.may_lose_objects());
  EXPECT_TRUE(cluster[1].has_primary(key_of(1)));
}

TEST(Departures, KeepADeadlineThatWasGivenAndAdmitTheLoss) {
  Cluster cluster(2);
  cluster[1].fill();
  ASSERT_EQ(cluster.put(0, key_of(1), 256 * kKiB), kSuccess);
  Leaver leaver(cluster, 0, true);
  ASSERT_TRUE(leaver.leaves_within(Departure::kUsualTime + Cluster::kBeat));
  EXPECT_TRUE(leaver.may_lose_objects());
}

TEST(Departures, DoNotStayForASecondCopy) {
  Cluster cluster(3);
  cluster[2].fill();
  ASSERT_EQ(cluster.put(0, key_of(2), 256 * kKiB), kSuccess);
  Leaver leaver(cluster, 0);
  ASSERT_TRUE(leaver.leaves_within(Departure::kUsualTime + kTimeout));
  EXPECT_FALSE(leaver.may_lose_objects());
}

TEST(Departures, StayIfTheOtherHolderDiesAfterItHasVouched) {
  Cluster cluster(3);
  cluster[2].fill();
  ASSERT_EQ(cluster.put(0, key_of(2), 256 * kKiB), kSuccess);
  Leaver leaver(cluster, 0);
  ASSERT_FALSE(leaver.leaves_within(Departure::kUsualTime - (kTimeout / 2)));
  cluster[1].is_paused = true;
  EXPECT_FALSE(leaver.leaves_within(kLongAfterUsualTime));
}

TEST(Departures, TellADrainByHandNothingThatAWitnessSaidBeforeIt) {
  for (const bool is_lost : {false, true}) {
    Cluster cluster(2);
    ASSERT_EQ(cluster.put(0, key_of(1), 256 * kKiB), kSuccess);
    const Leaver leaver(cluster, 0);
    ASSERT_TRUE(cluster.pass_until(kTimeout, [&] { return cluster[0].poll_drain(); }));
    cluster[1].is_paused = is_lost;
    EXPECT_EQ(cluster.drain(0, kTimeout / 2), !is_lost);
  }
}

TEST(Departures, GiveUpIfTheWholeClusterStops) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, key_of(2)), kSuccess);
  Leaver first(cluster, 0);
  Leaver second(cluster, 1);
  ASSERT_TRUE(first.leaves_within(Departure::kUsualTime / 2));
  ASSERT_TRUE(second.leaves_within(Departure::kUsualTime / 2));
  EXPECT_TRUE(first.may_lose_objects() && second.may_lose_objects());
}

TEST(Departures, GiveUpIfThereNeverWasAnotherMember) {
  Cluster cluster(1);
  ASSERT_EQ(cluster.put(0, key_of(1)), kSuccess);
  Leaver leaver(cluster, 0);
  ASSERT_TRUE(leaver.leaves_within(Departure::kUsualTime / 2));
  EXPECT_TRUE(leaver.may_lose_objects());
}

TEST(Departures, ThatWereRequestedNeverAddUpToAStopOfTheCluster) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, key_of(1), 256 * kKiB), kSuccess);
  Leaver first(cluster, 0, false, Departure::Reason::kRequest);
  Leaver second(cluster, 1, false, Departure::Reason::kRequest);
  cluster.pass_until(kLongAfterUsualTime, [&] {
    const bool has_first_left = first.has_left();
    return second.has_left() && has_first_left;
  });
  EXPECT_GE(cluster.primaries(key_of(1)), 1);
}

TEST(Departures, ThatNobodyAskedForLeaveNoLastCopy) {
  Cluster cluster(1);
  ASSERT_EQ(cluster.put(0, key_of(1), 256 * kKiB), kSuccess);
  Leaver displaced(cluster, 0, true, Departure::Reason::kDisplaced);
  EXPECT_FALSE(displaced.leaves_within(kLongAfterUsualTime));
}

TEST(Departures, StayForASilentMemberThoughAllOthersStop) {
  Cluster cluster(3);
  cluster.pass(kTimeout);
  ASSERT_EQ(cluster.put(0, key_of(1)), kSuccess);
  cluster[2].is_paused = true;
  Leaver leaver(cluster, 0);
  Leaver empty(cluster, 1);
  ASSERT_TRUE(empty.leaves_within(kLongAfterUsualTime));
  ASSERT_FALSE(leaver.leaves_within(kLongAfterUsualTime));
  cluster[2].is_paused = false;
  ASSERT_TRUE(leaver.leaves_within(2 * kTimeout));
  EXPECT_TRUE(cluster[2].has_primary(key_of(1)));
}

TEST(Departures, StayForAMemberThatIsOnlyDrainedByHand) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, key_of(1)), kSuccess);
  ASSERT_TRUE(cluster.drain(1));
  Leaver leaver(cluster, 0);
  ASSERT_FALSE(leaver.leaves_within(kLongAfterUsualTime));
  cluster[1].set_draining(false);
  ASSERT_TRUE(leaver.leaves_within(2 * kTimeout));
  EXPECT_TRUE(cluster[1].has_primary(key_of(1)));
}

TEST(Departures, StayForAMemberThatLeftAWhileAgo) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, key_of(1)), kSuccess);
  ASSERT_TRUE(Leaver(cluster, 1).leaves_within(kLongAfterUsualTime));
  cluster.pass(2 * kTimeout);
  Leaver leaver(cluster, 0);
  ASSERT_FALSE(leaver.leaves_within(kLongAfterUsualTime));
  cluster.restart(1);
  ASSERT_TRUE(leaver.leaves_within(2 * kTimeout));
  EXPECT_TRUE(cluster[1].has_primary(key_of(1)));
}

TEST(Departures, GiveUpJustAfterTheOtherMemberHasStopped) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, key_of(2)), kSuccess);
  ASSERT_TRUE(Leaver(cluster, 1).leaves_within(kLongAfterUsualTime));
  EXPECT_TRUE(Leaver(cluster, 0).leaves_within(Departure::kUsualTime / 2));
}

TEST(Departures, StayForAMemberThatHasRestartedOutOfReach) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, key_of(2)), kSuccess);
  ASSERT_TRUE(Leaver(cluster, 1).leaves_within(kLongAfterUsualTime));
  cluster.is_stalled = [](int, int) { return true; };
  cluster.restart(1);
  Leaver leaver(cluster, 0);
  ASSERT_FALSE(leaver.leaves_within(kLongAfterUsualTime));
  cluster.is_stalled = nullptr;
  ASSERT_TRUE(leaver.leaves_within(2 * kTimeout));
  EXPECT_TRUE(cluster[1].has_primary(key_of(2)));
}

TEST(Departures, StayWhileAMemberThatHasRunOutOfReachIsRestartedAgain) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, key_of(2)), kSuccess);
  ASSERT_TRUE(Leaver(cluster, 1).leaves_within(kLongAfterUsualTime));
  cluster.is_stalled = [](int, int) { return true; };
  cluster.restart(1);
  Leaver leaver(cluster, 0);
  ASSERT_FALSE(leaver.leaves_within(Departure::kUsualTime));
  cluster.kill(1);
  cluster.is_stalled = nullptr;
  ASSERT_FALSE(leaver.leaves_within(kLongAfterUsualTime));
  cluster.restart(1);
  ASSERT_TRUE(leaver.leaves_within(2 * kTimeout));
  EXPECT_TRUE(cluster[1].has_primary(key_of(2)));
}

TEST(Departures, StayIfACutHasHiddenTheLeaveOfAMemberThatWasStopping) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, key_of(1)), kSuccess);
  cluster.pass(kTimeout);
  const Leaver first(cluster, 1);
  cluster.pass(kTimeout / 4);
  cluster.is_stalled = [](int, int) { return true; };
  EXPECT_FALSE(Leaver(cluster, 0).leaves_within(kLongAfterUsualTime));
}

TEST(Departures, DoNotTakeARemovalForAStop) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, key_of(2)), kSuccess);
  cluster.kill(1);
  const catalog::Pending removal = cluster[0].core().catalog().ask(
      wire::RemoveLives{UINT32_MAX, node(1), 1, 0}, catalog::Patience::kForever, {});
  cluster.settle();
  ASSERT_EQ(cluster[0].core().membership().view().find(node(1))->state(), membership::State::kGone);
  EXPECT_FALSE(Leaver(cluster, 0).leaves_within(kLongAfterUsualTime));
}

TEST(Departures, OfTwoFullNodesThatBeganFarApartAreNoStopOfTheCluster) {
  Cluster cluster(3, {.store_bytes = 4 * kMiB});
  for (const int number : {0, 1})
    ASSERT_EQ(cluster.put(number, key_of(1, 99 + number), 2800 * kKiB), kSuccess);
  ASSERT_TRUE(Leaver(cluster, 2).leaves_within(kLongAfterUsualTime));
  Leaver first(cluster, 0);
  ASSERT_FALSE(first.leaves_within(4 * kTimeout));
  Leaver second(cluster, 1);
  EXPECT_FALSE(cluster.pass_until(kLongAfterUsualTime,
                                  [&] { return first.has_left() || second.has_left(); }));
}

TEST(Departures, TakeOnlyALastCopyPastAQuota) {
  Cluster cluster(3, {.store_bytes = 4 * kMiB, .quota_bytes = 300 * kKiB});
  ASSERT_EQ(cluster.put(2, key_of(1, 1), 256 * kKiB), kSuccess);
  ASSERT_EQ(cluster.put(0, key_of(2, 2), 256 * kKiB), kSuccess);
  ASSERT_TRUE(Leaver(cluster, 0).leaves_within(kLongAfterUsualTime));
  EXPECT_FALSE(cluster[2].has_primary(key_of(2, 2)));
  ASSERT_TRUE(Leaver(cluster, 1).leaves_within(kLongAfterUsualTime));
  EXPECT_TRUE(cluster[2].has_primary(key_of(2, 2)));
}

TEST(Departures, OfTwoNodesMakeOneCopyOfEachObjectBeforeAnySecond) {
  constexpr std::uint32_t kCount = 24;
  Cluster cluster(4, {.store_bytes = 4 * kMiB});
  for (const int number : {2, 3}) {
    ASSERT_EQ(cluster.put(number, key_of(1, 99 + number), 2800 * kKiB), kSuccess);
    ASSERT_EQ(cluster[number].usage().primaries, 1);
  }
  cluster.is_stalled = [](int from, int to) { return (from < 2) != (to < 2); };
  cluster.pass(2 * kTimeout);
  for (std::uint32_t i = 0; i < kCount; ++i)
    ASSERT_EQ(cluster.put(0, key_of(2, i), 80 * kKiB), kSuccess);
  cluster.is_stalled = nullptr;
  cluster.pass(2 * kTimeout);
  Leaver first(cluster, 0);
  Leaver second(cluster, 1);
  ASSERT_TRUE(first.leaves_within(kLongAfterUsualTime) &&
              second.leaves_within(kLongAfterUsualTime));
  for (std::uint32_t i = 0; i < kCount; ++i) EXPECT_GE(cluster.primaries(key_of(2, i)), 1) << i;
}

TEST(Departures, PassOverATakerThatAnswersAndTakesNothing) {
  Cluster cluster(3);
  for (std::uint32_t i = 0; i < 6; ++i) ASSERT_EQ(cluster.put(0, key_of(1, i)), kSuccess);
  cluster[1].files().is_stalled = true;
  Leaver(cluster, 0).leaves_within(kTimeout);
  EXPECT_EQ(cluster[2].usage().primaries, 6);
}

TEST(Departures, StayForACachedLastCopyWhoseStewardRefusesConnections) {
  Cluster cluster(3, {.keeps_view = false});
  cluster[2].files().is_stalled = true;
  ASSERT_EQ(cluster.put(1, key_of(1)), kSuccess);
  ASSERT_EQ(cluster.read(0, key_of(1)), kSuccess);
  cluster.kill(1);
  EXPECT_FALSE(Leaver(cluster, 0).leaves_within(kLongAfterUsualTime));
}

TEST(Departures, DoNotRestOnTheVouchesOfAnEarlierDrain) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, key_of(1)), kSuccess);
  cluster[0].set_draining(true);
  cluster.pass_until(kTimeout / 2, [&] { return cluster[0].poll_drain(false); });
  ASSERT_TRUE(cluster[1].has_primary(key_of(1)));
  cluster[1].set_draining(true);
  EXPECT_FALSE(Leaver(cluster, 0).leaves_within(kLongAfterUsualTime));
}

TEST(Departures, AndAStewardDoNotTalkWithoutEndAboutACachedLastCopy) {
  Cluster cluster(3);
  cluster[2].set_draining(true);
  ASSERT_EQ(cluster.put(2, key_of(1)), kSuccess);
  const int reader = cluster[0].has_primary(key_of(1)) ? 1 : 0;
  ASSERT_EQ(cluster.read(reader, key_of(1)), kSuccess);
  cluster.pass(kTimeout);
  cluster[1 - reader].is_paused = true;
  cluster.offers = 0;
  cluster.is_stalled = [&](int /*from*/, int /*to*/) { return cluster.offers >= 1000; };
  EXPECT_FALSE(Leaver(cluster, reader).leaves_within(4 * kTimeout));
  EXPECT_LT(cluster.offers, 100);
}

TEST(Departures, StayWhileAFullMemberIsRestartedToMakeRoom) {
  Cluster cluster(2);
  cluster[1].fill();
  ASSERT_EQ(cluster.put(0, key_of(1), 256 * kKiB), kSuccess);
  Leaver leaver(cluster, 0);
  ASSERT_FALSE(leaver.leaves_within(kLongAfterUsualTime));
  ASSERT_TRUE(Leaver(cluster, 1).leaves_within(kLongAfterUsualTime));
  ASSERT_FALSE(leaver.leaves_within(kLongAfterUsualTime));
  cluster.restart(1);
  ASSERT_TRUE(leaver.leaves_within(2 * kTimeout));
  EXPECT_TRUE(cluster[1].has_primary(key_of(1)));
}

TEST(Departures, SaveACopyThatWasReadAfterTheSignalAndHasBecomeTheLast) {
  Cluster cluster(3);
  ASSERT_EQ(cluster.put(1, key_of(1)), kSuccess);
  Leaver leaver(cluster, 0);
  ASSERT_FALSE(leaver.leaves_within(Cluster::kBeat));
  ASSERT_EQ(cluster.read(0, key_of(1)), kSuccess);
  cluster[0].open(key_of(1));  // So its worker is busy.
  ASSERT_FALSE(leaver.leaves_within(Departure::kUsualTime - (kTimeout / 3)));
  cluster[1].is_paused = true;
  ASSERT_TRUE(leaver.leaves_within(kLongAfterUsualTime));
  EXPECT_TRUE(cluster[2].has_primary(key_of(1)));
}

TEST(Departures, MoveOnlyAFewLargeObjectsAtATime) {
  Cluster cluster(7, {.store_bytes = 32 * kMiB});
  for (std::uint32_t i = 0; i < 6; ++i) ASSERT_EQ(cluster.put(0, key_of(1, i), 4 * kMiB), kSuccess);
  for (int number = 1; number < 7; ++number) cluster[number].files().is_stalled = true;
  Leaver leaver(cluster, 0);
  ASSERT_FALSE(leaver.leaves_within(kTimeout / 4));
  std::uint64_t begun = 0;
  for (int number = 1; number < 7; ++number) begun += cluster[number].usage().primaries;
  EXPECT_EQ(begun, 2);
}

}  // namespace
}  // namespace plasmid::datasets
