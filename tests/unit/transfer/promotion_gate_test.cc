#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// Three quarters of the store are cache, whose owner is on node 1.
class Gated : public CoreFixture {
 protected:
  Gated() { add_copy(ref_of(8, 3 * kLarge)); }

  void offer(std::uint64_t size, bool follows_loss) {
    hear(2, encoded(wire::Offer{.ref = ref_of(9, size),
                                .held = 1,
                                .keep = wire::Keep::kIfRoomy,
                                .queue = wire::QueueId{1},
                                .follows_loss = follows_loss}));
  }

  void pass_with_live_owner(Ticks ticks) {
    for (; ticks > 0; --ticks, pass(1)) {
      answer_pings(2);
      answer_as_owner({});
    }
  }

  bool is_cache_here() { return store_.find({kOwner, 8}) != nullptr; }
};

TEST_F(Gated, ARepairEvictsNothingUntilTheOwnersHaveCheckedTheirHolders) {
  offer(2 * kLarge, true);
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

TEST_F(Gated, AnOwnerThatNeverAnswersOnlyDelaysARepair) {
  hear(2, encoded(wire::HolderLost{{kOwner}}));
  offer(2 * kLarge, false);
  pass_with_live_owner(kTicksPerTimeout);
  EXPECT_TRUE(is_cache_here());
  pass_with_live_owner(kTicksPerTimeout);
  EXPECT_FALSE(is_cache_here());
}

TEST_F(Gated, TheOwnersAreAskedThoughAllCacheIsPinned) {
  const Pin view = store_.pin({kOwner, 8});
  hear(2, encoded(wire::Offer{.ref = ref_of(9, 2 * kLarge),
                              .held = 1,
                              .keep = wire::Keep::kReplica,
                              .queue = wire::QueueId{1},
                              .follows_loss = 1}));
  pass_with_live_owner(2);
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

}  // namespace
}  // namespace plasmid
