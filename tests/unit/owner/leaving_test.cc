// What an owner tells a node that wants to let go of its copies.
#include "unit/owner/repair_fixture.h"

namespace plasmid {
namespace {

using wire::Change;

// Object 2 has one primary, on node 5, and node 7 asks about a cached copy.
class LeavingCopy : public Repair {
 protected:
  LeavingCopy() {
    Ref single{.size = 1, .home = node(5)};
    directory_.issue(single);
  }

  void ask(int asker = 7, Address doubted = {}) {
    hear(encoded(wire::Leaving{from(asker), doubted, 1}, {2}));
  }
  std::vector<Address> witnesses() { return take<wire::Witnesses>(outbox_).at(0).items; }
};

TEST_F(LeavingCopy, TheWitnessesAreThePrimaries) {
  ask();
  EXPECT_THAT(witnesses(), ElementsAre(node(5)));
  EXPECT_EQ(take<wire::Demote>(outbox_).at(0).copies, 1);
}

TEST_F(LeavingCopy, AFreedObjectNeedsNoWitness) {
  hear(encoded(wire::Free{from(0), 2}, {2}));
  ask();
  EXPECT_EQ(take<wire::Demote>(outbox_).at(0).copies, 0);
}

TEST_F(LeavingCopy, AnOwnerWhoseHeapIsNotLimitedRecordsTheAskersCopyAsAThird) {
  hear(encoded(wire::Report{from(6), 1}, {{2, Change::kHeld}}));
  ask();
  hear(encoded(wire::Free{from(0), 2}, {2}));
  EXPECT_THAT(take<wire::Drop>(outbox_), SizeIs(3));
}

TEST_F(LeavingCopy, AWitnessThatHasFailedMustConfirmBeforeItIsNamedAgain) {
  ask(7, node(5));
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
  answer(placement_on(5));
  EXPECT_THAT(witnesses(), ElementsAre(node(5)));
}

TEST_F(LeavingCopy, TheAskersCopyIsTheSourceIfTheHolderIsDead) {
  ask();
  kill(5);
  answer(placement_on(7), {ErrorCode::kNodeUnreachable, Cause::kDraining, node(7)});
  EXPECT_EQ(take<wire::Place>(outbox_).at(0).items.at(0).home, node(7));
}

TEST_F(LeavingCopy, TheAskerItselfNeverCounts) {
  ask(5);
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
}

TEST_F(LeavingCopy, AHolderThatWasTakenOffTheListIsReplaced) {
  hear(encoded(wire::Roster{}, lined_up({node(0), node(1), node(3)})));
  hear(encoded(wire::Leaving{from(7), {}, 1}, {1}));
  answer(placement_on(3));
  EXPECT_THAT(witnesses(), ElementsAre(node(1), node(3)));
}

TEST_F(LeavingCopy, AConfirmationThatADrainHasOvertakenDoesNotCount) {
  hear(encoded(wire::Leaving{from(5)}, {2}));
  const wire::Place before = placement_on(in_line(5));
  hear(encoded(wire::Leaving{from(in_line(5))}, {2}));
  answer(before);
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
  placement_on(in_line(5, 1));
}

TEST_F(LeavingCopy, TheLastCopyOutsideTheListIsPromotedOnlyUntilAListedNodeHasOne) {
  hear(encoded(wire::Report{from(99), 1}, {{2, Change::kHeld}}));
  kill(5);
  answer(placement_on(99));
  EXPECT_THAT(take<wire::Demote>(outbox_), IsEmpty());
  answer(placement_on(in_line(99)));
  EXPECT_EQ(take<wire::Demote>(outbox_).at(0).route.node, node(99));
}

TEST_F(LeavingCopy, AHomeOutsideTheListCountsNoMoreOnceItHasLostItsCopy) {
  Ref ref{.size = 1, .home = node(99)};
  directory_.issue(ref);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {3}));
  const int second = in_line(99);
  answer(placement_on(second));
  hear(encoded(wire::Restarted{from(99)}));
  answer(placement_on(in_line(second)));
  hear(encoded(wire::Report{from(99), 1}, {{3, Change::kHeld}}));
  hear(encoded(wire::Leaving{from(in_line(second))}, {3}));
  placement_on(in_line(second, 1));
}

TEST_F(LeavingCopy, ADrainingNodeHearsOfProgressElsewhere) {
  hear(encoded(wire::Leaving{from(2)}, {1}));
  hear(encoded(wire::Advancing{from(3), 1, 1000}));
  const auto told = take<wire::Advanced>(outbox_);
  ASSERT_THAT(told, SizeIs(1));
  EXPECT_EQ(told[0].route.node, node(2));
}

TEST_F(LeavingCopy, BytesThatANodeOverItsQuotaWillRefuseAreNoProgressOfADrain) {
  hear(encoded(wire::Leaving{from(2)}, {1}));
  hear(encoded(wire::Advancing{from(3), 1, 1000, 1}));
  EXPECT_THAT(take<wire::Advanced>(outbox_), IsEmpty());
}

}  // namespace
}  // namespace plasmid
