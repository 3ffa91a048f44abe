#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// The store has room for 32 batches.
class BatchedPuts : public CoreFixture {
 protected:
  static constexpr std::uint64_t kBatch = 256 * kKiB;

  void begin(wire::Tag put, std::uint64_t batches) {
    ASSERT_TRUE(hear_worker(encoded(wire::Scatter{put, batches * kBatch}, {})));
  }

  // Gives how many were met before one had to wait.
  int ask(wire::Tag put, int batches) {
    for (int met = 0; met < batches; ++met) {
      hear_worker(encoded(wire::Allocate{next_tag_++, 0, 0, put}, {kBatch}));
      if (!take<wire::Done>(replies()).empty()) continue;
      pass(1);  // For the gate of another put to open.
      if (take<wire::Done>(replies()).empty()) return met;
    }
    return batches;
  }

  wire::Tag next_tag_ = 100;
};

TEST_F(BatchedPuts, OneThatCouldNotFinishTakesNothingFromOneThatHasBegun) {
  begin(1, 24);
  begin(2, 24);
  ASSERT_EQ(ask(1, 12), 12);
  EXPECT_EQ(ask(2, 12), 0);
  EXPECT_EQ(ask(1, 12), 12);
}

TEST_F(BatchedPuts, OneThatFitsDoesNotWaitForOneWhoseWorkerHasStopped) {
  begin(1, 30);
  begin(2, 24);
  ASSERT_EQ(ask(1, 1), 1);
  EXPECT_EQ(ask(2, 24), 24);
}

TEST_F(BatchedPuts, TheOneWithTheLeastRestTakesWhatOthersLeave) {
  begin(1, 20);
  begin(2, 20);
  ASSERT_EQ(ask(1, 1), 1);
  ASSERT_EQ(ask(2, 12), 12);
  ASSERT_EQ(ask(0, 16), 16);
  EXPECT_EQ(ask(1, 1), 0);
  EXPECT_EQ(ask(2, 8), 3);
}

TEST_F(BatchedPuts, WhatIsStagedIsNoPartOfTheRest) {
  begin(1, 24);
  begin(2, 24);
  ASSERT_EQ(ask(1, 23), 23);
  hear_worker(encoded(wire::Allocate{3, 0, 1, 1, kBatch}, {kBatch}));
  ASSERT_EQ(take<wire::Done>(replies()).size(), 1);
  EXPECT_EQ(ask(2, 1), 0);
}

TEST_F(BatchedPuts, OneWhoseWorkerHasStoppedHoldsUpNoOtherForLong) {
  ASSERT_EQ(ask(0, 16), 16);
  begin(1, 4);
  begin(2, 24);
  ASSERT_EQ(ask(1, 1), 1);
  ASSERT_EQ(ask(2, 1), 0);
  pass(kTicksPerTimeout / 2);
  EXPECT_THAT(take<wire::Done>(replies()), SizeIs(1));
}

// Expected to fail: see journal/bugs/store-resumed-put-can-deadlock.md.
TEST_F(BatchedPuts, DISABLED_OneOfTwoFinishesThoughTheFirstWasStoppedForAWhile) {
  begin(1, 24);
  begin(2, 24);
  ASSERT_EQ(ask(1, 12), 12);
  pass(kTicksPerTimeout / 2);
  EXPECT_TRUE(ask(2, 24) == 24 || ask(1, 12) == 12);
}

TEST_F(BatchedPuts, OneThatStaysHereDoesNotWaitForAScatterToEnd) {
  ASSERT_EQ(ask(0, 16), 16);
  ASSERT_TRUE(hear_worker(encoded(wire::Scatter{1, 4 * kBatch}, {node(1)})));
  begin(2, 24);
  ASSERT_EQ(ask(1, 1), 1);
  EXPECT_EQ(ask(2, 8), 8);
}

// Expected to fail: see journal/bugs/store-puts-to-others-deadlock.md.
TEST_F(BatchedPuts, DISABLED_OneOfAScatterAndAPutFinishes) {
  ASSERT_TRUE(hear_worker(encoded(wire::Scatter{1, 24 * kBatch}, {node(1)})));
  begin(2, 24);
  ASSERT_EQ(ask(1, 12), 12);
  EXPECT_TRUE(ask(2, 24) == 24 || ask(1, 12) == 12);
}

TEST_F(BatchedPuts, TheOnlyOneTakesWhatThereIs) {
  ASSERT_EQ(ask(0, 16), 16);
  begin(1, 24);
  begin(2, 24);
  ASSERT_EQ(ask(1, 1), 1);
  hear_worker(encoded(wire::Cancel{1}));
  EXPECT_EQ(ask(2, 24), 15);
}

}  // namespace
}  // namespace plasmid
