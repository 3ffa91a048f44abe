#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Holds;

// This node has the primary of a large object.
class Seeder : public CoreFixture {
 protected:
  Seeder() { add_copy(ref_, true); }

  Kept<wire::Holding> watch(int from) {
    hear(from, encoded(wire::Watch{ref_.id}));
    return take<wire::Holding>(sent_to(from)).at(0);
  }

  const Ref ref_ = ref_of(1, 3 * kLarge);
};

TEST_F(Seeder, TurnsACrowdAwayButIntroducesItToEachOther) {
  EXPECT_TRUE(watch(1).seated);
  for (int other = 2; other < 100; ++other) watch(other);
  const auto last = watch(100);
  EXPECT_FALSE(last.seated);
  EXPECT_THAT(last.items, testing::Not(IsEmpty()));
}

TEST_F(Seeder, GivesTheSeatOfAFrozenNodeToANewcomer) {
  for (int other = 1; other < 100; ++other) watch(other);
  transfer_.context.ticks += kSuspectAfter;
  EXPECT_TRUE(watch(100).seated);
}

TEST_F(Seeder, LeavesASeatToOneThatWaitsForItsSlowLink) {
  const auto length = static_cast<std::uint32_t>(Layout(ref_.size).extent(0).length);
  for (int other = 1; other <= int{Seats::kAtSeeder}; ++other) {
    watch(other);
    hear(other, encoded(wire::Grant{ref_.id, 0, length}));
  }
  pass(kSuspectAfter - 1);
  EXPECT_FALSE(watch(100).seated);
  pass(kSuspectAfter);
  EXPECT_TRUE(watch(100).seated);
}

TEST_F(Seeder, TellsThoseThatItTurnedAwayWhenItsCopyHasGone) {
  for (int other = 1; other < 100; ++other) watch(other);
  ASSERT_FALSE(watch(100).seated);
  transfer_.leases.condemn(*store_.find(ref_.id));
  hear(1, encoded(wire::Unwatch{ref_.id}));
  EXPECT_EQ(take<wire::Holding>(sent_to(100)).at(0).holds, Holds::kNothing);
}

TEST_F(Seeder, HasNothingMoreForASeatThatOutlivedItsCopy) {
  watch(1);
  store_.drop(*store_.find(ref_.id), ErrorCode::kObjectCorrupt);
  add_copy(ref_of(ref_.id.number, 0));  // From a ref that gives the same id another size.
  ASSERT_TRUE(hear(1, encoded(wire::More{ref_.id})));
  EXPECT_EQ(take<wire::Holding>(sent_to(1)).at(0).holds, Holds::kNothing);
}

}  // namespace
}  // namespace plasmid
