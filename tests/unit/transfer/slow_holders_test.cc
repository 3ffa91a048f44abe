// A search for a job's object lasts as long as its holder is slow, which may be many timeouts. Its
// age must then not cut short the wait for a holder, or for a steward.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// The steward is node 1, and the home node 2.
class SlowHolders : public CoreFixture {
 protected:
  // The home claims the object at once, but its bytes are stuck behind others.
  SlowHolders() {
    Ref ref = ref_of(1, 4 * kKiB);
    ref.home = node(2);
    ref.kind = RefKind::kOfJob;
    hear_worker(encoded(wire::Get{1}, {ref}));
    for (Ticks tick = 0; tick < 2 * kTicksPerTimeout; ++tick) {
      pass(1);
      answer_as_holder(2, wire::Holds::kWhole);
      answer_as_steward(2);
    }
    EXPECT_THAT(take<wire::Got>(replies()), IsEmpty());
  }

  void answer_as_steward(int holder, bool is_complete = false) {
    answer_pings(1);
    for (const auto& lookup : take<wire::Lookup>(sent_to(1))) {
      hear(1, encoded(wire::Found{{kOwner}, node(holder)}, {1}));
      hear(1, encoded(wire::Listed{{kOwner}, lookup.tag}, {{wire::Fate::kLive, is_complete}}));
    }
  }

  // While only the steward answers.
  Ticks ticks_until_lost(int named) {
    for (Ticks ticks = 0; ticks < 2 * kTicksPerTimeout; ++ticks, pass(1)) {
      answer_as_steward(named);
      if (!take<wire::Got>(replies()).empty()) return ticks;
    }
    return 2 * kTicksPerTimeout;
  }

  static auto is_in_time() {
    return testing::AllOf(testing::Gt(kTicksPerTimeout / 2), testing::Le(kTicksPerTimeout));
  }
};

TEST_F(SlowHolders, OneWhoseConnectionBreaksHasHalfATimeoutToAnswerAgain) {
  reset(2);
  EXPECT_THAT(ticks_until_lost(2), is_in_time());
}

TEST_F(SlowHolders, TheNodeToWhichOneHasDrainedHasHalfATimeoutToAnswer) {
  reset(2);
  reset(2, Cause::kRefused);
  EXPECT_THAT(ticks_until_lost(3), is_in_time());
}

TEST_F(SlowHolders, NoListIsFinalThatIsOlderThanTheLatestMember) {
  reset(2);
  pass(1);
  answer_as_steward(2, true);
  pass(1);
  EXPECT_THAT(take<wire::Lookup>(sent_to(1)), IsEmpty());
  core_.membership().expect(std::array{node(0), node(1), node(2), node(3)});
  pass(1);
  EXPECT_THAT(take<wire::Lookup>(sent_to(1)), SizeIs(1));
}

}  // namespace
}  // namespace plasmid
