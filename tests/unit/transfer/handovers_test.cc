// When a node lets go of a primary, and calls itself drained.
#include "unit/transfer/handover_fixture.h"

namespace plasmid {
namespace {

// It starts with object 1 as a primary.
class Handover : public HandoverFixture {
 protected:
  Handover() { add_copy(ref_of(1, 8), true); }

  void drain_until_roll_call() {
    drain(wire::Drain::kStart);
    demote(leaving());
    EXPECT_GT(drain(wire::Drain::kPoll).objects, 0);
    vouch_for_all();
  }
};

TEST_F(Handover, ADemotedCopyIsKeptUntilEveryWitnessHasVouched) {
  demote({1}, {2, 3});
  const wire::Offer asked = questions(2).at(0);
  EXPECT_EQ(asked.keep, wire::Keep::kVouch);
  vouch(asked);
  EXPECT_TRUE(is_kept());
  vouch_for_all(3);
  EXPECT_FALSE(is_kept());
  EXPECT_EQ(transfer_.handovers().deadline(), kNever);
}

TEST_F(Handover, NoWitnessCountsTwiceAndTheHolderIsNone) {
  for (const std::vector<int>& witnesses : {std::vector{2, 2}, std::vector{2, 0}}) {
    demote({1}, witnesses);
    vouch_for_all();
    EXPECT_TRUE(is_kept());
  }
}

TEST_F(Handover, AStaleDemoteCostsNoCopyAndTheOwnerHearsWhoRefused) {
  demote();
  refuse_all();
  EXPECT_TRUE(is_kept());
  EXPECT_EQ(take<wire::Leaving>(sent_to(1)).at(0).doubted, node(2));
}

TEST_F(Handover, ANodeThatHasAHandoverOrIsDrainingDoesNotVouch) {
  Ref empty = ref_of(2, 0);
  empty.checksum = checksum_of({});
  add_copy(empty, true);
  const auto vouches = [&] {
    hear(3, encoded(wire::Offer{empty, 1, wire::Keep::kVouch, wire::QueueId{1}}));
    return !take<wire::Stored>(sent_to(3)).empty();
  };
  EXPECT_TRUE(vouches());
  drain(wire::Drain::kStart);
  EXPECT_FALSE(vouches());
  drain(wire::Drain::kStop);
  EXPECT_TRUE(vouches());
  demote({2});
  EXPECT_FALSE(vouches());
}

TEST_F(Handover, ANodeDoesNotVouchForADamagedPrimary) {
  hear(3, encoded(wire::Offer{ref_of(1, 8), 1, wire::Keep::kVouch, wire::QueueId{1}}));
  EXPECT_THAT(take<wire::Refused>(sent_to(3)), SizeIs(1));
  EXPECT_EQ(store_.objects(), 0);
}

TEST_F(Handover, AnAnswerThatLayInAPausedNodeDoesNotCount) {
  demote();
  const wire::Offer asked = questions().at(0);
  core_.set_time(now_ += kTimeout);
  vouch(asked);
  EXPECT_TRUE(is_kept());
  demote(leaving());
  vouch_for_all();
  EXPECT_FALSE(is_kept());
}

TEST_F(Handover, ACopyThatIsPromotedMeanwhileStaysAPrimary) {
  demote();
  store_.make_primary(store_.pin({kOwner, 1}));
  vouch_for_all();
  EXPECT_TRUE(store_.find({kOwner, 1})->primary);
}

TEST_F(Handover, ACopyThatIsPromotedAndDemotedAgainNeedsANewAnswer) {
  demote();
  const wire::Offer first = questions().at(0);
  store_.make_primary(store_.pin({kOwner, 1}));
  demote();
  vouch(first);
  EXPECT_TRUE(is_kept());
  vouch_for_all();
  EXPECT_FALSE(is_kept());
}

TEST_F(Handover, ADemotedCopyThatIsBeingFetchedAnewIsAskedAboutToo) {
  const Pin fetching = store_.fetch_anew(store_.pin({kOwner, 1}));
  demote();
  EXPECT_THAT(questions(), SizeIs(1));
  drain(wire::Drain::kStart);
  EXPECT_THAT(leaving(), ElementsAre(1));
}

TEST_F(Handover, ADrainHandsOverACopyThatWasReadInPlaceOfADamagedPrimary) {
  drain(wire::Drain::kStart);
  transfer_.leases().drop_as_corrupt(*store_.find({kOwner, 1}));
  demote(leaving());
  add_copy(ref_of(1, 8), false);
  EXPECT_FALSE(is_drained());
  demote(leaving());
  EXPECT_EQ(vouch_for_all(), 1);
  EXPECT_TRUE(is_drained());
}

TEST_F(Handover, ADrainKeepsWhatHasMovedUntilItSucceeds) {
  drain_until_roll_call();
  EXPECT_TRUE(is_kept());
  EXPECT_TRUE(is_drained());
  EXPECT_FALSE(is_kept());
}

TEST_F(Handover, OwnersThatAreDoneTakeNoneOfADrainsWindow) {
  constexpr std::uint64_t kIdleOwners = 600;
  const auto idle_owner = [](std::uint64_t i) { return OwnerId{1'000'000 + i}; };
  for (std::uint64_t i = 0; i < kIdleOwners; ++i) {
    Ref ref = ref_of(1, 8);
    ref.id.owner = idle_owner(i);
    add_copy(ref, true);
  }
  for (std::uint64_t number = 2; number <= 1000; ++number) add_copy(ref_of(number, 8));
  drain(wire::Drain::kStart);
  for (std::uint64_t i = 0; i < kIdleOwners; ++i) demote({1}, {2}, idle_owner(i));
  ASSERT_EQ(vouch_for_all(), kIdleOwners);
  demote();
  EXPECT_EQ(leaving().size(), kIdleOwners + 1000);
}

TEST_F(Handover, ADrainAsksAboutCachedCopiesToo) {
  add_copy(ref_of(2, 8));
  drain(wire::Drain::kStart);
  EXPECT_THAT(leaving(), UnorderedElementsAre(1, 2));
}

TEST_F(Handover, ACachedCopyThatIsNotSavedElsewhereIsKeptUntilItIs) {
  store_.make_cache({kOwner, 1});
  drain(wire::Drain::kStart);
  demote(leaving());
  refuse_all();
  EXPECT_TRUE(is_kept());
  EXPECT_FALSE(is_drained());
  demote(leaving());
  vouch_for_all();
  EXPECT_TRUE(is_drained());
  EXPECT_FALSE(is_kept());
}

TEST_F(Handover, ADrainStartsAgainIfAWitnessHasFallenSilent) {
  drain_until_roll_call();
  for (Ticks i = 0; i <= kTicksPerTimeout; ++i, pass(1)) {
    ASSERT_GT(drain(wire::Drain::kPoll).objects, 0);
  }
  EXPECT_THAT(leaving(), ElementsAre(1));
}

TEST_F(Handover, ADrainStartsAgainIfAWitnessHasRestarted) {
  drain_until_roll_call();
  drain(wire::Drain::kPoll);
  hear(2, encoded(wire::NodePong{now_.time_since_epoch().count(), 2}));
  EXPECT_FALSE(is_drained());
  EXPECT_THAT(leaving(), ElementsAre(1));
}

TEST_F(Handover, ADrainDoesNotSucceedOnARollCallFromBeforeAPause) {
  drain_until_roll_call();
  const std::uint64_t gains = drain(wire::Drain::kPoll).gains;
  answer_pings(2);
  pass_time(kTimeout);
  const wire::Undrained polled = drain(wire::Drain::kPoll);
  EXPECT_GT(polled.objects, 0);
  EXPECT_GT(polled.gains, gains);  // It may only have been slow.
}

TEST_F(Handover, ADrainThatWasPausedAfterItsLastPollDoesNotFinish) {
  drain_until_roll_call();
  ASSERT_TRUE(may_finish());
  pass_time(kTimeout);
  EXPECT_GT(drain(wire::Drain::kFinish).objects, 0);
  EXPECT_TRUE(is_kept());
}

TEST_F(Handover, ASecondDrainDoesNotSucceedOnTheAnswersToTheFirst) {
  drain_until_roll_call();
  drain(wire::Drain::kStart);
  EXPECT_FALSE(is_drained());
}

TEST_F(Handover, ADrainThatOutlastsAnotherStartsAgain) {
  drain_until_roll_call();
  ASSERT_TRUE(is_drained());
  EXPECT_FALSE(is_drained());
  demote(leaving());
  vouch_for_all();
  EXPECT_TRUE(is_drained());
}

TEST_F(Handover, ASilentOwnerHoldsUpADrain) {
  drain(wire::Drain::kStart);
  for (Ticks i = 0; i < 3 * kTicksPerTimeout; ++i, pass(1)) ASSERT_FALSE(is_drained());
}

TEST_F(Handover, ACachedCopyWhoseOwnersNodeIsDownDoesNotHoldUpADrain) {
  store_.make_cache({kOwner, 1});
  drain(wire::Drain::kStart);
  for (Ticks i = 0; !is_drained(); ++i, pass(1)) {
    ASSERT_LT(i, 2 * kTicksPerTimeout);
    core_.on_dial(peer(1));
    reset(1, Cause::kRefused);
  }
}

TEST_F(Handover, AnOwnerIsExcusedOnlyWhileItsNodeRefuses) {
  store_.make_cache({kOwner, 1});
  drain(wire::Drain::kStart);
  for (Ticks i = 0; drain(wire::Drain::kPoll).objects > 0; ++i, pass(1)) {
    ASSERT_LT(i, 2 * kTicksPerTimeout);
    core_.on_dial(peer(1));
    reset(1, Cause::kRefused);
  }
  pass(kTicksPerTimeout);  // Say, while datasets are moving.
  answer_as_owner({});
  ASSERT_FALSE(is_drained());
  EXPECT_THAT(leaving(), testing::Contains(1));
}

TEST_F(Handover, ARefusalAtTheEndOfAnOwnersSilenceExcusesNothing) {
  store_.make_cache({kOwner, 1});
  drain(wire::Drain::kStart);
  for (Ticks i = 0; i < kTicksPerTimeout * 3 / 2; ++i, pass(1)) {
    ASSERT_FALSE(is_drained());
    if (i < Detector::kPatience) {
      answer_pings(1);
      continue;
    }
    core_.on_dial(peer(1));
    reset(1, Cause::kRefused);
  }
}

// Its owner may be alive behind a firewall, and the object's home dead.
TEST_F(Handover, NoRefusalExcusesAnOwnerWhoseObjectHasItsHomeElsewhere) {
  store_.make_cache({kOwner, 1});
  Ref scattered = ref_of(2, kKiB);
  scattered.home = node(2);
  add_copy(scattered);
  drain(wire::Drain::kStart);
  for (Ticks i = 0; i < 3 * kTicksPerTimeout; ++i, pass(1)) {
    ASSERT_FALSE(is_drained());
    core_.on_dial(peer(1));
    reset(1, Cause::kRefused);
  }
}

TEST_F(Handover, ADrainingNodeKeepsTheLastCopyThoughItRefusesToPromoteIt) {
  store_.make_cache({kOwner, 1});
  drain(wire::Drain::kStart);
  promote(ref_of(1, 8));
  EXPECT_EQ(take<wire::Refused>(sent_to(1)).at(0).failure.cause, Cause::kDraining);
  EXPECT_TRUE(is_kept());
}

TEST_F(Handover, ACopyThatBecomesTheLastAfterItsAnswerHoldsUpTheDrain) {
  drain_until_roll_call();
  promote(ref_of(1, 8));
  ASSERT_FALSE(is_drained());
  demote(leaving());
  vouch_for_all();
  EXPECT_TRUE(is_drained());
}

TEST_F(Handover, ALastCopyThatNoAnswerCoversIsNotLetGoAtTheFinish) {
  drain_until_roll_call();
  add_copy(ref_of(2, 8));
  ASSERT_TRUE(may_finish());
  promote(ref_of(2, 8));
  EXPECT_GT(drain(wire::Drain::kFinish).objects, 0);
  EXPECT_TRUE(is_kept(2));
}

TEST_F(Handover, ALastCopyThatIsNotHereHoldsUpNothing) {
  drain_until_roll_call();
  promote(ref_of(2, 8));
  EXPECT_TRUE(is_drained());
}

// The drain has been forced, so they are given up.
TEST_F(Handover, TheRetriesOfAnOwnerOnThisNodeHoldUpNothing) {
  Ref own = ref_of(1, 8);
  own.id.owner = worker_;
  own.owner_node = node(0);
  add_copy(own);
  drain_until_roll_call();
  promote(own, 0);
  EXPECT_TRUE(is_drained());
  EXPECT_TRUE(store_.find(own.id)->retained);
}

TEST_F(Handover, ADrainedNodeLetsGoOfALastCopyOnlyOnALaterAnswerThoughAResetLosesTheDemote) {
  drain_until_roll_call();
  ASSERT_TRUE(is_drained());
  promote(ref_of(1, 8));
  demote(leaving());
  promote(ref_of(1, 8));
  vouch_for_all();
  EXPECT_TRUE(is_kept());
  reset(1);
  demote(leaving());
  vouch_for_all();
  EXPECT_FALSE(is_kept());
}

TEST_F(Handover, WhatAnAbandonedDrainHasMovedBecomesCacheOnceItIsConfirmed) {
  drain_until_roll_call();
  pass(kTicksPerTimeout);
  EXPECT_TRUE(is_kept());
  demote(leaving());
  vouch_for_all();
  EXPECT_FALSE(is_kept());
  EXPECT_TRUE(core_.context().draining);
}

TEST_F(Handover, ADrainThatIsPolledSlowlyStartsAgainAndThenHasMoreTime) {
  drain_until_roll_call();
  pass(kTicksPerTimeout);
  EXPECT_FALSE(is_drained());
  demote();
  vouch_for_all();
  pass(kTicksPerTimeout);
  EXPECT_TRUE(is_drained());
}

TEST_F(Handover, WhatACancelledDrainHasMovedBecomesCacheOnceItIsConfirmed) {
  drain_until_roll_call();
  drain(wire::Drain::kStop);
  demote(leaving());
  EXPECT_TRUE(is_kept());
  vouch_for_all();
  EXPECT_FALSE(is_kept());
}

// The owner would take the refusal for the home's own, and move the primary elsewhere.
TEST_F(Handover, ACancelledDrainRefusesNoPromotionThatWaitedBehindItsScatter) {
  Ref ref = ref_of(2, 8);
  ref.checksum = checksum_of(Buffer(ref.size));
  hear(1, encoded(wire::Offer{ref, 1, wire::Keep::kScattered, wire::QueueId{1}, 0}));
  drain(wire::Drain::kStart);
  hear(1, encoded(wire::Offer{ref, 1, wire::Keep::kPromoted, wire::QueueId{1}, 1}));
  drain(wire::Drain::kStop);
  land(1, {8, 0}, ref.checksum);
  EXPECT_THAT(take<wire::Refused>(sent_to(1)), IsEmpty());
  EXPECT_EQ(take<wire::Stored>(sent_to(1)).at(0).offers, 2);
}

TEST_F(Handover, APollDoesNotRestartADrain) {
  const wire::Undrained started = drain(wire::Drain::kStart);
  drain(wire::Drain::kStop);
  EXPECT_NE(drain(wire::Drain::kPoll).stops, started.stops);
  EXPECT_FALSE(core_.context().draining);
}

TEST_F(Handover, ConfirmingTheSameCopyAgainIsNoProgress) {
  drain_until_roll_call();
  const std::uint64_t gains = drain(wire::Drain::kPoll).gains;
  promote(ref_of(1, 8));
  demote(leaving());
  ASSERT_EQ(vouch_for_all(), 1);
  EXPECT_EQ(drain(wire::Drain::kPoll).gains, gains);
}

TEST_F(Handover, MovingTheSameBytesAgainIsNoProgress) {
  drain(wire::Drain::kStart);
  const auto gains_after = [this](std::uint64_t bytes) {
    EXPECT_TRUE(hear(1, encoded(wire::Advanced{{kOwner}, 1, bytes})));
    return drain(wire::Drain::kPoll).gains;
  };
  gains_after(0);
  const std::uint64_t before = gains_after(200);
  EXPECT_EQ(gains_after(100), before);
  EXPECT_GT(gains_after(300), before);
}

TEST_F(Handover, APlacementThatHasBroughtNoByteIsNoProgress) {
  const std::uint64_t before = drain(wire::Drain::kStart).gains;
  ASSERT_TRUE(hear(1, encoded(wire::Advanced{{kOwner}, 1, 0})));
  EXPECT_EQ(drain(wire::Drain::kStart).gains, before);
}

}  // namespace
}  // namespace plasmid
