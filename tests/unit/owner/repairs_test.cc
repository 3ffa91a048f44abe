// The races of repair, played out against a Directory one message at a time.
#include <map>

#include "unit/owner/repair_fixture.h"

namespace plasmid {
namespace {

using wire::Change;
using wire::Keep;

TEST_F(Repair, OnlyTheHoldersOfSeveralCopiesAreGuardedAndOnlyWhileThereAreAny) {
  Ref single{.home = node(7)};
  directory_.issue(single);
  for (int i = 0; i < 20; ++i) EXPECT_THAT(beat(), IsEmpty());
  EXPECT_THAT(guarded_, UnorderedElementsAre(node(1), node(2)));
  hear(encoded(wire::Free{from(0), 3}, {1}));
  EXPECT_THAT(beat(), IsEmpty());
  EXPECT_THAT(guarded_, IsEmpty());
}

// Two homes restart, the second when the sweep for the first has passed some of its objects.
TEST_F(Repair, ASweepOfManyRecordsGoesInStepsAndMissesNoNews) {
  constexpr std::size_t kObjects = 100'000;
  for (std::size_t i = 0; i < kObjects; ++i) {
    Ref ref{.size = 1, .home = node(i % 100 == 0 ? 7 : i % 100 == 1 ? 8 : 9)};
    directory_.issue(ref);
  }
  std::map<Address, std::size_t> asked;
  const auto count_placements = [&] {
    for (const auto& place : take<wire::Place>(outbox_)) asked[place.to] += place.items.size();
  };
  hear(encoded(wire::Restarted{from(7)}));
  count_placements();
  EXPECT_LT(asked[node(7)], kObjects / 400);
  hear(encoded(wire::Restarted{from(8)}));
  while (directory_.deadline() < now_ + tick_length(kTimeout)) {
    directory_.on_time(now_ = directory_.deadline());
  }
  count_placements();
  EXPECT_EQ(asked, (std::map<Address, std::size_t>{{node(7), 1000}, {node(8), 1000}}));
}

TEST_F(Repair, ACallDoesNotFailBecauseTheSweepHasYetToReachItsObject) {
  Ref last{.size = 1, .home = node(7)};
  for (int i = 0; i < 100'000; ++i) directory_.issue(last);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {last.id.number}));
  answer(placement_on(in_line(7)));
  outbox_.clear();
  hear(encoded(wire::Restarted{from(in_line(7))}));
  hear(encoded(wire::Replicate{from(0), 11, 2}, {last.id.number}));
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
}

TEST_F(Repair, ABrokenLinkIsNoDeath) {
  break_link(2);
  answer_probe(node(2), true);
  break_link(2);
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());
}

TEST_F(Repair, OnlyThePlacementsStraightAfterALossSaySo) {
  kill(2);
  const wire::Place first = placement_on(3);
  EXPECT_EQ(first.follows_loss, 1);
  beat({2});
  answer(first, {ErrorCode::kStoreFull, Cause::kCrowded, node(3)});
  EXPECT_EQ(placement_on(4).follows_loss, 0);
}

TEST_F(Repair, ADestinationThatIsChosenLongAfterALossIsToldOfIt) {
  kill(2);
  const wire::Place first = placement_on(3);
  beat({2});
  EXPECT_THAT(take<wire::HolderLost>(outbox_), IsEmpty());
  answer(first, {ErrorCode::kStoreFull, Cause::kCrowded, node(3)});
  EXPECT_EQ(take<wire::HolderLost>(outbox_).at(0).route.node, node(4));
}

TEST_F(Repair, ACheckProbesUnwatchedHoldersAndIsAnsweredAfterThePromotions) {
  Ref last{.size = 1, .home = node(7)};
  directory_.issue(last);
  hear(encoded(wire::Report{from(8), 1}, {{last.id.number, wire::Change::kHeld}}));
  hear(encoded(wire::CheckHolders{from(8), 5}));
  EXPECT_THAT(take_probes(), UnorderedElementsAre(node(1), node(2), node(7)));
  answer_probe(node(1), true);
  answer_probe(node(2), true);
  EXPECT_THAT(take<wire::HoldersChecked>(outbox_), IsEmpty());
  answer_probe(node(7), false);
  const wire::Place promotion = placement_on(8);
  directory_.on_time(now_ += tick_length(kTimeout));
  EXPECT_THAT(take<wire::HoldersChecked>(outbox_), IsEmpty());  // It may not have arrived.
  answer(promotion);
  directory_.on_time(now_ += tick_length(kTimeout));
  EXPECT_EQ(take<wire::HoldersChecked>(outbox_).at(0).round, 5U);
}

TEST_F(Repair, ACheckThatAwaitsAHolderIsToldAfterATickWhichObjectsDependOnIt) {
  Ref ref{.size = 1, .home = node(7)};
  directory_.issue(ref);
  hear(encoded(wire::Report{from(8)}, {{1, wire::Change::kHeld}, {2, wire::Change::kHeld}}));
  hear(encoded(wire::CheckHolders{from(8), 5}));
  take_probes();
  answer_probe(node(1), true);
  ASSERT_THAT(take<wire::Unsaved>(outbox_), IsEmpty());
  directory_.on_time(now_ += tick_length(kTimeout));
  EXPECT_THAT(take<wire::Unsaved>(outbox_).at(0).items, ElementsAre(NumberSet::Run{0, 1, 1 << 2}));
  EXPECT_THAT(take<wire::HoldersChecked>(outbox_), IsEmpty());
}

TEST_F(Repair, AnAskerWithUnreportedCopiesIsToldOfEveryObjectWithoutAPrimary) {
  Ref ref{.size = 1, .home = node(7)};
  directory_.issue(ref);
  hear(encoded(wire::CheckHolders{from(8), 5, 1}));
  for (const Address& holder : take_probes()) answer_probe(holder, holder != node(7));
  EXPECT_THAT(take<wire::Unsaved>(outbox_).at(0).items, ElementsAre(NumberSet::Run{0, 1, 1 << 2}));
  EXPECT_THAT(take<wire::HoldersChecked>(outbox_), IsEmpty());
}

TEST_F(Repair, ACheckIsAnsweredOnlyAfterASilentReaderHasBeenPassedOver) {
  Ref last{.size = 1, .home = node(7)};
  directory_.issue(last);
  hear(encoded(wire::Report{from(8), 1}, {{last.id.number, wire::Change::kHeld}}));
  hear(encoded(wire::Report{from(9), 1}, {{last.id.number, wire::Change::kHeld}}));
  hear(encoded(wire::CheckHolders{from(9), 5}));
  take_probes();
  answer_probe(node(1), true);
  answer_probe(node(2), true);
  answer_probe(node(7), false);
  EXPECT_EQ(placement_on(8).keep, Keep::kPromoted);
  take_probes();
  answer_probe(node(9), true);
  ASSERT_THAT(take<wire::HoldersChecked>(outbox_), IsEmpty());
  directory_.on_time(now_ += tick_length(kTimeout));
  const wire::Place promotion = placement_on(9);
  EXPECT_EQ(promotion.keep, Keep::kPromoted);
  answer(promotion);
  directory_.on_time(now_ += tick_length(kTimeout));
  EXPECT_THAT(take<wire::HoldersChecked>(outbox_), SizeIs(1));
}

TEST_F(Repair, ACheckIsNotAnsweredWhileTheAskerIsTakenForDeadAndHasALastCopy) {
  Ref last{.size = 1, .home = node(7)};
  directory_.issue(last);
  hear(encoded(wire::Report{from(8), 1}, {{last.id.number, wire::Change::kHeld}}));
  hear(encoded(wire::Probed{.route = from(8), .is_alive = 0, .has_timed_out = 1}));
  hear(encoded(wire::CheckHolders{from(8), 5}));
  for (const Address& holder : take_probes()) answer_probe(holder, holder < node(7));
  directory_.on_time(now_ += tick_length(kTimeout));
  EXPECT_THAT(take<wire::HoldersChecked>(outbox_), IsEmpty());
}

// Sixteen are probed in the first tick, and twice as many in each of the next.
class SilentReaders : public Repair {
 protected:
  void expect_promotion_before_answer(int silent, int ticks) {
    const int asker = 8 + silent;
    Ref last{.size = 1, .home = node(7)};
    directory_.issue(last);
    for (int reader = 8; reader <= asker; ++reader) {
      hear(encoded(wire::Report{from(reader), 1}, {{last.id.number, wire::Change::kHeld}}));
    }
    hear(encoded(wire::CheckHolders{from(asker), 5}));
    take_probes();
    answer_probe(node(1), true);
    answer_probe(node(2), true);
    answer_probe(node(7), false);
    bool is_promoted = false;
    for (int tick = 0; tick < ticks && !is_promoted; ++tick) {
      ASSERT_THAT(take<wire::HoldersChecked>(outbox_), IsEmpty());
      if (std::ranges::count(take_probes(), node(asker)) > 0) answer_probe(node(asker), true);
      directory_.on_time(now_ += tick_length(kTimeout));
      is_promoted = std::ranges::any_of(take<wire::Place>(outbox_),
                                        [&](const auto& place) { return place.to == node(asker); });
    }
    EXPECT_TRUE(is_promoted);
  }
};

TEST_F(SilentReaders, ACheckIsAnsweredOnlyAfterFortyHaveBeenPassedOver) {
  expect_promotion_before_answer(40, 4);
}

TEST_F(SilentReaders, ACheckIsAnsweredOnlyAfterTwoHundredHaveBeenPassedOver) {
  expect_promotion_before_answer(200, 5);
}

TEST_F(Repair, ALastCopyIsPromotedBeforeALongSweepHasReachedIt) {
  Ref last{.size = 1, .home = node(2)};
  for (int count = 0; count < 100'000; ++count) directory_.issue(last);
  hear(encoded(wire::Report{from(7), 1}, {{last.id.number, wire::Change::kHeld}}));
  kill(2);
  EXPECT_THAT(take<wire::Place>(outbox_),
              testing::Contains(testing::Field(&wire::Place::to, node(7))));
}

TEST_F(Repair, ASilentHolderIsReplacedAndDemotedWhenItReturns) {
  for (Ticks i = 0; i < kBeatsToGiveUp; ++i) beat({2});
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());
  beat({2});
  answer(placement_on(3));
  beat();
  EXPECT_EQ(take<wire::Demote>(outbox_).at(0).route.node, node(2));
}

TEST_F(Repair, ADemotionIsRepeatedAfterEachResetUntilItsHolderHasAskedAboutIt) {
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) beat({2});
  answer(placement_on(3));
  beat();
  for (int resets = 0; resets < 3; ++resets, break_link(2)) {
    ASSERT_THAT(take<wire::Demote>(outbox_), SizeIs(1));
  }
  outbox_.clear();
  hear(encoded(wire::Leaving{from(2), {}, 1, 1}, {1}));
  outbox_.clear();
  break_link(2);
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
}

TEST_F(Repair, ADemotionIsRepeatedThoughItsHolderWasTakenForDeadBeforeTheReset) {
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) beat({2});
  answer(placement_on(3));
  beat();
  ASSERT_THAT(take<wire::Demote>(outbox_), SizeIs(1));
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) beat({2});
  break_link(2);
  beat();
  EXPECT_THAT(take<wire::Demote>(outbox_), SizeIs(1));
}

