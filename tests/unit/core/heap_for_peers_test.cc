// What other nodes can make a node keep, when it has little heap.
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
