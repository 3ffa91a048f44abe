// What a node does when the memory beside its store runs short, and how it paces large gathers.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class Heap : public CoreFixture {
 protected:
  void leave(std::uint64_t spare, std::uint64_t used = 0) {
    gauge_.reading = {used, spare};
    pass_time(std::chrono::seconds(1));
  }

  static Items<wire::Get> refs(std::uint64_t count) {
    Items<wire::Get> all;
    for (std::uint64_t number = 0; number < count; ++number) all.push_back(ref_of(number, 8));
    return all;
  }

  std::uint64_t fetches() { return transfer_.counts().fetches; }
};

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

TEST_F(Heap, ACallThatThereIsNoHeapForIsRefused) {
  leave(kMiB);
  hear_worker(encoded(wire::Get{1}, refs(10'000)));
  EXPECT_EQ(take<wire::Rejected>(replies()).at(0).code,
            static_cast<std::uint64_t>(ErrorCode::kStoreFull));
  EXPECT_EQ(store_.objects(), 0);
}

TEST_F(Heap, PutsLeaveHeapForReadsAndGoOnWhenThereIsMore) {
  leave(20 * kMiB, 80 * kMiB);
  hear_worker(encoded(wire::Allocate{1, 0}, Items<wire::Allocate>(100, 8)));
  EXPECT_THAT(take<wire::Done>(replies()), testing::IsEmpty());
  leave(20 * kMiB, 80 * kMiB);
  hear_worker(encoded(wire::Get{2}, refs(100)));
  EXPECT_EQ(store_.objects(), 100);
  leave(80 * kMiB, 20 * kMiB);
  EXPECT_EQ(take<wire::Done>(replies()).at(0).items.size(), 100);
}

TEST_F(Heap, AdoptionsAreRefusedOnceTheirEntriesWouldTakeMore) {
  const Ref source = ref_of(1, 8);
  add_copy(source);
  hear_worker(encoded(wire::Get{1}, {source}));
  const std::uint64_t offset = take<wire::Got>(replies()).at(0).items.at(0).value;
  leave(20 * kMiB, 80 * kMiB);
  for (std::uint64_t number = 1; number <= 3000; ++number) {
    hear_worker(encoded(wire::Adopt{2, offset, {{worker_, number}, 8, 0, node(0), node(0)}}));
  }
  EXPECT_EQ(take<wire::Done>(replies()).back().items.at(0).failure.code, ErrorCode::kStoreFull);
}

TEST_F(Heap, CacheGivesUpItsEntriesToNewPrimaries) {
  for (const Ref& ref : refs(1000)) add_copy(ref);
  leave(20 * kMiB, 80 * kMiB);
  hear_worker(encoded(wire::Allocate{1, 0}, Items<wire::Allocate>(150, 8)));
  EXPECT_EQ(take<wire::Done>(replies()).at(0).items.size(), 150);
}

}  // namespace
}  // namespace plasmid