TEST_F(Repair, APrimaryThatReplacesADamagedCopyTooLateIsDemoted) {
  hear(encoded(wire::Report{from(7), 1}, {{1, wire::Change::kHeld}}));
  hear(encoded(wire::Report{from(8), 1}, {{1, wire::Change::kHeld}}));
  kill(2);
  const wire::Place slow = placement_on(7);
  hear(encoded(wire::Report{from(7), 2}, {{1, wire::Change::kDamaged}}));
  answer(placement_on(8));
  answer(slow);
  EXPECT_EQ(take<wire::Demote>(outbox_).at(0).route.node, node(7));
}

TEST_F(Repair, APrimaryThatIsMadeAfterItsDemotionIsDemotedAgain) {
  kill(2);
  const wire::Place slow = placement_on(3);
  hear(encoded(wire::Report{from(7), 1}, {{1, wire::Change::kHeld}}));
  hear(encoded(wire::Report{from(3), 1}, {{1, wire::Change::kGone}}));
  answer(placement_on(7));
  hear(encoded(wire::Report{from(3), 2}, {{1, wire::Change::kKept}}));
  outbox_.clear();
  answer(slow);
  EXPECT_EQ(take<wire::Demote>(outbox_).at(0).route.node, node(3));
}

TEST_F(Repair, ASilentHomeIsAskedAgainWhenItReturnsAndItsStandInIsDemoted) {
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) beat({1});
  answer(placement_on(in_line(2)));
  beat();
  answer(placement_on(1));
  const auto demotions = take<wire::Demote>(outbox_);
  ASSERT_THAT(demotions, SizeIs(1));
  EXPECT_EQ(demotions[0].route.node, node(in_line(2)));
}

