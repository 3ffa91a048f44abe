// What searches cost when there are many of them, or when each has many holders to ask.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Holds;

class LargeSearches : public CoreFixture {
 protected:
  LargeSearches() : CoreFixture(32 * kMiB) {}

  void get_from_node_2(std::uint64_t objects) {
    std::vector<Ref> refs;
    for (std::uint64_t number = 1; number <= objects; ++number) {
      refs.push_back(ref_of(number, 1));
      refs.back().home = node(2);
    }
    hear_worker(encoded(wire::Get{1}, refs));
  }

  // The owner names so many holders, and each denies having a copy, until the get fails.
  void deny_all(int count) {
    std::vector<Address> holders;
    for (int number = 2; number < 2 + count; ++number) holders.push_back(node(number));
    reset(2);
    for (; replies().empty() && ticks_ < 5 * kTicksPerTimeout; ++ticks_) {
      for (int round_trip = 0; round_trip < 10; ++round_trip) {
        pass_time(tick_length(kTimeout) / 10);
        answer_as_owner(holders);
        for (int number = 2; number < 2 + count; ++number) {
          answer_as_holder(number, [this](const ObjectId& /*id*/) {
            ++questions_;
            return Holds::kNothing;
          });
        }
      }
    }
  }

  Ticks ticks_ = 0;
  std::size_t questions_ = 0;
};

TEST_F(LargeSearches, ASearchThatCallsUpAReserveKeepsNoOtherFromIt) {
  get_from_node_2(300);
  deny_all(24);
  EXPECT_LT(ticks_, kTicksPerTimeout);
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(LargeSearches, EachFormerHolderIsAskedOnlyAFewTimes) {
  constexpr int kHolders = 400;
  get_from_node_2(1);
  deny_all(kHolders);
  EXPECT_LT(ticks_, kTicksPerTimeout);
  EXPECT_LE(questions_, 3 * kHolders);
}

TEST_F(LargeSearches, AHolderThatStopsAfterADrainCallsForANewList) {
  get_from_node_2(1);
  reset(2);
  for (Ticks i = 0; i < 2 * kAskAfter; ++i, pass(1)) {
    answer_as_owner({node(2)});
    answer_as_holder(2, Holds::kWhole);
  }
  for (Ticks i = 0; replies().empty() && sent_to(3).empty(); ++i, pass(1)) {
    ASSERT_LT(i, kTicksPerTimeout);
    core_.on_dial(peer(2));
    reset(2, Cause::kRefused);
    answer_as_owner({node(3)});
  }
  EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(LargeSearches, ARefusedDialOfAHolderThatHasClaimedNothingMakesNoWork) {
  get_from_node_2(100);
  reset(2);
  core_.on_reset(peer(2), Cause::kRefused);
  EXPECT_TRUE(transfer_.fetcher().is_flushed());
}

TEST_F(LargeSearches, StartOverSeveralRoundsOfTheLoop) {
  constexpr std::size_t kObjects = 40'000;
  get_from_node_2(kObjects);
  while (transfer_.counts().fetches < kObjects) core_.flush();  // A gather begins in slices.
  reset(2);
  std::size_t asked = 0;
  const auto answer = [&] {
    while (answer_as_holder(2, [&](const ObjectId& /*id*/) {
             ++asked;
             return Holds::kFreed;
           }) > 0) {
    }
  };
  answer();
  EXPECT_LT(asked, kObjects / 2);
  for (int round = 0; round < 100 && replies().empty(); ++round) {
    pass_time(std::chrono::microseconds(1));
    answer();
  }
  EXPECT_EQ(take_error(), ErrorCode::kObjectFreed);
}

// As when a drain moves the object from node 2 to node 3.
TEST_F(LargeSearches, AHolderThatHadDeniedItIsAwaitedWhenTheOwnerNamesItAgain) {
  get_from_node_2(1);
  reset(2);
  for (Ticks tick = 0; tick < kAWhile; ++tick, pass(1)) {
    answer_as_owner({node(2), node(3)});
    answer_as_holder(3, Holds::kNothing);
  }
  answer_as_owner({node(2), node(3)});
  answer_as_holder(3, Holds::kNothing);
  pass_time(std::chrono::milliseconds(1));
  answer_as_holder(2, Holds::kNothing);
  answer_as_owner({node(3)});
  ASSERT_THAT(replies(), IsEmpty());
  answer_as_holder(3, Holds::kWhole);
  EXPECT_THAT(take<wire::Grant>(sent_to(3)), SizeIs(1));
}

}  // namespace
}  // namespace plasmid
