#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// Three quarters of the store are cache, whose owner is on node 1.
class Gated : public CoreFixture {
 protected:
  Gated() { add_copy(ref_of(8, 3 * kLarge)); }

  void offer(std::uint64_t size, bool follows_loss, wire::Keep keep = wire::Keep::kIfRoomy) {
    hear(2, encoded(wire::Offer{.ref = ref_of(9, size),
                                .held = 1,
                                .keep = keep,
                                .queue = wire::QueueId{1},
                                .follows_loss = follows_loss}));
    pass(0);
  }

  void pass_with_live_owner(Ticks ticks) {
    for (; ticks > 0; --ticks, pass(1)) {
      answer_pings(2);
      answer_as_owner({});
      if (answers_checks_) answer_checks();
    }
  }

  void answer_checks() {
    for (const wire::CheckHolders& check : take<wire::CheckHolders>(sent_to(1)))
      hear(1, encoded(wire::HoldersChecked{check.route, check.round}));
  }

  void break_link(int node) {
    core_.transfer().detector().on_read(peer(node), kMiB);
    reset(node);
  }

  bool is_cache_here() { return store_.find({kOwner, 8}) != nullptr; }

  bool answers_checks_ = false;
};

TEST_F(Gated, ARepairEvictsNothingUntilTheOwnersHaveCheckedTheirHolders) {
  offer(2 * kLarge, true, wire::Keep::kReplica);
  pass_with_live_owner(kTicksPerTimeout);
  const auto checks = take<wire::CheckHolders>(sent_to(1));
  ASSERT_GT(checks.size(), 1U);  // The first may have been lost.
  hear(1, encoded(wire::HoldersChecked{{kOwner}, checks[0].round - 1}));
  pass_with_live_owner(2);
  EXPECT_TRUE(is_cache_here());
  hear(1, encoded(wire::HoldersChecked{{kOwner}, checks[0].round}));
  pass_with_live_owner(2);
  EXPECT_FALSE(is_cache_here());
}

TEST_F(Gated, ARepairIsDeclinedIfOnlyTheCacheOfAnOwnerThatHasNotAnsweredIsLeft) {
  hear(2, encoded(wire::HolderLost{{kOwner}}));
  offer(2 * kLarge, false);
  pass_with_live_owner(2 * kTicksPerTimeout);
  EXPECT_TRUE(is_cache_here());
  EXPECT_EQ(take<wire::Refused>(sent_to(2)).at(0).failure.cause, Cause::kCrowded);
}

TEST_F(Gated, ARepairThatWaitsForRoomGetsItWhenTheOwnerAnswersAtLast) {
  offer(2 * kLarge, true, wire::Keep::kReplica);
  pass_with_live_owner(4 * kTicksPerTimeout);
  ASSERT_TRUE(is_cache_here());
  sent_to(1).clear();
  pass_with_live_owner(kAWhile);  // The question may have been lost.
  answer_checks();
  pass_with_live_owner(kAWhile);
  EXPECT_FALSE(is_cache_here());
}

TEST_F(Gated, ACopyThatCannotFitIsRefusedInTimeThoughOneDoubtFollowsAnother) {
  const Pin primary = add_copy(ref_of(7, kLarge / 2), true);
  offer(7 * kLarge / 2, false, wire::Keep::kReplica);
  for (std::uint32_t round = 0; round < 6; ++round) {
    hear(2, encoded(wire::HolderLost{{kOwner}}));
    break_link(3);
    core_.set_roster({node(0), node(1), node(2), node(10 + static_cast<int>(round))});
    pass_with_live_owner(2);
    answer_checks();
    pass_with_live_owner(kAWhile);
  }
  EXPECT_THAT(take<wire::Full>(sent_to(2)), testing::Not(IsEmpty()));
}

TEST_F(Gated, AReaderEvictsNothingInDoubtUntilItsOwnerHasAnswered) {
  break_link(3);
  EXPECT_FALSE(store_.reserve(2 * kLarge));
  pass_with_live_owner(2 * kTicksPerTimeout);
  EXPECT_FALSE(store_.reserve(2 * kLarge));
  answer_checks();
  EXPECT_TRUE(store_.reserve(2 * kLarge));
}

TEST_F(Gated, AnAnswerFromBeforeALaterLossClearsNothingAndIsAskedForAgain) {
  break_link(3);
  ASSERT_FALSE(store_.reserve(2 * kLarge));
  pass_with_live_owner(1);
  break_link(4);
  answer_checks();
  EXPECT_FALSE(store_.reserve(2 * kLarge));
  answer_checks();
  pass(1);
  EXPECT_TRUE(store_.reserve(2 * kLarge));
}

