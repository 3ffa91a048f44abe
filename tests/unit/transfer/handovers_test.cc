// When a node lets go of a primary, and calls itself drained. The test plays the owner, and holds
// back or repeats its answers.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// It starts with object 1 as a primary.
class Handover : public CoreFixture {
 protected:
  Handover() { add(1, true); }

  void add(std::uint64_t number, bool is_primary) {
    Ref ref = ref_of(number, 0);
    ref.checksum = checksum_of({});
    const Pin copy = store_.add_whole(ref, {});
    if (is_primary) store_.make_primary(copy);
    transfer_.leases().publish(copy, ref.owner_node, ref.home);
  }

  void demote() { ASSERT_TRUE(hear(1, encoded(wire::Demote{{kOwner}}, {1}))); }
  bool is_kept() { return store_.find({kOwner, 1})->must_be_kept(); }

  Kept<wire::AskSaved> question() {
    const auto questions = take<wire::AskSaved>(sent_to(1));
    EXPECT_THAT(questions, SizeIs(1));
    return questions.at(0);
  }
  void answer(const wire::AskSaved& asked, const Items<wire::Saved>& unsaved = {}) {
    ASSERT_TRUE(hear(1, encoded(wire::Saved{{kOwner}, asked.tag}, unsaved)));
  }

  wire::Undrained drain(wire::Drain::Step step) {
    EXPECT_TRUE(hear_worker(encoded(wire::Drain{1, step})));
    return take<wire::Undrained>(replies()).at(0);
  }
  bool is_drained() {
    return drain(wire::Drain::kPoll).objects == 0 && drain(wire::Drain::kFinish).objects == 0;
  }

  // Gives the question of the round that can end the drain.
  wire::AskSaved drain_until_last_round() {
    drain(wire::Drain::kStart);
    EXPECT_FALSE(is_drained());
    demote();
    EXPECT_FALSE(is_drained());
    answer(question());
    EXPECT_FALSE(is_drained());
    return question();
  }
};

TEST_F(Handover, ADemotedCopyIsKeptUntilTheOthersHaveBeenHashedAndThenProbed) {
  demote();
  const auto first = question();
  EXPECT_EQ(first.inspects, 1);
  answer(first);
  EXPECT_TRUE(is_kept());
  answer(question());
  EXPECT_FALSE(is_kept());
}

TEST_F(Handover, AStaleDemoteCostsNoCopy) {
  demote();
  answer(question(), {1});
  answer(question(), {1});
  EXPECT_TRUE(is_kept());
  pass(kAskAfter);
  EXPECT_THAT(question().items, ElementsAre(1));
}

TEST_F(Handover, AnAnswerThatLayInAPausedNodeDoesNotCount) {
  demote();
  answer(question());
  const auto last = question();
  core_.set_time(now_ += kTimeout);
  answer(last);
  EXPECT_TRUE(is_kept());
  answer(question());
  EXPECT_FALSE(is_kept());
}

TEST_F(Handover, AnAnswerFromAnOldConnectionDoesNotCount) {
  demote();
  answer(question());
  const auto old = question();
  reset(1);
  answer(old);
  EXPECT_TRUE(is_kept());
}

TEST_F(Handover, ACopyThatIsPromotedMeanwhileStaysAPrimary) {
  demote();
  answer(question());
  const auto last = question();
  store_.make_primary(store_.pin({kOwner, 1}));
  answer(last);
  EXPECT_TRUE(store_.find({kOwner, 1})->primary);
}

TEST_F(Handover, ACopyThatIsPromotedAndDemotedAgainIsAskedAboutAgain) {
  demote();
  const auto first = question();
  store_.make_primary(store_.pin({kOwner, 1}));
  answer(first, {1});
  const auto last = question();
  ASSERT_THAT(last.items, IsEmpty());
  demote();
  answer(last);
  EXPECT_TRUE(is_kept());
  pass(1);
  EXPECT_THAT(question().items, ElementsAre(1));
}

TEST_F(Handover, ADemotedCopyThatIsBeingFetchedAnewIsAskedAboutToo) {
  const Pin fetching = store_.fetch_anew(store_.pin({kOwner, 1}));
  demote();
  EXPECT_THAT(question().items, ElementsAre(1));
  drain(wire::Drain::kStart);
  ASSERT_FALSE(is_drained());
  EXPECT_THAT(question().items, ElementsAre(1));
}

TEST_F(Handover, ADrainKeepsWhatHasMovedUntilItSucceeds) {
  answer(drain_until_last_round(), {1});
  EXPECT_FALSE(is_drained());
  answer(question());
  EXPECT_TRUE(is_kept());
  EXPECT_TRUE(is_drained());
  EXPECT_FALSE(is_kept());
}

TEST_F(Handover, ADrainAsksAboutCachedCopiesToo) {
  add(2, false);
  drain(wire::Drain::kStart);
  demote();
  EXPECT_FALSE(is_drained());
  EXPECT_THAT(question().items, UnorderedElementsAre(1, 2));
}

TEST_F(Handover, ACachedCopyThatIsNotSavedElsewhereIsKeptUntilItIs) {
  store_.make_cache({kOwner, 1});
  drain(wire::Drain::kStart);
  EXPECT_FALSE(is_drained());
  answer(question(), {1});
  EXPECT_TRUE(is_kept());
  EXPECT_FALSE(is_drained());
  answer(question());
  EXPECT_TRUE(is_drained());
  EXPECT_FALSE(is_kept());
}