TEST_F(Repair, AHomeThatIsTooBusyToConfirmIsAskedAgainAndNotDemoted) {
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) beat({1});
  answer(placement_on(in_line(2)));
  beat();
  answer(placement_on(1), {ErrorCode::kStoreFull, Cause::kNoRoom, node(1)});
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) beat();
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
  placement_on(1);
}

TEST_F(Repair, ANodeThatOnlyDeclinedIsNotBlamedForACallThatFails) {
  hear(encoded(wire::Roster{}, lined_up({node(0), node(7)})));
  Ref single{.size = 1, .home = node(0)};
  directory_.issue(single);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {single.id.number}));
  answer(placement_on(7), {ErrorCode::kStoreFull, Cause::kCrowded, node(7)});
  kill(7);
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) beat({7});
  EXPECT_EQ(take<wire::Replicated>(outbox_).at(0).items.at(0).code, ErrorCode::kNodeUnreachable);
}

TEST_F(Repair, ACallDoesNotSucceedOnAPrimaryThatWasLostWhileItWaitedForAnotherObject) {
  Ref second{.size = 1, .home = node(7)};
  directory_.issue(second);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {1, second.id.number}));
  const wire::Place of_second = placement_on(in_line(7));
  kill(2);
  const wire::Place repair = placement_on(3);
  answer(of_second);
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
  answer(repair);
  EXPECT_THAT(take<wire::Replicated>(outbox_), SizeIs(1));
}

