// Small objects come in runs, and one that is split off keeps its grant or its place in a swarm.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// A get of three objects from node 1, all of which have been granted.
class Runs : public CoreFixture {
 protected:
  Runs() {
    hear_worker(encoded(wire::Get{1}, refs_));
    EXPECT_THAT(take<wire::Grant>(sent_to(1)), SizeIs(3));
  }

  void deliver(const Ref& ref, std::uint64_t damage = 0) {
    land(1, {.length = static_cast<std::uint32_t>(ref.size), .lease_age_ms = 0},
         ref.checksum ^ damage);
  }
  // For each reply, how many of its objects were given.
  std::vector<std::size_t> take_given() {
    std::vector<std::size_t> given;
    for (const auto& got : take<wire::Got>(replies())) {
      given.push_back(std::ranges::count_if(got.items, [](auto& item) { return !item.failure; }));
    }
    return given;
  }

  const Items<wire::Get> refs_{ref_of(1, kKiB), ref_of(2, kKiB), ref_of(3, kKiB)};
};

TEST_F(Runs, ASecondReaderSharesTheGrantThatIsOpen) {
  hear_worker(encoded(wire::Get{2}, {refs_[1]}));
  EXPECT_THAT(take<wire::Grant>(sent_to(1)), IsEmpty());
  for (const Ref& ref : refs_) deliver(ref);
  EXPECT_THAT(take_given(), testing::ElementsAre(1, 3));
}

TEST_F(Runs, ACancelledCallRevokesOnlyTheGrantsThatNobodyElseNeeds) {
  hear_worker(encoded(wire::Get{2}, {refs_[1]}));
  hear_worker(encoded(wire::Cancel{1}));
  for (std::size_t index = 0; index < refs_.size(); ++index) {
    EXPECT_EQ(transfer_.receiver().place_of(peer(1), index).has_value(), index == 1);
  }
  for (const Ref& ref : refs_) deliver(ref);
  EXPECT_THAT(take_given(), testing::ElementsAre(1));
  EXPECT_EQ(store_.objects(), 1);
}

TEST_F(Runs, WhatHasLandedOutlastsACancelledCall) {
  deliver(refs_[0]);
  hear_worker(encoded(wire::Cancel{1}));
  hear_worker(encoded(wire::Get{2}, {refs_[0]}));
  EXPECT_THAT(take_given(), testing::ElementsAre(1));
}

TEST_F(Runs, OnlyADamagedObjectIsAskedForAgain) {
  for (const Ref& ref : refs_) deliver(ref, ref == refs_[1] ? 1 : 0);
  EXPECT_THAT(take_given(), IsEmpty());
  const auto again = take<wire::Grant>(sent_to(1));
  ASSERT_THAT(again, SizeIs(1));
  EXPECT_EQ(again[0].object, refs_[1].id);
  deliver(refs_[1]);
  EXPECT_THAT(take_given(), testing::ElementsAre(3));
}

TEST_F(Runs, AHolderThatStallsAndComesBackSendsNothingTwice) {
  pass(kAWhile);
  for (const Ref& ref : refs_) deliver(ref);
  EXPECT_THAT(take<wire::Grant>(sent_to(1)), IsEmpty());
  EXPECT_THAT(take_given(), testing::ElementsAre(3));
  EXPECT_EQ(transfer_.counts().fetches, 0);
}

TEST_F(Runs, AReferralIsFollowedThoughItsHolderHadStalled) {
  pass(kAWhile);
  hear(1, encoded(wire::Referral{refs_[0].id, node(2)}));
  EXPECT_EQ(take<wire::Grant>(sent_to(2)).at(0).object, refs_[0].id);
}

}  // namespace
}  // namespace plasmid
