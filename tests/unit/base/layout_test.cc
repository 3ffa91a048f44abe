#include "base/layout.h"

#include "base/bytes.h"
#include "unit/support.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kJustLarge = Layout::kLargestSmallObject + 1;

TEST(Layout, ASmallObjectIsOneBlockAndItsOwnRoot) {
  for (const std::uint64_t size : {std::uint64_t{0}, kKiB, Layout::kLargestSmallObject}) {
    const Layout layout(size);
    EXPECT_EQ(layout.all_blocks(), 1);
    EXPECT_EQ(layout.extent(layout.root()).length, size);
    EXPECT_EQ(layout.stored_size(), size);
  }
}

TEST(Layout, BlocksCoverALargeObjectExactlyAndTheListFollowsThem) {
  for (const std::uint64_t size : {kJustLarge, kMiB, (3 * kGiB) + 5, 100 * kGiB}) {
    const Layout layout(size);
    std::uint64_t covered = 0;
    for (std::uint32_t block = 0; block < layout.data_blocks(); ++block) {
      ASSERT_EQ(layout.extent(block).offset, covered);
      ASSERT_GT(layout.extent(block).length, 0);
      covered = layout.extent(block).end();
    }
    EXPECT_EQ(covered, size);
    EXPECT_EQ(layout.extent(layout.root()).offset, round_up(size, kPage));
    EXPECT_EQ(layout.extent(layout.root()).length, layout.data_blocks() * 8);
  }
}

TEST(Layout, NoBlockOfUpTo28GiBIsOver480KiB) {
  const Layout layout(28 * kGiB);
  EXPECT_LE(layout.block_size(), 480 * kKiB);
  EXPECT_LE(layout.extent(layout.root()).length, 480 * kKiB);
}

TEST(Layout, AnEmptyObjectStillTakesRoom) { EXPECT_EQ(Layout(0).footprint(), kGranule); }

TEST(Layout, AnAbsurdSizeDoesNotWrapAroundToFit) {
  EXPECT_GE(Layout(UINT64_MAX).footprint(), Layout::kLargestObject);
}

TEST(Layout, DamageIsFoundInTheBlockThatHasIt) {
  const Layout layout(kJustLarge);
  Buffer stored(layout.stored_size());
  std::vector<std::uint64_t> sums;
  for (std::uint32_t block = 0; block < layout.data_blocks(); ++block) {
    sums.push_back(checksum_of(layout.extent(block).of(Bytes(stored))));
  }
  const Bytes list = std::as_bytes(std::span(sums));
  std::ranges::copy(list, &stored[layout.extent(layout.root()).offset]);
  stored[layout.extent(1).offset] ^= std::byte{1};
  for (std::uint32_t block = 0; block < layout.all_blocks(); ++block) {
    EXPECT_EQ(layout.is_intact(stored, checksum_of(list), block), block != 1);
  }
  EXPECT_FALSE(layout.is_intact(stored, checksum_of(list) + 1, layout.root()));

  const std::uint32_t end = layout.data_blocks();
  EXPECT_EQ(layout.find_damage(stored, checksum_of(list), 0, end), 1);
  EXPECT_EQ(layout.find_damage(stored, checksum_of(list), 2, end), std::nullopt);
  EXPECT_EQ(layout.find_damage(stored, checksum_of(list) + 1, 0, end), layout.root());
  EXPECT_EQ(layout.audit(stored, checksum_of(list), 1), 1);
  EXPECT_EQ(layout.audit(stored, checksum_of(list), 2), std::nullopt);
  EXPECT_EQ(layout.audit(stored, checksum_of(list) + 1, 2), layout.root());
}

}  // namespace
}  // namespace plasmid