TEST_F(Repair, ACachedCopyIsPromotedUnlessItTurnsOutToBeEvicted) {
  Ref single{.size = 1, .home = node(6)};
  directory_.issue(single);
  for (const int reader : {7, 8}) {
    hear(encoded(wire::Report{from(reader), 1}, {{single.id.number, Change::kHeld}}));
  }
  kill(6);
  const wire::Place promotion = placement_on(7);
  EXPECT_EQ(promotion.keep, Keep::kPromoted);
  answer(promotion, {ErrorCode::kObjectLost, Cause::kNoCopy, node(7)});
  EXPECT_EQ(placement_on(8).keep, Keep::kPromoted);
}

TEST_F(Repair, ACachedCopyComesFirstButMayDeclineWhileAPrimaryLives) {
  hear(encoded(wire::Report{from(7), 1}, {{1, Change::kHeld}}));
  kill(2);
  const wire::Place promotion = placement_on(7);
  EXPECT_EQ(promotion.keep, Keep::kIfRoomy);
  answer(promotion, {ErrorCode::kStoreFull, Cause::kCrowded, node(7)});
  EXPECT_EQ(placement_on(3).keep, Keep::kIfRoomy);
}

TEST_F(Repair, AHolderThatHasDroppedItsCopiesAsOrphansNoLongerCounts) {
  hear(encoded(wire::Report{from(2), 1, 0, 1}, {}));
  answer(placement_on(2), {ErrorCode::kObjectLost, Cause::kNoCopy, node(2)});
  EXPECT_EQ(placement_on(2).keep, Keep::kIfRoomy);
}

