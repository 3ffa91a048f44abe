// Datasets take no more heap than their node has.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

class DatasetHeap : public testing::Test, private HeapGauge {
 protected:
  static constexpr std::uint64_t kHeap = 400 * kKiB;
  static constexpr std::uint32_t kTooMany = 150;

  std::uint64_t used() { return has_started_ ? 4 * kKiB * cluster_[0].usage().count : 0; }

  bool has_started_ = false;
  Cluster cluster_{1, {.store_bytes = 4 * kMiB, .gauge = this}};

 private:
  void SetUp() override { has_started_ = true; }
  Reading read() override { return {used(), kHeap - std::min(kHeap, used())}; }
  void trim() override {}
};

TEST_F(DatasetHeap, CachedDatasetsGiveWayToNewOnes) {
  for (std::uint32_t number = 0; number < kTooMany; ++number) {
    ASSERT_EQ(cluster_.put(0, key_of(0, number)), kSuccess);
    ASSERT_LE(used(), kHeap);
  }
}

TEST_F(DatasetHeap, APutIsRefusedAndTheOthersCanStillBeOpened) {
  std::optional<ErrorCode> outcome = kSuccess;
  for (std::uint32_t number = 0; outcome == kSuccess; ++number) {
    ASSERT_LE(used(), kHeap);
    const wire::Tag put = cluster_[0].load(key_of(1, number), 8 * kKiB);
    outcome = cluster_.finish(0, put, 2 * Cluster::kFullTimeout);
  }
  EXPECT_EQ(outcome, ErrorCode::kStoreFull);
  EXPECT_EQ(cluster_.read(0, key_of(1, 0)), kSuccess);
}

}  // namespace
}  // namespace plasmid::datasets
