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

  std::vector<Address> locations_of(std::uint64_t number) {
    hear(encoded(wire::Locate{from(0), 1, number}));
    return take<wire::Located>(outbox_).at(0).items;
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
  hear(encoded(wire::Roster{}, {node(1), node(2), node(6), node(7)}));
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

TEST_F(Repair, ANodeThatTheViewHasClosedIsTheLastChoice) {
  hear(encoded(wire::Roster{.closed = 1}, {node(0), node(9), node(7)}));
  Ref single{.size = 1, .home = node(0)};
  directory_.issue(single);
  hear(encoded(wire::Replicate{from(0), 10, 3}, {single.id.number}));
  answer(placement_on(9));
  placement_on(7);
}

}  // namespace
}  // namespace plasmid