TEST_F(Repair, AHolderThatSeemsToHaveRestartedIsAskedForAllItsCopies) {
  hear(encoded(wire::Restarted{from(2)}));
  EXPECT_THAT(take<wire::Drop>(outbox_).at(0).items, IsEmpty());
}

TEST_F(Repair, ADeadHolderIsNotNamedAgainUntilItHasSaidInWhichLifeItIs) {
  kill(2);
  answer(placement_on(3));
  hear(encoded(wire::Locate{from(2), 5}, {1}));
  EXPECT_THAT(holders_in(take<wire::Located>(outbox_).at(0).items),
              UnorderedElementsAre(node(1), node(3)));
}

TEST_F(Repair, AConfirmationFromBeforeARestartDoesNotCount) {
  kill(2);
  const wire::Place before = placement_on(3);
  hear(encoded(wire::Restarted{from(3)}));
  answer(before);
  answer(placement_on(3), {ErrorCode::kObjectLost, Cause::kNoCopy, node(3)});
  EXPECT_EQ(placement_on(3).keep, Keep::kIfRoomy);
}

TEST_F(Repair, AConfirmationThatDamageHasOvertakenDoesNotCount) {
  kill(2);
  const wire::Place before = placement_on(3);
  hear(encoded(wire::Report{from(3), 1}, {{1, Change::kDamaged}}));
  const wire::Place again = placement_on(3);
  answer(before);
  answer(again, {ErrorCode::kStoreFull, Cause::kCrowded, node(3)});
  placement_on(4);
}

TEST_F(Repair, AConfirmationThatLayInAFrozenNodeDoesNotCount) {
  kill(2);
  const wire::Place before = placement_on(3);
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) beat({3});
  answer(before);
  EXPECT_EQ(placement_on(2).keep, Keep::kPromoted);
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
}

TEST_F(Repair, AConfirmationThatWaitedForAFrozenOwnerDoesNotCount) {
  hear(encoded(wire::Free{from(0), 3}, {1}));
  beat();
  Ref single{.home = node(7)};
  directory_.issue(single);
  hear(encoded(wire::Leaving{from(7)}, {single.id.number}));
  const wire::Place before = placement_on(in_line(7));
  now_ += 10 * kTimeout;
  answer(before);
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
}

TEST_F(Repair, APrimaryThatWasDamagedAndFetchedAgainIsPromoted) {
  hear(encoded(wire::Report{from(2), 1}, {{1, Change::kReplaced}}));
  EXPECT_EQ(placement_on(2).keep, Keep::kPromoted);
}

TEST_F(Repair, ALeavingHolderIsDemotedOnlyOnceAnotherHasConfirmed) {
  hear(encoded(wire::Leaving{from(2)}, {1}));
  const wire::Place place = placement_on(3);
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
  answer(place);
  EXPECT_EQ(take<wire::Demote>(outbox_).at(0).route.node, node(2));
}

TEST_F(Repair, TheNodesAfterADeadCandidateAreProbedTogether) {
  kill(2);
  placement_on(3);
  kill(3);
  EXPECT_GT(take_probes().size(), 8);
}

TEST_F(Repair, CandidatesThatAreSilentTogetherCostOneWait) {
  kill(2);
  placement_on(3);
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) beat({2, 3, 4, 5});
  placement_on(6);
}

