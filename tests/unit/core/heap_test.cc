// What a node does when the memory beside its store runs short, and how it paces large gathers.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class Heap : public CoreFixture {
 protected:
  Heap() : CoreFixture(16 * kMiB) {}

  void leave(std::uint64_t spare, std::uint64_t used = 0) {
    gauge_.reading = {used, spare};
    pass_time(std::chrono::seconds(1));
  }

  static Items<wire::Get> refs(std::uint64_t count) {
    Items<wire::Get> all;
    for (std::uint64_t number = 0; number < count; ++number) all.push_back(ref_of(number, 8));
    return all;
  }

  // As a holder that has restarted.
  void deny_all(int number) {
    answer_as_holder(number, wire::Holds::kNothing);
    for (auto grants = take<wire::Grant>(sent_to(number)).size(); grants > 0; --grants) {
      land(number, {});
    }
  }

  // The home has lost all objects of a gather, and their owner dies in the fourth tick.
  bool fails_in_time_as_its_owner_dies(std::uint64_t count) {
    leave(8 * kMiB);
    Items<wire::Get> all = refs(count);
    for (Ref& ref : all) ref.home = node(2);
    hear_worker(encoded(wire::Get{1}, all));
    for (Duration waited{}; waited < kTimeout && replies().empty(); waited += kTimeout / 2000) {
      pass_time(kTimeout / 2000);
      deny_all(2);
      if (waited > ticks_length(kTimeout, 7) / 2) continue;
      answer_as_owner({node(2)});
      hear(1, encoded(wire::OwnerPong{now_.time_since_epoch().count(), kOwner}));  // For others.
    }
    return !replies().empty();
  }

  std::uint64_t fetches() { return transfer_.counts().fetches; }
};

TEST_F(Heap, EstimatesAddUpUntilTheRoundEndsAndThenOnlyTheCountMatters) {
  leave(4 * kMiB);
  HeapBudget& heap = core_.tools().heap;
  EXPECT_TRUE(heap.take(3 * kMiB, HeapBudget::Use::kCalls));
  EXPECT_FALSE(heap.take(2 * kMiB, HeapBudget::Use::kCalls));
  gauge_.reading = {2 * kMiB, 2 * kMiB};
  EXPECT_TRUE(heap.take(kMiB, HeapBudget::Use::kCalls));
  core_.flush();
  EXPECT_FALSE(heap.take(3 * kMiB, HeapBudget::Use::kCalls));
  EXPECT_TRUE(heap.take(2 * kMiB, HeapBudget::Use::kCalls));
}

