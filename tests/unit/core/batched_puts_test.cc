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

  void begin_preemptible(wire::Tag put, std::uint64_t batches,
                         const std::vector<Address>& to = {}) {
    ASSERT_TRUE(hear_worker(encoded(wire::Scatter{put, batches * kBatch, 1}, to)));
  }

  // Call 1 has had 12 of its 24 batches, and call 2 takes what it can.
  void expect_the_second_to_be_preempted_and_both_to_finish() {
    const wire::Tag second_from = next_tag_;
    ASSERT_LT(ask(2, 24), 24);
    const wire::Tag second_to = next_tag_;
    const int met = ask(1, 12);
    ASSERT_LT(met, 12);
    pass(kTicksPerTimeout / 2);
    const auto answers = take<wire::Done>(replies());
    ASSERT_THAT(answers, SizeIs(1));
    ASSERT_EQ(answers[0].tag, 2);
    cancel(second_from, second_to);
    ASSERT_THAT(take<wire::Done>(replies()), SizeIs(1));
    begin_preemptible(2, 24);
    const wire::Tag again = next_tag_;
    EXPECT_EQ(ask(2, 24), 0);
    EXPECT_EQ(ask(1, 11 - met), 11 - met);
    cancel(100, again);
    cancel(again + 1, next_tag_);
    pass(1);
    ASSERT_THAT(take<wire::Done>(replies()), SizeIs(1));
    EXPECT_EQ(ask(2, 23), 23);
  }

  void cancel(wire::Tag from, wire::Tag to) {
    while (to-- > from) hear_worker(encoded(wire::Cancel{to}));
  }

  ObjectId offer(std::uint64_t number, std::uint64_t batches) {
    const Ref ref = ref_of(number, batches * kBatch);
    hear(2, encoded(wire::Offer{ref, 1, wire::Keep::kScattered, wire::QueueId{number}}));
    return ref.id;
  }

  void pass_with_live_sender(Ticks ticks) {
    for (; ticks > 0; --ticks, pass(1)) answer_as_holder(2, wire::Holds::kWhole);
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

TEST_F(BatchedPuts, BothFinishThoughTheFirstWasStoppedForAWhile) {
  begin_preemptible(1, 24);
  begin_preemptible(2, 24);
  ASSERT_EQ(ask(1, 12), 12);
  pass(kTicksPerTimeout / 2);
  expect_the_second_to_be_preempted_and_both_to_finish();
}

TEST_F(BatchedPuts, NoneIsPreemptedForOneThatHoldsNothing) {
  ASSERT_EQ(ask(0, 16), 16);
  begin_preemptible(1, 24);
  begin_preemptible(2, 24);
  ASSERT_LT(ask(1, 24), 24);
  ASSERT_EQ(ask(2, 24), 0);
  pass(kTicksPerTimeout / 2);
  EXPECT_TRUE(take<wire::Done>(replies()).empty());
}

TEST_F(BatchedPuts, OnlyOneThatWasPreemptedMayBeginAgain) {
  begin_preemptible(1, 24);
  EXPECT_FALSE(hear_worker(encoded(wire::Scatter{1, kBatch}, {})));
}

TEST_F(BatchedPuts, OneThatStaysHereDoesNotWaitForAScatterToEnd) {
  ASSERT_EQ(ask(0, 16), 16);
  ASSERT_TRUE(hear_worker(encoded(wire::Scatter{1, 4 * kBatch}, {node(1)})));
  begin(2, 24);
  ASSERT_EQ(ask(1, 1), 1);
  EXPECT_EQ(ask(2, 8), 8);
}

TEST_F(BatchedPuts, AScatterAndAPutThatOverfillTheirNodeBothFinish) {
  begin_preemptible(1, 24, {node(1)});
  begin_preemptible(2, 24);
  ASSERT_EQ(ask(1, 12), 12);
  expect_the_second_to_be_preempted_and_both_to_finish();
}

TEST_F(BatchedPuts, OneYieldsToAnotherNodesCallAndBeginsAgainOnlyWhenItFits) {
  Pin saved = add_copy(ref_of(9, 16 * kBatch), true);
  begin_preemptible(1, 24);
  ASSERT_LT(ask(1, 24), 24);
  const ObjectId rest = offer(1, 2);
  pass_with_live_sender(kTicksPerTimeout - 3);  // The put has waited for one tick already.
  const auto answers = take<wire::Done>(replies());
  ASSERT_THAT(answers, SizeIs(1));
  ASSERT_EQ(answers[0].tag, 1);
  cancel(100, next_tag_);
  begin_preemptible(1, 24);
  EXPECT_EQ(ask(1, 1), 0);
  EXPECT_NE(store_.find(rest), nullptr);

  store_.drop(*saved, ErrorCode::kObjectFreed);
  saved = {};
  pass_with_live_sender(1);
  ASSERT_THAT(take<wire::Done>(replies()), SizeIs(1));
  const ObjectId next_call = offer(2, 16);
  EXPECT_EQ(store_.find(next_call), nullptr);
  EXPECT_EQ(ask(1, 23), 23);
}

TEST_F(BatchedPuts, OneKeepsItsRoomAndItsTurnWhileAFreeCanStillComeInTime) {
  Pin saved = add_copy(ref_of(9, 16 * kBatch), true);
  begin_preemptible(1, 18);
  const int met = ask(1, 18);
  ASSERT_LT(met, 18);
  offer(1, 15);
  pass_with_live_sender(kTicksPerTimeout - 4);
  ASSERT_TRUE(take<wire::Done>(replies()).empty());

  store_.drop(*saved, ErrorCode::kObjectFreed);
  saved = {};
  pass_with_live_sender(1);
  ASSERT_THAT(take<wire::Done>(replies()), SizeIs(1));
  EXPECT_EQ(ask(1, 17 - met), 17 - met);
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
