#include "unit/store/spilling_fixture.h"

namespace plasmid {
namespace {

class SpillFiles : public SpillingFixture {
 protected:
  // Fills the file with objects of one size, and releases all but each `kept`th.
  void fill_and_thin(std::uint64_t size, std::size_t kept) {
    std::vector<Extent> released;
    for (std::size_t i = 0; const auto offset = file_.allocate(size); ++i) {
      if (i % kept != 0) released.push_back({*offset, size});
    }
    file_.release(released);
  }
};

TEST_F(SpillFiles, AReadWaitsForOnlyAFewErasures) {
  fill_and_thin(4 * kKiB, 2);
  EXPECT_EQ(file_.used(), kMiB / 2);
  file_.read({}, [](bool /*succeeded*/) {});
  ASSERT_EQ(disk_.jobs.size(), 2);
  EXPECT_LE(disk_.jobs.front(), 32);
  std::size_t erased = 0;
  for (; !disk_.jobs.empty(); finish_job()) erased += disk_.jobs.front();
  EXPECT_EQ(erased, 128);
}

TEST_F(SpillFiles, ABlockCountsTowardTheLimitWhileAnyObjectKeepsIt) {
  fill_and_thin(kKiB, 4);
  pass(kTimeout);
  EXPECT_FALSE(file_.allocate(8 * kKiB));
  EXPECT_TRUE(file_.allocate(3 * kKiB));
}

TEST_F(SpillFiles, ANodeThatWasFrozenDoesNotBlameItsDisk) {
  file_.read({}, [](bool /*succeeded*/) {});
  now_ += 10 * kTimeout;
  for (int tick = 0; tick < 10; ++tick, now_ += kTimeout) {
    EXPECT_FALSE(file_.is_stuck());
    file_.tick(kTimeout / 10);
  }
  EXPECT_TRUE(file_.is_stuck());
}

// The file has room for small objects only.
class SmallSpillFile : public SpillingFixture {
 protected:
  SmallSpillFile() : SpillingFixture(4 * kKiB, (200 * 8 * kKiB) + (4 * kKiB)) {}
};

TEST_F(SmallSpillFile, ObjectsThatAreTooLargeForItDoNotHoldUpSmallerOnes) {
  for (int count = 0; count < 200; ++count) primary(8 * kKiB);
  primary(4 * kKiB);
  const Claim& claim = ask(4 * kKiB);
  pass(2 * kTimeout);
  EXPECT_TRUE(claim.space);
}

}  // namespace
}  // namespace plasmid