TEST_F(Gated, AnOwnerThatAwaitsAHolderClearsTheOtherObjects) {
  add_copy(ref_of(9, kLarge / 2));
  break_link(3);
  ASSERT_FALSE(store_.reserve(kLarge));
  ASSERT_FALSE(store_.reserve(3 * kLarge / 4));
  pass_with_live_owner(1);
  const std::uint64_t round = take<wire::CheckHolders>(sent_to(1)).at(0).round;
  hear(1, encoded(wire::Unsaved{{kOwner}, round}, {{0, 1, 1 << 8}}));
  EXPECT_TRUE(store_.reserve(3 * kLarge / 4));
  EXPECT_TRUE(is_cache_here());
  EXPECT_EQ(store_.find({kOwner, 9}), nullptr);
}

TEST_F(Gated, ALossAsksNobodyAndAnEvictionOnlyTheOwnersThatItComesTo) {
  store_.drop(*store_.find({kOwner, 8}), ErrorCode::kObjectFreed);
  add_copy(ref_of(8, 3 * kLarge));
  for (std::uint64_t owner = 100; owner < 1100; ++owner)
    add_copy({.id = {OwnerId{owner}, 1}, .size = 8, .owner_node = node(1), .home = node(1)});
  break_link(3);
  pass_with_live_owner(kAskAfter);
  EXPECT_THAT(take<wire::CheckHolders>(sent_to(1)), IsEmpty());
  ASSERT_FALSE(store_.reserve(2 * kLarge));
  pass_with_live_owner(1);
  EXPECT_THAT(take<wire::CheckHolders>(sent_to(1)), SizeIs(1));
}

TEST_F(Gated, ASilentOwnerIsNotAskedWhileNothingWantsRoom) {
  break_link(3);
  ASSERT_FALSE(store_.reserve(2 * kLarge));
  pass_with_live_owner(2 * kTicksPerTimeout);
  sent_to(1).clear();
  pass_with_live_owner(2 * kTicksPerTimeout);
  EXPECT_THAT(take<wire::CheckHolders>(sent_to(1)), IsEmpty());
  offer(2 * kLarge, false);
  pass_with_live_owner(1);
  EXPECT_THAT(take<wire::CheckHolders>(sent_to(1)), SizeIs(1));
}

TEST_F(Gated, AShelteredCopyThatWouldCrowdTheReadersIsNotMadeAPrimary) {
  add_copy(ref_of(7, 3 * kLarge / 4), true);
  break_link(3);
  ASSERT_FALSE(store_.reserve(kLarge));
  pass_with_live_owner(2);
  hear(2, encoded(wire::Offer{ref_of(8, 3 * kLarge), 1, wire::Keep::kIfRoomy, wire::QueueId{1}}));
  EXPECT_EQ(take<wire::Refused>(sent_to(2)).at(0).failure.cause, Cause::kCrowded);
}

// The older half of the store is the cache of a silent owner on node 3, whose home is node 4.
class GatedBySilence : public Gated {
 protected:
  static constexpr OwnerId kSilent{77};

  GatedBySilence() { store_.drop(*store_.find({kOwner, 8}), ErrorCode::kObjectFreed); }

  void cache_from(int home) {
    add_copy({.id = {kSilent, 1}, .size = 2 * kLarge, .owner_node = node(3), .home = node(home)});
    add_copy(ref_of(8, 3 * kLarge / 2));
  }

  void offer_and_answer(std::uint64_t size, wire::Keep keep = wire::Keep::kReplica) {
    offer(size, true, keep);
    answers_checks_ = true;
    pass_with_live_owner(kAskAfter);
  }

  bool is_silent_cache_here() { return store_.find({kSilent, 1}) != nullptr; }
};

TEST_F(GatedBySilence, ARepairEvictsTheOtherCacheAtOnce) {
  cache_from(4);
  offer_and_answer(3 * kLarge / 2, wire::Keep::kIfRoomy);
  pass_with_live_owner(2);
  EXPECT_NE(store_.find({kOwner, 9}), nullptr);
  EXPECT_TRUE(is_silent_cache_here());
}

