// Which holders an owner counts on, and which it takes for dead.
#include "unit/owner/repair_fixture.h"

namespace plasmid {
namespace {

using wire::Change;
using wire::Keep;

class Standing : public Repair {
 protected:
  // Makes object 2, with one copy.
  void put_on(int home) {
    Ref ref{.size = 1, .home = node(home)};
    directory_.issue(ref);
  }
  void cache_on(int reader) { hear(encoded(wire::Report{from(reader), 1}, {{2, Change::kHeld}})); }

  void pass_a_tick() { directory_.on_time(now_ += tick_length(kTimeout)); }

  std::vector<Address> locations_of(std::uint64_t number) {
    hear(encoded(wire::Locate{from(0), 1}, {number}));
    return holders_in(take<wire::Located>(outbox_).at(0).items);
  }
};

TEST_F(Standing, ANewNodeUnderTheNameOfAHomeOutsideTheListDoesNotRelieveItsStandIn) {
  put_on(99);
  cache_on(5);
  kill(99);
  answer(placement_on(5));
  // The news and the new node's first report come in one read.
  const Buffer restarted = encoded(wire::Restarted{from(99)});
  ASSERT_TRUE(directory_.on_message(first_in(restarted), now_));
  cache_on(99);
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());
}

TEST_F(Standing, AHomeThatLostItsCopyAndThenLeftTheListIsAReaderLikeAnyOther) {
  put_on(5);
  cache_on(6);
  hear(encoded(wire::Restarted{from(5)}));
  answer(placement_on(6));
  answer(placement_on(5), {ErrorCode::kObjectLost, Cause::kNoCopy, node(5)});
  cache_on(5);
  hear(encoded(wire::Roster{}, lined_up({node(6), node(7), node(1), node(2)})));
  hear(encoded(wire::Leaving{from(6)}, {2}));
  placement_on(7);
}

TEST_F(Standing, AHomeOutsideTheListThatRestartedBeforeAScatterKeepsWhatItWasGiven) {
  put_on(99);
  hear(encoded(wire::Restarted{from(99)}));
  answer(placement_on(99));
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());
  EXPECT_THAT(locations_of(2), ElementsAre(node(99)));
}

TEST_F(Standing, TheLastCopyIsPromotedThoughItsNodeHasLatelyDeclinedAnother) {
  kill(2);
  answer(placement_on(3), {ErrorCode::kStoreFull, Cause::kCrowded, node(3)});
  answer(placement_on(4));
  put_on(9);
  cache_on(3);
  kill(9);
  EXPECT_EQ(placement_on(3).keep, Keep::kPromoted);
}

TEST_F(Standing, ACachedCopyStandsInForAHomeThatDiedBeforeItsReturnWasNoticed) {
  put_on(9);
  kill(9);
  for (int i = 0; i < 10; ++i) beat({9});
  Ref scattered{.size = 1, .home = node(9)};
  directory_.issue(scattered);
  hear(encoded(wire::Report{from(5), 1}, {{3, Change::kHeld}}));
  for (int i = 0; i < 10; ++i) beat({9});
  EXPECT_EQ(placement_on(5).keep, Keep::kPromoted);
}

TEST_F(Standing, AHolderThatAnswersIsNotTakenForDeadWhenAnotherCopyCannotReachIt) {
  put_on(1);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {2}));
  const wire::Place choked = placement_on(2);
  for (int i = 0; i < 10; ++i) beat();
  answer(choked, {ErrorCode::kNodeUnreachable, Cause::kReset, node(2)});
  EXPECT_THAT(locations_of(1), ElementsAre(node(1), node(2)));
  placement_on(3);
}

TEST_F(Standing, SuspectsAndThenNodesThatDrainAreTheLastChoices) {
  roster_ = lined_up({node(0), node(7), node(8), node(9)});
  view_has(7, wire::Health::kDraining);
  view_has(8, wire::Health::kSuspect);
  put_on(0);
  hear(encoded(wire::Replicate{from(0), 10, 4}, {2}));
  answer(placement_on(9));
  answer(placement_on(8));
  placement_on(7);
}

TEST_F(Standing, AHolderThatTheViewHasDownIsReplacedAndIsProbedOnlyWhenItIsBack) {
  view_has(3, wire::Health::kAbsent);
  view_has(2, wire::Health::kAbsent);
  answer(placement_on(4));
  for (int i = 0; i < 20; ++i) EXPECT_THAT(beat(), IsEmpty());
  view_has(3, wire::Health::kUp);
  view_has(2, wire::Health::kUp);
  EXPECT_THAT(take_probes(), ElementsAre(node(2)));
}

