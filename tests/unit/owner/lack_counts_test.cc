#include "unit/owner/repair_fixture.h"

namespace plasmid {
namespace {

class Lacks : public Repair {
 protected:
  // What the owner has last told its node.
  std::pair<int, int> lost_and_short() {
    for (const wire::Lacking& said : take<wire::Lacking>(outbox_)) told_ = said;
    EXPECT_EQ(told_, directory_.lacking());
    return {told_.lost, told_.short_of_copies};
  }

  // The node that was to replace the first is asked whether its copy has arrived.
  void lose_both() {
    view_has(1, wire::Health::kAbsent);
    view_has(2, wire::Health::kAbsent);
    answer(take<wire::Place>(outbox_).back(), {ErrorCode::kObjectLost, Cause::kNoCopy});
  }

  wire::Lacking told_;
};

TEST_F(Lacks, AnObjectIsShortUntilItsRepairIsConfirmed) {
  EXPECT_EQ(lost_and_short(), std::pair(0, 0));
  kill(2);
  EXPECT_EQ(lost_and_short(), std::pair(0, 1));
  answer(take<wire::Place>(outbox_).at(0));
  EXPECT_EQ(lost_and_short(), std::pair(0, 0));
}

TEST_F(Lacks, AnObjectIsLostOnlyWhileNoHolderIsUp) {
  lose_both();
  EXPECT_EQ(lost_and_short(), std::pair(1, 0));
  EXPECT_TRUE(directory_.is_lost(1));
  view_has(2, wire::Health::kUp);
  beat();
  EXPECT_EQ(lost_and_short(), std::pair(0, 1));
}

TEST_F(Lacks, AFreeEndsTheCount) {
  lose_both();
  ASSERT_EQ(lost_and_short(), std::pair(1, 0));
  hear(encoded(wire::Free{from(0), 5}, {1}));
  EXPECT_EQ(lost_and_short(), std::pair(0, 0));
}

TEST_F(Lacks, AnUnfinishedPutLacksNothing) {
  Ref ref{.size = 1, .home = node(1)};
  directory_.issue(ref);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {2}));
  EXPECT_EQ(lost_and_short(), std::pair(0, 0));
}

}  // namespace
}  // namespace plasmid
