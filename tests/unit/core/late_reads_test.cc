// A read of a gather's later slice, whose copy has been dropped since the gather had its room.
#include "requests/get/read.h"
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class LateReads : public CoreFixture, protected Reader {
 protected:
  WorkerTools& tools() override { return core_.workers().at(worker_)->tools(); }
  void on_settled(Read& read) override { outcomes_.push_back(read.failure.code); }

  std::vector<ErrorCode> outcomes_;
};

TEST_F(LateReads, ThatFindNoRoomAndAFailedOwnerSettleOnce) {
  Read read;
  read.ref = ref_of(2, kMiB);
  read.since = now_;
  const Detector::Watch owner(transfer_.detector(), {peer(1), kOwner});
  hear_worker(encoded(wire::Get{1}, {ref_of(1, 8)}));
  pass(kTicksPerTimeout);
  ASSERT_EQ(take_error(), ErrorCode::kOwnerDied);
  auto in_the_way = store_.reserve(store_.capacity() - (64 * kKiB));
  ASSERT_TRUE(in_the_way);
  read.begin(*this);
  EXPECT_TRUE(core_.admission().idle());
  in_the_way.reset();
  pass(kTicksPerTimeout);
  EXPECT_THAT(outcomes_, ElementsAre(ErrorCode::kOwnerDied));
}

}  // namespace
}  // namespace plasmid