TEST_F(Heap, ALargeGatherBeginsOverManyRounds) {
  hear_worker(encoded(wire::Get{1}, refs(50'000)));
  std::uint64_t before = 0;
  while (core_.deadline() <= now_) {
    ASSERT_LE(fetches() - std::exchange(before, fetches()), 2 * 8192);
    core_.flush();
  }
  EXPECT_GT(before, 0);
  EXPECT_EQ(fetches(), 50'000);
}

TEST_F(Heap, AGatherFetchesOnlyWhatThereIsHeapForAndStillFailsInTime) {
  leave(8 * kMiB);
  hear_worker(encoded(wire::Get{1}, refs(10'000)));
  EXPECT_GT(fetches(), 0);
  EXPECT_LT(fetches() * HeapBudget::kFetchBytes, 8 * kMiB);
  gauge_.reading.spare = 0;
  for (Ticks tick = 0; tick < kTicksPerTimeout; ++tick) {
    pass(1);
    for (int round = 0; round < 100 && core_.deadline() <= now_; ++round) core_.flush();
  }
  const auto got = take<wire::Got>(replies());
  ASSERT_EQ(got.size(), 1);
  for (const auto& outcome : got[0].items) ASSERT_EQ(outcome.failure.code, ErrorCode::kOwnerDied);
}

TEST_F(Heap, ASliceThatCannotOpenGivesUpTheRoomOfADeadCopy) {
  const Ref ref = ref_of(1, 10 * kMiB);
  add_copy(ref);
  pass(kTicksPerTimeout);  // So that the first slice waits for the lease.
  leave(200 * kKiB);
  hear_worker(encoded(wire::Get{1}, Items<wire::Get>(32, ref)));
  ASSERT_TRUE(replies().empty());
  store_.drop(*store_.find(ref.id), ErrorCode::kObjectCorrupt);
  for (Ticks tick = 0; tick < kAWhile; ++tick) {
    answer_as_holder(1, wire::Holds::kWhole);
    answer_as_owner({node(1)});
    pass(1);
  }
  EXPECT_NE(store_.find(ref.id), nullptr);
  pass(2 * kTicksPerTimeout);
  const auto got = take<wire::Got>(replies());
  ASSERT_EQ(got.size(), 1);
  for (const auto& outcome : got[0].items) EXPECT_EQ(outcome.failure.code, ErrorCode::kOwnerDied);
}

TEST_F(Heap, TheSlicesOfAGatherShareOneTimeoutForASilentHolder) {
  leave(8 * kMiB);
  Items<wire::Get> all = refs(10'000);
  for (Ref& ref : all) ref.home = node(2);
  hear_worker(encoded(wire::Get{1}, all));
  for (Duration waited{}; waited < kTimeout && replies().empty(); waited += kTimeout / 2000) {
    pass_time(kTimeout / 2000);
    answer_as_owner({node(2)});
  }
  ASSERT_FALSE(replies().empty());
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(Heap, TheSlicesOfAGatherShareOneGraceForAHomeThatHasLostItsCopies) {
  leave(8 * kMiB);
  Items<wire::Get> all = refs(10'000);
  for (Ref& ref : all) ref.home = node(2);
  hear_worker(encoded(wire::Get{1}, all));
  for (Duration waited{}; waited < kTimeout && replies().empty(); waited += kTimeout / 2000) {
    pass_time(kTimeout / 2000);
    deny_all(2);
    answer_as_owner({node(2)});
  }
  ASSERT_FALSE(replies().empty());
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(Heap, TheSlicesOfAGatherShareOneGraceIfTheirOwnNodeIsThatHome) {
  leave(8 * kMiB);
  Items<wire::Get> all = refs(10'000);
  for (Ref& ref : all) ref.home = node(0);
  hear_worker(encoded(wire::Get{1}, all));
  for (Duration waited{}; waited < kTimeout && replies().empty(); waited += kTimeout / 2000) {
    pass_time(kTimeout / 2000);
    answer_as_owner({});
  }
  ASSERT_FALSE(replies().empty());
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(Heap, AGraceThatOtherGetsHaveUsedUpStillLeavesTimeForAHeldBackReport) {
  Items<wire::Get> all = refs(2);
  for (Ref& ref : all) ref.home = node(0);
  const auto pass_with_owner = [this](Ticks ticks, const std::vector<Address>& holders) {
    for (; ticks > 0; --ticks) {
      answer_as_owner(holders);
      pass(1);
    }
  };
  hear_worker(encoded(wire::Get{1}, {all[0]}));
  pass_with_owner(kAWhile, {});
  ASSERT_EQ(take_error(), ErrorCode::kObjectLost);
  hear_worker(encoded(wire::Get{2}, {all[1]}));
  pass_with_owner(kReportWithin + 1, {});
  pass_with_owner(kAWhile, {node(2)});
  EXPECT_THAT(replies(), testing::IsEmpty());
}

TEST_F(Heap, AGatherOfOneSliceFailsInTimeThoughItsOwnerDiesMeanwhile) {
  EXPECT_TRUE(fails_in_time_as_its_owner_dies(10));
}

TEST_F(Heap, AGatherInSlicesFailsInTimeThoughItsOwnerDiesMeanwhile) {
  EXPECT_TRUE(fails_in_time_as_its_owner_dies(10'000));
}

TEST_F(Heap, TheSlicesOfAGatherShareOneTimeoutForAllSecondHolders) {
  core_.set_roster({node(0), node(1), node(2), node(3), node(4)});
  leave(8 * kMiB);
  Items<wire::Get> all = refs(2000);
  for (Ref& ref : all) ref.home = node(2);
  hear_worker(encoded(wire::Get{1}, all));
  const std::uint64_t failed = core_.context().errors.failed_reads;
  for (Duration waited{}; waited < kTimeout && replies().empty(); waited += kTimeout / 2000) {
    pass_time(kTimeout / 2000);
    const bool is_first_slice = core_.context().errors.failed_reads == failed;
    answer_as_owner({node(2), node(is_first_slice ? 3 : 4)});
  }
  ASSERT_FALSE(replies().empty());
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(Heap, ATableOfViewsGrowsOnlyIfThereIsHeapForIt) {
  const Items<wire::Get> all = refs(14'000);  // A table has to double at 13,439.
  for (const Ref& ref : all) add_copy(ref, true);
  hear_worker(encoded(wire::Get{1}, Items<wire::Get>(all.begin(), all.end() - 1000)));
  ASSERT_EQ(take<wire::Got>(replies()).size(), 1);
  gauge_.reading = {0, 600 * kKiB};
  pass_time(std::chrono::milliseconds(250));
  hear_worker(encoded(wire::Get{2}, Items<wire::Get>(all.end() - 1000, all.end())));
  EXPECT_THAT(replies(), testing::IsEmpty());
  leave(8 * kMiB);
  answer_as_owner({});
  EXPECT_EQ(take<wire::Got>(replies()).size(), 1);
}

TEST_F(Heap, ADrainListsOnlySomeOfItsPrimariesAtOnce) {
  constexpr std::uint64_t kObjects = 150'000;
  for (std::uint64_t number = 0; number < kObjects; ++number) add_copy(ref_of(number, 8), true);
  transfer_.drain().take_step(wire::Drain::kStart);
  for (int step = 0; step < 3; ++step) pass_time(std::chrono::milliseconds(1));
  EXPECT_EQ(transfer_.drain().take_step(wire::Drain::kPoll).objects, kObjects);
  std::uint64_t listed = 0;
  for (const auto& leaving : take<wire::Leaving>(sent_to(1))) listed += leaving.items.size();
  EXPECT_EQ(listed, 16'384);
}

TEST_F(Heap, ACallThatThereIsNoHeapForIsRefused) {
  leave(kMiB);
  hear_worker(encoded(wire::Get{1}, refs(10'000)));
  EXPECT_EQ(take<wire::Rejected>(replies()).at(0).code,
            static_cast<std::uint64_t>(ErrorCode::kStoreFull));
  EXPECT_EQ(store_.objects(), 0);
}

TEST_F(Heap, AFreeThatThereIsNoHeapForIsPutOffUnlessItIsItsWorkersOnlyOne) {
  leave(0);
  for (const wire::Tag tag : {1, 2}) {
    hear_worker(encoded(wire::Free{{kOwner, node(1)}, tag}, Items<wire::Free>(wire::kMostItems)));
  }
  EXPECT_THAT(take<wire::Free>(sent_to(1)), SizeIs(1));
  const auto put_off = take<wire::Done>(replies()).at(0);
  EXPECT_EQ(put_off.tag, 2);
  EXPECT_THAT(put_off.items, IsEmpty());
}

TEST_F(Heap, PutsLeaveHeapForReadsAndGoOnWhenThereIsMore) {
  leave(6 * kMiB, 94 * kMiB);
  hear_worker(encoded(wire::Allocate{1, 0}, Items<wire::Allocate>(100, 8)));
  EXPECT_THAT(take<wire::Done>(replies()), testing::IsEmpty());
  leave(6 * kMiB, 94 * kMiB);
  hear_worker(encoded(wire::Get{2}, refs(100)));
  EXPECT_EQ(store_.objects(), 100);
  leave(80 * kMiB, 20 * kMiB);
  EXPECT_EQ(take<wire::Done>(replies()).at(0).items.size(), 100);
}

class HeapForAdoptions : public Heap {
 protected:
  static constexpr std::uint64_t kCount = 3000;

  void adopt_more_than_there_is_heap_for() {
    const Ref source = ref_of(1, 8);
    add_copy(source);
    hear_worker(encoded(wire::Get{1}, {source}));
    const std::uint64_t offset = take<wire::Got>(replies()).at(0).items.at(0).value;
    leave(6 * kMiB, 94 * kMiB);
    for (std::uint64_t number = 1; number <= kCount; ++number) {
      const Ref mine{{worker_, number}, 8, 0, node(0), node(0)};
      ASSERT_TRUE(hear_worker(encoded(wire::Adopt{1 + number, offset, mine})));
    }
    ASSERT_LT(store_.objects(), kCount);
  }
};

TEST_F(HeapForAdoptions, TheyAreRefusedOnceTheirEntriesWouldTakeMore) {
  adopt_more_than_there_is_heap_for();
  const std::uint64_t objects = store_.objects();
  pass(kTicksPerTimeout + 2);
  const auto rejections = take<wire::Rejected>(replies());
  ASSERT_EQ(rejections.size(), kCount + 1 - objects);
  EXPECT_EQ(static_cast<ErrorCode>(rejections.back().code), ErrorCode::kStoreFull);
  EXPECT_EQ(store_.objects(), objects);
}

TEST_F(HeapForAdoptions, TheyWaitForIt) {
  adopt_more_than_there_is_heap_for();
  leave(80 * kMiB, 20 * kMiB);
  EXPECT_EQ(store_.objects(), kCount + 1);
  for (const auto& done : take<wire::Done>(replies())) ASSERT_FALSE(done.items.at(0).failure);
}

TEST_F(Heap, CacheLeavesAQuarterForCallsAndGoesWhenTheHeapIsOut) {
  for (const Ref& ref : refs(2000)) add_copy(ref);
  leave(20 * kMiB, 80 * kMiB);
  EXPECT_TRUE(store_.make_entries(1000, HeapBudget::Use::kReading));
  EXPECT_LT(store_.objects(), 2000);
  leave(0, 100 * kMiB);
  EXPECT_FALSE(store_.make_entries(1, HeapBudget::Use::kReading, kMiB));
  EXPECT_EQ(store_.objects(), 0);
}

TEST_F(Heap, CacheGivesUpItsEntriesToNewPrimaries) {
  for (const Ref& ref : refs(1000)) add_copy(ref);
  leave(6 * kMiB, 94 * kMiB);
  hear_worker(encoded(wire::Allocate{1, 0}, Items<wire::Allocate>(150, 8)));
  EXPECT_EQ(take<wire::Done>(replies()).at(0).items.size(), 150);
}

}  // namespace
}  // namespace plasmid
