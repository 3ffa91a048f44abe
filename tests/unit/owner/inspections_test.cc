// What an owner tells a node that wants to let go of its copies. Each test holds back an answer.
#include "unit/owner/repair_fixture.h"

namespace plasmid {
namespace {

using wire::Change;
using wire::Keep;

// Object 2 has one primary, on node 5, and node 7 asks about it.
class Inspection : public Repair {
 protected:
  Inspection() {
    Ref single{.size = 1, .home = node(5)};
    directory_.issue(single);
  }

  void ask(bool inspects, int asker = 7) {
    hear(encoded(wire::AskSaved{from(asker), 1, inspects ? 1U : 0U, 1}, {2}));
    take_probes();
  }
  bool has_answered() {
    Buffer all = outbox_;
    return !take<wire::Saved>(all).empty();
  }
  std::vector<std::uint64_t> unsaved() { return take<wire::Saved>(outbox_).at(0).items; }
};

TEST_F(Inspection, TheHolderOfASingleCopyMustAnswerAProbe) {
  ask(false);
  EXPECT_FALSE(has_answered());
  answer_probe(node(5), true);
  EXPECT_THAT(unsaved(), IsEmpty());
}

TEST_F(Inspection, AnOwnerWhoseHeapIsNotLimitedRecordsTheAskersCopyAsAThird) {
  hear(encoded(wire::Report{from(6), 1}, {{2, Change::kHeld}}));
  ask(false);
  hear(encoded(wire::Free{from(0), 2}, {2}));
  EXPECT_THAT(take<wire::Drop>(outbox_), SizeIs(3));
}

TEST_F(Inspection, AProbeFromBeforeTheQuestionProvesNothing) {
  break_link(5);
  ask(false);
  answer_probe(node(5), true);
  EXPECT_FALSE(has_answered());
  take_probes();
  answer_probe(node(5), false);
  EXPECT_THAT(unsaved(), ElementsAre(2));
}

TEST_F(Inspection, AHolderThatHasRestartedDoesNotCount) {
  ask(false);
  hear(encoded(wire::Restarted{from(5)}));
  answer_probe(node(5), true);
  EXPECT_THAT(unsaved(), ElementsAre(2));
}

TEST_F(Inspection, TheAskersCopyIsTheSourceIfTheHolderIsDead) {
  ask(false);
  answer_probe(node(5), false);
  EXPECT_EQ(take<wire::Place>(outbox_).at(0).items.at(0).home, node(7));
}

TEST_F(Inspection, APrimaryThatFailsItsCheckDoesNotCount) {
  ask(true);
  const wire::Place check = placement_on(5);
  EXPECT_EQ(check.keep, Keep::kPromoted);
  answer_probe(node(5), true);
  EXPECT_FALSE(has_answered());
  answer(check, {ErrorCode::kObjectLost, Cause::kDiskFailed, node(5)});
  EXPECT_THAT(unsaved(), ElementsAre(2));
}

TEST_F(Inspection, AHolderThatBeginsToDrainAfterItsCheckDoesNotCount) {
  ask(true);
  const wire::Place check = placement_on(5);
  answer_probe(node(5), true);
  hear(encoded(wire::Leaving{from(5)}, {2}));
  answer(check);
  EXPECT_THAT(unsaved(), ElementsAre(2));
}

TEST_F(Inspection, TheAskerItselfNeverCounts) {
  ask(false, 5);
  EXPECT_THAT(unsaved(), ElementsAre(2));
}

TEST_F(Inspection, AHolderThatWasTakenOffTheListIsReplaced) {
  hear(encoded(wire::Roster{}, {node(0), node(1), node(3)}));
  hear(encoded(wire::AskSaved{from(7), 1, 0, 1}, {1}));
  placement_on(3);
  take_probes();
  answer_probe(node(1), true);
  EXPECT_THAT(unsaved(), ElementsAre(1));
}

TEST_F(Inspection, AConfirmationThatADrainHasOvertakenDoesNotCount) {
  hear(encoded(wire::Leaving{from(5)}, {2}));
  const wire::Place before = placement_on(6);
  hear(encoded(wire::Leaving{from(6)}, {2}));
  answer(before);
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
  placement_on(7);
}

TEST_F(Inspection, TheLastCopyOutsideTheListIsPromotedOnlyUntilAListedNodeHasOne) {
  hear(encoded(wire::Report{from(99), 1}, {{2, Change::kHeld}}));
  kill(5);
  answer(placement_on(99));
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
  answer(placement_on(0));
  EXPECT_EQ(take<wire::Demote>(outbox_).at(0).route.node, node(99));
}

TEST_F(Inspection, AHomeOutsideTheListCountsNoMoreOnceItHasLostItsCopy) {
  Ref ref{.size = 1, .home = node(99)};
  directory_.issue(ref);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {3}));
  answer(placement_on(0));
  hear(encoded(wire::Restarted{from(99)}));
  answer(placement_on(1));
  hear(encoded(wire::Report{from(99), 1}, {{3, Change::kHeld}}));
  hear(encoded(wire::Leaving{from(1)}, {3}));
  placement_on(2);
}

TEST_F(Inspection, TheCheckOfAnObjectThatIsFreedMeanwhileIsNotAwaited) {
  ask(true);
  answer_probe(node(5), true);
  hear(encoded(wire::Free{from(0), 2}, {2}));
  EXPECT_THAT(unsaved(), IsEmpty());
}

TEST_F(Inspection, ADrainingNodeHearsOfProgressElsewhere) {
  hear(encoded(wire::Leaving{from(2)}, {1}));
  hear(encoded(wire::Advancing{from(3), 1, 1000}));
  const auto told = take<wire::Advanced>(outbox_);
  ASSERT_THAT(told, SizeIs(1));
  EXPECT_EQ(told[0].route.node, node(2));
}

TEST_F(Inspection, BytesThatANodeOverItsQuotaWillRefuseAreNoProgressOfADrain) {
  hear(encoded(wire::Leaving{from(2)}, {1}));
  hear(encoded(wire::Advancing{from(3), 1, 1000, 1}));
  EXPECT_THAT(take<wire::Advanced>(outbox_), IsEmpty());
}

}  // namespace
}  // namespace plasmid
