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

// Node 0 is one of a crowd that reads from node 1, whose answers are slow.
class InACrowd : public CoreFixture {
 protected:
  // The owner answers the open lookup. Gives the number of holders that it was asked for.
  std::uint64_t name_holders(int count, bool is_complete) {
    const auto lookup = take<wire::Lookup>(sent_to(1)).at(0);
    for (int number = 2; number < 2 + count; ++number) {
      hear(1, encoded(wire::Found{{kOwner}, node(number)}, {1}));
    }
    const wire::Listing listing{wire::Fate::kLive, static_cast<std::uint8_t>(is_complete)};
    hear(1, encoded(wire::Listed{{kOwner}, lookup.tag}, {listing}));
    return lookup.items.at(0).most_holders;
  }

  void search() {
    Ref ref = ref_of(1, 1);
    ref.home = node(2);
    hear_worker(encoded(wire::Get{1}, {ref}));
    reset(2);
  }
};

TEST_F(InACrowd, AReaderDoesNotProbeANodeBesideItsOwner) {
  const Ref ref = ref_of(1, kLarge);
  hear_worker(encoded(wire::Verify{1}, {ref}));
  hear_worker(encoded(wire::Get{2}, {ref}));
  pass(kAWhile);
  EXPECT_THAT(take<wire::OwnerPing>(sent_to(1)), testing::Not(IsEmpty()));
  EXPECT_THAT(take<wire::NodePing>(sent_to(1)), IsEmpty());
}

TEST_F(InACrowd, AReaderRepeatsItsPingOnlyOnceWhileAPauseMayLast) {
  hear_worker(encoded(wire::Get{1}, {ref_of(1, kLarge)}));
  pass((kTicksPerTimeout / 2) + 1);
  EXPECT_THAT(take<wire::OwnerPing>(sent_to(1)), SizeIs(2));
  pass(1);
  EXPECT_THAT(take<wire::OwnerPing>(sent_to(1)), SizeIs(1));
}

TEST_F(InACrowd, AReaderAsksForNoMoreNeighboursWhileItsPingIsOverdue) {
  hear_worker(encoded(wire::Get{1}, {ref_of(1, kLarge)}));
  const wire::SwarmKey swarm = take<wire::Subscribe>(sent_to(1)).at(0).swarm;
  pass(Detector::kProbeAfter + 1);
  hear(1, encoded(wire::Availability{swarm, wire::Holds::kWhole, 0}, {}));
  pass(kAWhile);
  EXPECT_THAT(take<wire::Subscribe>(sent_to(1)), IsEmpty());
}

TEST_F(InACrowd, ASearchTriesTheHoldersOfALateListBeforeItAsksForAll) {
  search();
  pass(kAWhile);
  name_holders(8, false);
  EXPECT_THAT(take<wire::Lookup>(sent_to(1)), IsEmpty());
  pass(1);
  EXPECT_EQ(name_holders(100, true), wire::kMostItems);
}

TEST_F(InACrowd, ASearchAsksForAllHoldersOnlyOnceItHasHeardThatThereAreMany) {
  search();
  const std::uint64_t few = name_holders(1, true);
  pass(kAskAfter);
  EXPECT_EQ(name_holders(8, false), few);
  pass(1);
  EXPECT_EQ(name_holders(100, true), wire::kMostItems);
}

}  // namespace
}  // namespace plasmid