TEST_F(Standing, ARepairBeginsOnceASuspectHasMissedAProbeUnlessOverloadExcusesIt) {
  view_has(2, wire::Health::kSuspect);
  pass_a_tick();
  view_has(2, wire::Health::kSilent);
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());
  pass_a_tick();
  placement_on(3);
}

TEST_F(Standing, ASuspectThatAnswersKeepsItsPlace) {
  view_has(2, wire::Health::kSilent);
  take_probes();
  answer_probe(node(2), true);
  pass_a_tick();
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());
}

TEST_F(Standing, WhatOnlySuspectsHoldIsLostOnlyOnceTheyAreDown) {
  for (const int holder : {1, 2}) view_has(holder, wire::Health::kSilent);
  pass_a_tick();
  EXPECT_EQ(directory_.lacking().short_of_copies, 1);
  for (const int holder : {1, 2}) view_has(holder, wire::Health::kAbsent);
  EXPECT_EQ(directory_.lacking().lost, 1);
}

TEST_F(Standing, APutWaitsForALateNodeIfThereIsNoOther) {
  hear(encoded(wire::Free{from(0), 3}, {1}));
  roster_ = lined_up({node(0), node(7), node(8)});
  hear(encoded(wire::Roster{}, roster_));
  put_on(0);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {2}));
  for (const int late : {7, 8})
    answer(placement_on(late), {ErrorCode::kNodeUnreachable, Cause::kLate, node(late)});
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
  EXPECT_EQ(take<wire::Place>(outbox_).at(0).keep, Keep::kIfItFits);
}

TEST_F(Standing, APutThatNeedsANodeWhichIsDownWaitsForJustOneProbe) {
  hear(encoded(wire::Free{from(0), 3}, {1}));
  roster_ = lined_up({node(0), node(7)});
  view_has(7, wire::Health::kAbsent);
  put_on(0);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {2}));
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
  take_probes();
  answer_probe(node(7), false);
  EXPECT_TRUE(take<wire::Replicated>(outbox_).at(0).items.at(0));
  hear(encoded(wire::Free{from(0), 4}, {2}));

  put_on(0);
  hear(encoded(wire::Replicate{from(0), 11, 2}, {3}));
  take_probes();
  answer_probe(node(7), true);  // The view is behind.
  answer(placement_on(7));
  const Failure outcome = take<wire::Replicated>(outbox_).at(0).items.at(0);
  EXPECT_FALSE(outcome);
  EXPECT_EQ(outcome.node, node(7));
}

TEST_F(Standing, APutAsksAgainANodeThatHasAnsweredIfOldNewsOfItsAbsenceFollows) {
  hear(encoded(wire::Free{from(0), 3}, {1}));
  roster_ = lined_up({node(0), node(7)});
  hear(encoded(wire::Roster{}, roster_));
  put_on(0);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {2}));
  placement_on(7);
  ASSERT_THAT(beat(), testing::Contains(node(7)));
  view_has(7, wire::Health::kAbsent);
  ASSERT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
  take_probes();
  answer_probe(node(7), true);
  answer(placement_on(7));
  EXPECT_FALSE(take<wire::Replicated>(outbox_).at(0).items.at(0));
}

TEST_F(Standing, TheEightPartnersOfAHomeGetEqualBytes) {
  std::map<Address, int> copies;
  for (int i = 0; i < 32; ++i) {
    Ref ref{.size = kMiB / 2, .home = node(1)};
    directory_.issue(ref);
    hear(encoded(wire::Replicate{from(0), 10 + ref.id.number, 2}, {ref.id.number}));
    ++copies[take<wire::Place>(outbox_).at(0).to];
  }
  EXPECT_THAT(copies, SizeIs(8));
  for (int partner = 2; partner <= 9; ++partner) EXPECT_EQ(copies[node(partner)], 4);
}

TEST_F(Repair, ASurvivorThatOnlyTheOwnerCannotReachIsCopiedByAnotherNode) {
  kill(1);
  kill(2);
  view_has(1, wire::Health::kAbsent);
  answer(take<wire::Place>(outbox_).back(), {ErrorCode::kObjectLost, Cause::kNoCopy});
  for (Ticks beats = 0; beats < kBeatsToGiveUp; ++beats) beat({1, 2});
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());  // The view may yet find it down.
  beat({1, 2});
  const auto places = take<wire::Place>(outbox_);
  ASSERT_THAT(places, SizeIs(1));
  EXPECT_EQ(places[0].items.at(0).home, node(2));
  EXPECT_NE(places[0].to, node(0));
}

}  // namespace
}  // namespace plasmid
