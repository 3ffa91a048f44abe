// What keeps a node that a crowd waits for from being taken for dead.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using Proofs = CoreFixture;

TEST_F(Proofs, OfANodeDoNotWaitForAFrozenOwner) {
  hear(1, encoded(wire::OwnerPing{7, worker_}));
  hear(1, encoded(wire::NodePing{8}));
  EXPECT_EQ(take<wire::NodePong>(sent_to(1)).at(0).sent, 8);
  EXPECT_THAT(take<wire::OwnerPong>(sent_to(1)), IsEmpty());
}

using Rush = CoreFixture;

TEST_F(Rush, OfAThousandSubscribersIsAnsweredThoughNoneOfThemSaysMore) {
  const Ref ref = ref_of(1, kLarge);
  add_copy(ref, true);
  for (int number = 2; number < 1002; ++number) {
    hear(number, encoded(subscription_to(ref)));
    ASSERT_THAT(take<wire::Availability>(sent_to(number)), testing::Not(IsEmpty()));
  }
}

TEST_F(Rush, PassesAReaderThatFrozeWithManySubscriptions) {
  for (std::uint64_t number = 1; number <= 1000; ++number) {
    hear(1, encoded(subscription_to(ref_of(number, kLarge))));
  }
  hear(2, encoded(subscription_to(ref_of(1, kLarge))));
  EXPECT_THAT(take<wire::Availability>(sent_to(2)), SizeIs(1));
}

}  // namespace
}  // namespace plasmid
