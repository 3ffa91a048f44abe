// New primaries leave the room to read a spilled object back.
#include "unit/core_fixture.h"
#include "unit/store/spilling_fixture.h"

namespace plasmid {
namespace {

struct WithDisk {
  IdleDisk disk;
};

// The spill file is full with one object, and the store has just the room to read it.
class FullDisk : private WithDisk, public CoreFixture {
 protected:
  static constexpr std::uint64_t kSpilled = 4 * kKiB;

  FullDisk() : CoreFixture(4 * kSpilled, kMiB, &disk, kSpilled) {
    add_copy(ref_of(9, kSpilled), true);
    hear_worker(encoded(wire::Allocate{1}, {4 * kSpilled}));
    hear_worker(encoded(wire::Cancel{1}));
    core_.on_disk_done(true);
    add_copy(ref_of(8, 3 * kSpilled), true);
  }
};

TEST_F(FullDisk, APlacementThatJoinsTheFetchOfCacheLeavesTheRoomToRead) {
  const Ref ref = ref_of(1, kKiB);
  ASSERT_TRUE(hear(2, encoded(wire::Offer{ref, 1, wire::Keep::kCache})));
  ASSERT_TRUE(hear(2, encoded(wire::Offer{ref, 1, wire::Keep::kReplica, wire::QueueId{1}})));
  ASSERT_TRUE(hear(2, encoded(wire::Withdraw{0})));
  ASSERT_THAT(take<wire::Grant>(sent_to(2)), SizeIs(1));
  land(2, {kKiB, 0});
  EXPECT_EQ(take<wire::Refused>(sent_to(2)).back().failure.cause, Cause::kCrowded);
  EXPECT_GE(store_.obtainable(), kSpilled);
}

}  // namespace
}  // namespace plasmid
