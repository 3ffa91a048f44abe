#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Holds;

// This node has the primary of a large object.
class Seeder : public CoreFixture {
 protected:
  Seeder() { add_copy(ref_, true); }

  Kept<wire::Availability> subscribe(int from) {
    hear(from, encoded(subscription_to(ref_)));
    return take<wire::Availability>(sent_to(from)).at(0);
  }

  const Ref ref_ = ref_of(1, 3 * kLarge);
};

TEST_F(Seeder, TurnsACrowdAwayButIntroducesItToEachOther) {
  EXPECT_TRUE(subscribe(1).has_slot);
  for (int other = 2; other < 100; ++other) subscribe(other);
  const auto last = subscribe(100);
  EXPECT_FALSE(last.has_slot);
  EXPECT_THAT(last.items, testing::Not(IsEmpty()));
}

TEST_F(Seeder, GivesTheSlotOfAFrozenNodeToANewcomer) {
  for (int other = 1; other < 100; ++other) subscribe(other);
  pass(kAWhile);
  EXPECT_TRUE(subscribe(100).has_slot);
}

TEST_F(Seeder, LeavesASlotToOneThatWaitsForItsSlowLink) {
  const auto length = static_cast<std::uint32_t>(Layout(ref_.size).extent(0).length);
  for (int other = 1; other <= int{Uploads::kSlotsAtSeeder}; ++other) {
    subscribe(other);
    hear(other, encoded(wire::Grant{ref_.id, 0, length}));
  }
  pass(kAWhile - 1);
  EXPECT_FALSE(subscribe(100).has_slot);
  pass(kAWhile);
  EXPECT_TRUE(subscribe(100).has_slot);
}

TEST_F(Seeder, SoonTakesASlotFromASilentNodeForOneThatAnswersPromptly) {
  const auto length = static_cast<std::uint32_t>(Layout(ref_.size).extent(0).length);
  for (int other = 1; other <= int{Uploads::kSlotsAtSeeder}; ++other) {
    subscribe(other);
    hear(other, encoded(wire::Grant{ref_.id, 0, length}));
  }
  const Detector::Watch as_by_a_push(transfer_.detector(), {peer(100)});
  for (Ticks tick = 0; tick < kAskAfter; ++tick) {
    pass(1);
    answer_pings(100);
  }
  EXPECT_TRUE(subscribe(100).has_slot);
}

TEST_F(Seeder, TellsOneThatItTurnedAwayWhenItsCopyHasGone) {
  for (int other = 1; other < 100; ++other) subscribe(other);
  ASSERT_FALSE(subscribe(100).has_slot);
  store_.drop(*store_.find(ref_.id), ErrorCode::kObjectCorrupt);
  EXPECT_EQ(subscribe(100).holds, Holds::kNothing);
}

TEST_F(Seeder, SendsNothingForASlotThatOutlivedItsCopy) {
  const wire::SwarmKey swarm = subscribe(1).swarm;
  store_.drop(*store_.find(ref_.id), ErrorCode::kObjectCorrupt);
  add_copy(ref_of(ref_.id.number, 0));  // From a ref that gives the same id another size.
  ASSERT_TRUE(hear(1, encoded(wire::More{swarm})));
  ASSERT_TRUE(hear(1, encoded(wire::Grant{ref_.id, 1, subscription_to(ref_).unit_bytes})));
  EXPECT_EQ(pieces_[peer(1)].at(0).holds, Holds::kOtherSize);
}

}  // namespace
}  // namespace plasmid
