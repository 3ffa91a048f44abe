#include "store/compactor.h"

#include "store/store.h"
#include "unit/support.h"

namespace plasmid {
namespace {

using Progress = Compactor::Progress;

class Compaction : public testing::Test {
 protected:
  static constexpr std::uint64_t kCapacity = 8 * kMiB;

  // A primary whose bytes depend on its number and their place.
  void add(std::uint64_t number, std::uint64_t size) {
    const Pin copy = store_.pin_or_add(ref_of(number, size));
    copy->mark_visible();
    store_.make_primary(copy);
    std::ranges::copy(contents(number, size), copy->own.extent.of(MutableBytes(memory_)).begin());
  }

  static Buffer contents(std::uint64_t number, std::uint64_t size) {
    Buffer bytes(size);
    for (std::uint64_t i = 0; i < size; ++i) bytes[i] = static_cast<std::byte>((number + i) % 251);
    return bytes;
  }

  Pin pin(std::uint64_t number) { return store_.pin({kOwner, number}); }
  void free(std::uint64_t number) { store_.drop(*pin(number), ErrorCode::kObjectFreed); }

  bool is_intact(std::uint64_t number) {
    const Pin copy = pin(number);
    return std::ranges::equal(store_.bytes(*copy).first(copy->size), contents(number, copy->size));
  }

  Progress step(std::uint64_t wanted) {
    return compactor_.step(wanted, wanted, std::max(Time(), compactor_.next_step_at()));
  }

  Buffer memory_ = Buffer(kCapacity);
  Store store_{memory_};
  Compactor compactor_{store_};
};

TEST_F(Compaction, AHoleThatIsSurveyedTwiceLeadsNoSlidePastTheEnd) {
  constexpr std::uint64_t kCount = 3000;  // So many use up the effort of a step.
  for (std::uint64_t number = 0; number < kCount; ++number) add(number, 64);
  for (int steps = 0; steps < 2; ++steps) ASSERT_EQ(step(kCapacity), Progress::kNotYet);
  add(kCount, kMiB);
  for (int steps = 0; steps < 5; ++steps) step(kCapacity);
  EXPECT_TRUE(is_intact(kCount));
}

TEST_F(Compaction, ManySmallCopiesTakeManySteps) {
  constexpr std::uint64_t kCount = kCapacity / 256;
  for (std::uint64_t number = 0; number < kCount; ++number) add(number, 256);
  for (std::uint64_t number = 0; number < kCount; number += 2) free(number);
  while (!store_.reserve(kCapacity / 2 - 64 * kKiB)) {
    const std::uint64_t before = compactor_.moved_bytes();
    ASSERT_NE(step(kCapacity / 2), Progress::kStuck);
    ASSERT_LE(compactor_.moved_bytes() - before, kCapacity / 16);
  }
  for (std::uint64_t number = 1; number < kCount; number += 2) ASSERT_TRUE(is_intact(number));
}

TEST_F(Compaction, ALargeCopyMovesInStepsAndIsWholeWhenPinnedMidway) {
  add(1, kMiB);
  add(2, 6 * kMiB);
  free(1);
  const std::uint64_t used = store_.used();
  EXPECT_EQ(step(kCapacity - used), Progress::kMoved);
  EXPECT_TRUE(store_.is_moving(*store_.find({kOwner, 2})));
  EXPECT_EQ(store_.used(), used);
  EXPECT_FALSE(store_.reserve(kMiB));
  EXPECT_TRUE(is_intact(2));
  EXPECT_TRUE(store_.reserve(kCapacity - used - 16 * kKiB));
}

TEST_F(Compaction, FreeingAMovingCopyEndsItsMoveWithoutCopyingTheRest) {
  add(1, kMiB);
  add(2, 6 * kMiB);
  free(1);
  ASSERT_EQ(step(kCapacity - store_.used()), Progress::kMoved);
  const Buffer before = memory_;
  store_.drop(*store_.find({kOwner, 2}), ErrorCode::kObjectFreed);
  EXPECT_TRUE(memory_ == before);
  EXPECT_TRUE(store_.reserve(kCapacity - 16 * kKiB));
}

TEST_F(Compaction, NothingMovesInVainAroundAPin) {
  for (std::uint64_t number = 0; number < 32; ++number) add(number, kCapacity / 32);
  for (const std::uint64_t number : {3, 20}) free(number);
  const Pin between = pin(10);
  EXPECT_EQ(step(kCapacity / 16), Progress::kStuck);
  EXPECT_EQ(compactor_.moved_bytes(), 0);
}

TEST_F(Compaction, TheCheapestHolesAreJoined) {
  for (std::uint64_t number = 0; number < 32; ++number) add(number, kCapacity / 32);
  for (const std::uint64_t number : {3, 20, 22}) free(number);
  EXPECT_EQ(step(kCapacity / 16), Progress::kMoved);
  EXPECT_EQ(compactor_.moved_bytes(), kCapacity / 32);
}

}  // namespace
}  // namespace plasmid
