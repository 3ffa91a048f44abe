// What other nodes can make a node keep, when it has little heap.
#include "jobs/permits.h"
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class HeapForPeers : public CoreFixture {
 protected:
  void leave(std::uint64_t spare, std::uint64_t used) {
    gauge_.reading = {used, spare};
    pass_time(std::chrono::seconds(1));
  }
};

TEST_F(HeapForPeers, ReadersShareALimitOnTheirGrantsThatFallsAsMoreCome) {
  constexpr int kReaders = 200;
  add_copy(ref_of(1, 8), true);
  leave(8 * kMiB, 24 * kMiB);
  for (int reader = 2; reader < 2 + kReaders; ++reader) {
    hear(reader, encoded(wire::Grant{ref_of(1, 8).id, 0, 8}));
  }
  std::uint64_t all = 0;
  for (int reader = 2; reader < 2 + kReaders; ++reader) {
    const auto limits = take<wire::GrantLimit>(sent_to(reader));
    all += limits.empty() ? wire::kMostGrants : limits.back().grants;
  }
  EXPECT_LE(all * sizeof(wire::Grant), kMiB / 2);
}

TEST_F(HeapForPeers, AReaderKeepsToItsHoldersLimit) {
  Items<wire::Get> refs;
  for (std::uint64_t number = 0; number < 5000; ++number) refs.push_back(ref_of(number, 8));
  hear_worker(encoded(wire::Get{1}, refs));
  const std::size_t open = take<wire::Grant>(sent_to(1)).size();
  ASSERT_GT(open, 16);
  hear(1, encoded(wire::GrantLimit{16}));
  for (std::size_t piece = 0; piece < open; ++piece) land(1, {.length = 8});
  EXPECT_THAT(take<wire::Grant>(sent_to(1)),
              SizeIs(testing::AllOf(testing::Gt(0), testing::Le(16))));
}

// The store has a spare entry, but the fetch needs heap too.
TEST_F(HeapForPeers, ARepairThatCouldGoElsewhereIsRefusedAtOnceByAFullHeap) {
  add_copy(ref_of(1, 8), true);
  leave(0, 100 * kMiB);
  for (const wire::Keep keep : {wire::Keep::kIfRoomy, wire::Keep::kIfItFits}) {
    hear(1, encoded(wire::Offer{.ref = ref_of(2, 8), .keep = keep, .queue = wire::QueueId{7}}));
    const auto refused = take<wire::Refused>(sent_to(1));
    ASSERT_THAT(refused, SizeIs(1));
    EXPECT_EQ(refused[0].failure.cause, Cause::kFull);
  }
  leave(100 * kMiB, kMiB);
  hear(1, encoded(wire::Offer{
              .ref = ref_of(2, 8), .keep = wire::Keep::kIfRoomy, .queue = wire::QueueId{7}}));
  EXPECT_THAT(take<wire::Grant>(sent_to(1)), SizeIs(1));
}

TEST_F(HeapForPeers, RepairsThatWaitDoNotHoldUpAllOthersInAFullHeap) {
  leave(0, 100 * kMiB);
  jobs::Permits permits(core_.context(), core_.tools().heap);
  std::deque<jobs::Permits::Permit> all;
  int granted = 0;
  for (std::size_t i = 0; i < 100; ++i) {
    all.emplace_back(permits, [&, i] {
      if (i > 1) all[i].give_back();
      ++granted;
    });
    granted += all.back().ask(100 * kKiB) ? 1 : 0;
  }
  permits.flush();
  EXPECT_EQ(granted, 2);
  pass(kAskAfter);
  permits.flush();
  EXPECT_EQ(granted, 100);
}

TEST_F(HeapForPeers, ReportsForAnOwnerThatIsBehindAreTurnedAwayAndAskedForAgain) {
  leave(0, 100 * kMiB);
  for (int holder = 1; holder <= 40; ++holder) {
    hear(holder, encoded(wire::Report{{worker_}, 1}, Items<wire::Report>(wire::kMostItems)));
  }
  EXPECT_LT(replies().size(), 256 * kKiB);
  hear_worker(encoded(wire::Pong{}));
  hear_worker(encoded(wire::Pong{}));
  EXPECT_THAT(take<wire::AskAgain>(sent_to(40)), SizeIs(1));
}

}  // namespace
}  // namespace plasmid
