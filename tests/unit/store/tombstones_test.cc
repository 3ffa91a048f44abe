#include "store/tombstones.h"

#include <gtest/gtest.h>

#include "wire/job_records.h"

namespace plasmid {
namespace {

ObjectId first_of_share(std::uint64_t share) { return {wire::share_of(share, 2), 1}; }

// The ids of shares differ only above their lowest byte.
TEST(Tombstones, OfHundredsOfSharesAreAllKept) {
  Tombstones tombstones;
  for (std::uint64_t share = 1; share <= 500; ++share) tombstones.add(first_of_share(share));
  for (std::uint64_t share = 1; share <= 500; ++share)
    EXPECT_TRUE(tombstones.contains(first_of_share(share))) << share;
  EXPECT_FALSE(tombstones.contains(first_of_share(501)));
  EXPECT_FALSE(tombstones.contains({wire::share_of(1, 2), 2}));
}

TEST(Tombstones, TheOldestMakeWay) {
  Tombstones tombstones;
  constexpr std::uint64_t kRecent = 200;
  for (std::uint64_t share = 1; share <= 100'000; ++share) {
    tombstones.add(first_of_share(share));
    if (share > kRecent) {
      ASSERT_TRUE(tombstones.contains(first_of_share(share - kRecent))) << share;
    }
  }
  EXPECT_FALSE(tombstones.contains(first_of_share(1)));
}

TEST(Tombstones, OfManyObjectsOfOneOwnerAreAllKept) {
  Tombstones tombstones;
  for (std::uint64_t number = 1; number <= 100'000; ++number) tombstones.add({OwnerId{7}, number});
  for (std::uint64_t number = 1; number <= 100'000; ++number)
    ASSERT_TRUE(tombstones.contains({OwnerId{7}, number})) << number;
}

}  // namespace
}  // namespace plasmid