TEST_F(Repair, ACopyThatItsHolderCannotGiveIsNotOfferedToEachNodeInTurn) {
  Ref scattered{.home = node(7)};
  directory_.issue(scattered);
  hear(encoded(wire::Replicate{from(0), 9, 2}, {scattered.id.number}));
  answer(placement_on(in_line(7)), {ErrorCode::kObjectLost, Cause::kDiskFailed, node(7)});
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());
  EXPECT_EQ(take<wire::Replicated>(outbox_).at(0).items.at(0).code, ErrorCode::kObjectLost);
}

TEST_F(Repair, ALastCopyThatIsUnreadableIsTriedAgainByItsHolderAlone) {
  Ref single{.home = node(7)};
  directory_.issue(single);
  hear(encoded(wire::Report{from(7), 1}, {{single.id.number, Change::kUnreadable}}));
  answer(placement_on(7), {ErrorCode::kObjectLost, Cause::kDiskFailed, node(7)});
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) beat();
  placement_on(7);
}

TEST_F(Repair, ALeavingHolderThatAReaderCannotReachIsProbed) {
  Ref single{.home = node(7)};
  directory_.issue(single);
  hear(encoded(wire::Leaving{from(7)}, {single.id.number}));
  hear(encoded(wire::Lookup{from(8), 0}, {{single.id.number, 10}}));
  EXPECT_THAT(beat(), testing::Contains(node(7)));
}

TEST_F(Repair, AHolderThatReportsButDoesNotHearIsMissed) {
  for (Ticks i = 0; i <= kBeatsToGiveUp; ++i) {
    hear(encoded(wire::Report{from(2), i}, {}));
    beat({2});
  }
  placement_on(3);
}

TEST_F(Repair, ANodeThatHasJustConfirmedIsNotTakenForDeadForTheProbesThatItMissed) {
  kill(2);
  const wire::Place place = placement_on(3);
  for (Ticks i = 0; i < kBeatsToGiveUp; ++i) beat({2, 3});
  answer(place);
  beat({2});
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());
}

TEST_F(Repair, ACallWhoseOnlyCopyIsLostIsToldThatItsNodeIsUnreachable) {
  Ref scattered{.home = node(7)};
  directory_.issue(scattered);
  kill(7);
  hear(encoded(wire::Replicate{from(0), 9, 2}, {scattered.id.number}));
  for (Ticks i = 0; i < kBeatsToGiveUp; ++i) beat({7});
  const Failure failure = take<wire::Replicated>(outbox_).at(0).items.at(0);
  EXPECT_EQ(failure.code, ErrorCode::kNodeUnreachable);
  EXPECT_EQ(failure.cause, Cause::kSilent);
}

TEST_F(Repair, ACallWhoseOnlyCopyIsUnreadableIsToldOfThatDiskAndNotOfABystander) {
  Ref scattered{.home = node(7)};
  directory_.issue(scattered);
  hear(encoded(wire::Replicate{from(0), 9, 2}, {scattered.id.number}));
  hear(encoded(wire::Report{from(7), 1}, {{scattered.id.number, Change::kUnreadable}}));
  for (auto places = take<wire::Place>(outbox_); !places.empty();
       places = take<wire::Place>(outbox_)) {
    for (const wire::Place& place : places) {
      answer(place, place.to == node(7)
                        ? Failure{ErrorCode::kObjectLost, Cause::kDiskFailed, node(7)}
                        : Failure{ErrorCode::kObjectLost, Cause::kNoCopy, node(30)});
    }
  }
  const Failure failure = take<wire::Replicated>(outbox_).at(0).items.at(0);
  EXPECT_EQ(failure.code, ErrorCode::kObjectLost);
  EXPECT_EQ(failure.node, node(7));
}

TEST_F(Repair, AnOwnerThatWasFrozenAsksWhetherItsHoldersGaveUpOnIt) {
  directory_.on_time(now_ += 10 * kTimeout);
  answer(placement_on(1));
  EXPECT_EQ(placement_on(2).keep, Keep::kPromoted);
}

}  // namespace
}  // namespace plasmid