TEST_F(GatedBySilence, ItsCacheStaysUntilTheHomeSaysThatItHasThePrimaries) {
  cache_from(4);
  offer_and_answer(3 * kLarge);
  pass_with_live_owner(4 * kTicksPerTimeout);
  ASSERT_TRUE(is_silent_cache_here());
  ASSERT_TRUE(is_cache_here());  // Its room alone would not do.
  const std::uint64_t round = take<wire::AskPrimaries>(sent_to(4)).at(0).round;
  hear(4, encoded(wire::Primaries{kSilent, round - 1}, {1}));
  hear(5, encoded(wire::Primaries{kSilent, round}, {1}));
  hear(4, encoded(wire::Primaries{kSilent, round}, {2}));
  pass_with_live_owner(kAWhile);
  ASSERT_TRUE(is_silent_cache_here());
  hear(4, encoded(wire::Primaries{kSilent, round}, {1}));
  pass_with_live_owner(kAWhile);
  EXPECT_FALSE(is_silent_cache_here());
}

TEST_F(GatedBySilence, ItsCacheGoesIfTheHomeIsItsOwnNode) {
  cache_from(3);
  offer_and_answer(3 * kLarge);
  pass_with_live_owner(kTicksPerTimeout);
  EXPECT_FALSE(is_silent_cache_here());
}

TEST_F(GatedBySilence, OnlyTheCopiesThatNobodyHasListedStayInDoubt) {
  for (const std::uint64_t number : {1, 2, 3})
    add_copy({.id = {kSilent, number}, .size = kLarge, .owner_node = node(3), .home = node(4)});
  offer(2 * kLarge, true, wire::Keep::kReplica);
  pass_with_live_owner(2 * kTicksPerTimeout);
  const std::uint64_t round = take<wire::AskPrimaries>(sent_to(4)).at(0).round;
  hear(4, encoded(wire::Primaries{kSilent, round, 3}, {2}));
  ASSERT_EQ(take<wire::AskPrimaries>(sent_to(4)).at(0).from, 3);
  hear(4, encoded(wire::Primaries{kSilent, round, wire::Primaries::kEnd}, {3}));
  pass_with_live_owner(kAWhile);
  EXPECT_NE(store_.find({kOwner, 9}), nullptr);
  EXPECT_TRUE(is_silent_cache_here());
}

TEST_F(GatedBySilence, AReaderEvictsOnlyTheOtherCache) {
  cache_from(4);
  break_link(5);
  ASSERT_FALSE(store_.reserve(3 * kLarge / 2));
  answers_checks_ = true;
  pass_with_live_owner(2 * kTicksPerTimeout);
  const auto first = store_.reserve(3 * kLarge / 2);
  EXPECT_TRUE(first);
  EXPECT_FALSE(store_.reserve(3 * kLarge / 2));
  EXPECT_TRUE(is_silent_cache_here());
}

// This node's address is the lower.
TEST_F(GatedBySilence, ItsCacheGoesIfAnotherNodeSparesItsOwn) {
  cache_from(4);
  offer_and_answer(3 * kLarge);
  pass_with_live_owner(4 * kTicksPerTimeout);
  const wire::AskPrimaries asked = take<wire::AskPrimaries>(sent_to(4)).back();
  ASSERT_NE(asked.wants_cache, 0);
  hear(4, encoded(wire::Primaries{kSilent, asked.round, 0, 1}, {1}));
  pass_with_live_owner(kAWhile);
  EXPECT_FALSE(is_silent_cache_here());
}

TEST_F(GatedBySilence, TwoNodesDoNotRelyOnEachOthersCache) {
  cache_from(4);
  offer_and_answer(3 * kLarge);
  pass_with_live_owner(4 * kTicksPerTimeout);
  const std::uint64_t round = take<wire::AskPrimaries>(sent_to(4)).back().round;
  hear(4, encoded(wire::AskPrimaries{kSilent, 5, 0, 1}));
  EXPECT_THAT(take<wire::Primaries>(sent_to(4)).at(0).items, testing::ElementsAre(1));
  hear(4, encoded(wire::Primaries{kSilent, round, 0, 1}, {1}));
  pass_with_live_owner(kAWhile);
  EXPECT_TRUE(is_silent_cache_here());
}

TEST_F(Gated, ANodeListsOnlyItsSoundPrimaries) {
  for (const std::uint64_t number : {1, 2, 3, 4}) add_copy(ref_of(number, kKiB), true);
  store_.drop(*store_.find({kOwner, 1}), ErrorCode::kObjectFreed);
  store_.demote({kOwner, 2});
  store_.find({kOwner, 3})->set_unreadable(true);
  hear(3, encoded(wire::AskPrimaries{kOwner, 5}));
  const auto answers = take<wire::Primaries>(sent_to(3));
  EXPECT_THAT(answers.at(0).items, testing::ElementsAre(4));
  EXPECT_EQ(answers.at(1).next, wire::Primaries::kEnd);
}