TEST_F(Handover, ADrainDoesNotSucceedOnAnAnswerFromBeforeAPause) {
  answer(drain_until_last_round());
  pass_time(kTimeout);
  EXPECT_FALSE(is_drained());
}

TEST_F(Handover, ADrainThatWasPausedAfterItsLastPollDoesNotFinish) {
  answer(drain_until_last_round());
  ASSERT_EQ(drain(wire::Drain::kPoll).objects, 0);
  pass_time(kTimeout);
  EXPECT_GT(drain(wire::Drain::kFinish).objects, 0);
  EXPECT_TRUE(is_kept());
}

TEST_F(Handover, ARoundThatWasOnlyTooSlowIsProgress) {
  wire::AskSaved asked = drain_until_last_round();
  std::uint64_t gains = drain(wire::Drain::kPoll).gains;
  for (int round = 0; round < 3; ++round, asked = question()) {
    pass(kAWhile);
    answer_as_owner({});
    answer(asked);
    const wire::Undrained polled = drain(wire::Drain::kPoll);
    ASSERT_GT(polled.objects, 0);
    EXPECT_GT(polled.gains, gains);
    gains = polled.gains;
  }
}

TEST_F(Handover, ASecondDrainDoesNotSucceedOnTheAnswersToTheFirst) {
  answer(drain_until_last_round());
  drain(wire::Drain::kStart);
  EXPECT_FALSE(is_drained());
  EXPECT_EQ(question().inspects, 1);
}

TEST_F(Handover, ASilentOwnerHoldsUpADrain) {
  drain_until_last_round();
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
  EXPECT_THAT(question().items, ElementsAre(1));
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
  Ref ref = ref_of(1, 0);
  ref.checksum = checksum_of({});
  ASSERT_TRUE(hear(1, encoded(wire::Offer{ref, 0, wire::Keep::kPromoted, wire::QueueId{1}})));
  EXPECT_EQ(take<wire::Refused>(sent_to(1)).at(0).failure.cause, Cause::kDraining);
  EXPECT_TRUE(is_kept());
}

TEST_F(Handover, ADrainedNodeLetsGoOfALastCopyOnceThatIsSavedElsewhere) {
  answer(drain_until_last_round());
  ASSERT_TRUE(is_drained());
  question();  // Of the round that the last poll began.
  Ref ref = ref_of(1, 0);
  ref.checksum = checksum_of({});
  ASSERT_TRUE(hear(1, encoded(wire::Offer{ref, 0, wire::Keep::kPromoted, wire::QueueId{1}})));
  demote();
  answer(question());
  EXPECT_TRUE(is_kept());
  answer(question());
  EXPECT_FALSE(is_kept());
}

TEST_F(Handover, ADrainThatOutlastsAnotherGoesThroughBothRoundsAgain) {
  answer(drain_until_last_round());
  ASSERT_TRUE(is_drained());
  question();  // Of the round that the last poll began.
  EXPECT_FALSE(is_drained());
  const auto first = question();
  EXPECT_EQ(first.inspects, 1);
  answer(first);
  EXPECT_FALSE(is_drained());
  answer(question());
  EXPECT_TRUE(is_drained());
}

TEST_F(Handover, WhatAnAbandonedDrainHasMovedBecomesCacheOnceItIsConfirmed) {
  answer(drain_until_last_round(), {1});
  pass(kTicksPerTimeout);
  const auto first = question();
  EXPECT_EQ(first.inspects, 1);
  answer(first);
  answer(question(), {1});
  EXPECT_TRUE(is_kept());
  pass(kTicksPerTimeout);
  answer(question());
  EXPECT_TRUE(is_kept());
  answer(question());
  EXPECT_FALSE(is_kept());
  EXPECT_TRUE(core_.context().draining);
}

TEST_F(Handover, ADrainThatIsPolledSlowlyStartsAgainAndThenHasMoreTime) {
  answer(drain_until_last_round());
  pass(kTicksPerTimeout);
  const auto after_lapse = question();
  EXPECT_FALSE(is_drained());
  const auto first = question();
  EXPECT_EQ(first.inspects, 1);
  answer(after_lapse);
  answer(first);
  pass(kTicksPerTimeout);
  EXPECT_FALSE(is_drained());
  answer(question());
  EXPECT_TRUE(is_drained());
}

TEST_F(Handover, ADeclinedCopyThatIsTheLastOutlastsItsPinUntilItIsSavedElsewhere) {
  store_.make_cache({kOwner, 1});
  Pin view = store_.pin({kOwner, 1});
  store_.decline(*view);
  drain(wire::Drain::kStart);
  EXPECT_FALSE(is_drained());
  answer(question(), {1});
  view = {};
  pass(kTicksPerTimeout);
  answer(question());
  ASSERT_EQ(store_.objects(), 1);
  answer(question());
  EXPECT_EQ(store_.objects(), 0);
}

TEST_F(Handover, APollDoesNotRestartADrain) {
  const wire::Undrained started = drain(wire::Drain::kStart);
  drain(wire::Drain::kStop);
  EXPECT_NE(drain(wire::Drain::kPoll).stops, started.stops);
  EXPECT_FALSE(core_.context().draining);
}

TEST_F(Handover, WhatACancelledDrainHasMovedBecomesCacheOnceItIsConfirmed) {
  drain_until_last_round();
  drain(wire::Drain::kStop);
  answer(question());
  EXPECT_TRUE(is_kept());
  answer(question());
  EXPECT_FALSE(is_kept());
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
