// Primaries that had to share a rack move apart once another rack can take one.
#include <set>

#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// The even nodes are one rack, and the odd ones another.
class SharedRack : public testing::Test {
 protected:
  static constexpr std::uint32_t kCount = 8;  // So that most nodes are the keeper of one.

  void pause_the_odd_rack(bool is_paused) {
    for (const int number : {1, 3, 5}) cluster_[number].is_paused = is_paused;
  }

  void put_all(std::uint8_t copies) {
    for (std::uint32_t number = 0; number < kCount; ++number) {
      ASSERT_EQ(cluster_.put(0, key_of(copies, number)), kSuccess);
    }
  }

  bool has_two_primaries_in_two_racks(const Key& key) {
    std::multiset<int> racks;
    for (int number = 0; number < cluster_.size(); ++number) {
      if (cluster_[number].has_primary(key)) racks.insert(number % 2);
    }
    return racks == std::multiset{0, 1};
  }

  void expect_all_spread() {
    cluster_.pass(3 * kTimeout);
    for (std::uint32_t number = 0; number < kCount; ++number) {
      EXPECT_TRUE(has_two_primaries_in_two_racks(key_of(2, number))) << number;
    }
  }

  Cluster cluster_{6, {.racks = 2}};
};

TEST_F(SharedRack, OneThatWasSilentDuringAPutGetsItsPrimaries) {
  pause_the_odd_rack(true);
  put_all(2);
  cluster_.pass(2 * kTimeout);
  pause_the_odd_rack(false);
  expect_all_spread();
}

TEST_F(SharedRack, OneThatWasDrainedGetsItsPrimariesThoughMostOfItIsDead) {
  for (const int number : {1, 3, 5}) cluster_[number].set_draining(true);
  put_all(2);
  cluster_.pass(2 * kTimeout);
  cluster_[5].set_draining(false);
  for (const int number : {1, 3}) cluster_[number].is_paused = true;
  expect_all_spread();
}

TEST_F(SharedRack, OneThatIsFullIsAskedOnlyNowAndThen) {
  for (const int number : {1, 3, 5}) cluster_[number].fill();
  ASSERT_EQ(cluster_.put(0, key_of(2), 200 * kKiB), kSuccess);
  cluster_.pass(3 * kTimeout);
  const std::size_t before = cluster_.offers;
  cluster_.pass(3 * kTimeout);
  EXPECT_LE(cluster_.offers - before, 4 * 3);
}

TEST_F(SharedRack, WithMoreCopiesThanRacksNothingIsMovedOrSought) {
  put_all(3);
  cluster_.pass(3 * kTimeout);
  const std::size_t before = cluster_.offers;
  cluster_.pass(3 * kTimeout);
  EXPECT_EQ(cluster_.offers, before);
}

}  // namespace
}  // namespace plasmid::datasets