TEST_F(Gated, AnOwnerIsToldIfItHasNotHeardOfEveryCopy) {
  pass(1);  // The first report is open.
  add_copy(ref_of(1, kKiB));
  offer(2 * kLarge, true, wire::Keep::kReplica);
  EXPECT_EQ(take<wire::CheckHolders>(sent_to(1)).at(0).has_unreported, 1);
  pass_with_live_owner(kAWhile);
  EXPECT_EQ(take<wire::CheckHolders>(sent_to(1)).back().has_unreported, 0);
}

TEST_F(Gated, ALinkThatBreaksAgainPutsTheCacheInDoubtAgain) {
  for (int round = 0; round < 2; ++round) {
    break_link(3);
    pass(1);
    EXPECT_TRUE(store_.is_in_doubt(*store_.find({kOwner, 8})));
    store_.end_doubt(kOwner);
  }
}

TEST_F(Gated, CacheThatWasPinnedAtTheLossIsInDoubtToo) {
  Pin view = store_.pin({kOwner, 8});
  offer(2 * kLarge, true, wire::Keep::kReplica);
  pass_with_live_owner(2);
  view = {};
  pass_with_live_owner(kAWhile);
  EXPECT_TRUE(is_cache_here());
  EXPECT_FALSE(take<wire::CheckHolders>(sent_to(1)).empty());
}

TEST_F(Gated, NobodyIsAskedForARepairThatEvictsNothing) {
  offer(kKiB, true);
  pass_with_live_owner(2);
  EXPECT_NE(store_.find({kOwner, 9}), nullptr);
  EXPECT_THAT(take<wire::CheckHolders>(sent_to(1)), IsEmpty());
}

TEST_F(Gated, NobodyIsAskedWithoutALoss) {
  offer(2 * kLarge, false);
  EXPECT_FALSE(is_cache_here());
}

class Promotion : public CoreFixture {
 protected:
  void expect_no_report_of_a_primary(bool is_at_home) {
    Ref ref = ref_of(1, 8);
    ref.checksum = checksum_of(Buffer(8));
    ref.kind = RefKind::kOfJob;
    transfer_.roster().shares().learn(ref);
    add_copy(ref, true)->set_at_home(is_at_home);
    pass(kAskAfter);
    for (const auto& report : take<wire::Holdings>(sent_to(1)))
      hear(1, encoded(wire::HoldingsNoted{kOwner, report.tag, 1}, {}));

    hear(1, encoded(wire::Offer{ref, 1, wire::Keep::kPromoted, wire::QueueId{1}}));
    pass(kAskAfter);
    EXPECT_THAT(take<wire::Stored>(sent_to(1)), SizeIs(1));
    EXPECT_THAT(take<wire::Holdings>(sent_to(1)), IsEmpty());
  }
};

TEST_F(Promotion, ByOneStewardIsNotUndoneAtOnceByAnother) {
  Ref ref = ref_of(1, 8);
  ref.checksum = checksum_of(Buffer(8));
  ref.kind = RefKind::kOfJob;
  transfer_.roster().shares().learn(ref);
  add_copy(ref);
  const auto is_demoted_by = [&](int steward) {
    hear(steward, encoded(wire::Witnesses{{kOwner}}, {node(3)}));
    hear(steward, encoded(wire::Demote{{kOwner}, 1}, {1}));
    return !store_.find(ref.id)->primary;
  };
  hear(2, encoded(wire::Offer{ref, 1, wire::Keep::kPromoted, wire::QueueId{1}}));
  EXPECT_FALSE(is_demoted_by(1));
  pass(kTicksPerTimeout);
  EXPECT_TRUE(is_demoted_by(1));
  hear(2, encoded(wire::Offer{.ref = ref,
                              .held = 1,
                              .keep = wire::Keep::kPromoted,
                              .queue = wire::QueueId{1},
                              .number = 1}));
  ASSERT_TRUE(store_.find(ref.id)->primary);
  EXPECT_TRUE(is_demoted_by(2));
}

TEST_F(Promotion, OfAHomesOwnPrimaryIsAnsweredWithoutAReport) {
  expect_no_report_of_a_primary(true);
}

TEST_F(Promotion, OfAnyOtherPrimaryIsAnsweredWithoutAReport) {
  expect_no_report_of_a_primary(false);
}

}  // namespace
}  // namespace plasmid
