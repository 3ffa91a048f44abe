#include "transfer/broadcast/picker.h"

#include <set>

#include "unit/support.h"

namespace plasmid {
namespace {

constexpr std::uint32_t kBlocks = 200;  // Its last word is not full.

Bitmap bitmap_of(std::initializer_list<std::uint32_t> blocks) {
  Bitmap bitmap(kBlocks);
  for (const std::uint32_t block : blocks) bitmap.set(block);
  return bitmap;
}

class Picking : public testing::Test {
 protected:
  Picker picker_{kBlocks};
  Random random_{1};
};

TEST_F(Picking, EveryBlockIsPickedExactlyOnce) {
  std::set<std::uint32_t> picked;
  while (const auto block = picker_.pick(Bitmap::full(kBlocks), random_)) {
    ASSERT_TRUE(*block < kBlocks && picked.insert(*block).second);
    picker_.claim(*block);
  }
  EXPECT_THAT(picked, SizeIs(kBlocks));
}

TEST_F(Picking, OnlyWhatIsOfferedAndWantedIsPicked) {
  const Bitmap offered = bitmap_of({70});
  picker_.claim(70);
  EXPECT_FALSE(picker_.wants_any(offered, 0));
  EXPECT_FALSE(picker_.pick(offered, random_));
  picker_.release(70);
  EXPECT_EQ(picker_.pick(offered, random_), 70);
}

TEST_F(Picking, TheRarestComesFirstAsNeighboursComeAndGo) {
  for (const std::uint32_t block : {3, 3, 3, 199, 199}) picker_.count_copy(block);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(picker_.pick(bitmap_of({3, 199}), random_), 199);
  for (int i = 0; i < 2; ++i) picker_.forget_copies(bitmap_of({3}));
  for (int i = 0; i < 20; ++i) EXPECT_EQ(picker_.pick(bitmap_of({3, 199}), random_), 3);
}

TEST_F(Picking, NodesWithTheSameChoiceMakeDifferentOnes) {
  std::set<std::uint32_t> picked;
  for (int i = 0; i < 50; ++i) picked.insert(picker_.pick(Bitmap::full(kBlocks), random_).value());
  EXPECT_GT(picked.size(), 20);
}

TEST(Picker, FindsTheOneRareBlockAmongThousands) {
  constexpr std::uint32_t kMany = 5000;
  Picker picker(kMany);
  const Bitmap all = Bitmap::full(kMany);
  for (std::uint32_t block = 0; block < kMany; ++block) {
    picker.count_copy(block);
    if (block != 4321) picker.count_copy(block);
  }
  Random random(1);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(picker.pick(all, random), 4321U);
}

}  // namespace
}  // namespace plasmid
