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
    return compactor_.step(wanted, std::max(Time(), compactor_.next_step_at()));
  }

  Buffer memory_ = Buffer(kCapacity);
  Store store_{memory_};
  Compactor compactor_{store_};
};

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

TEST_F(Compaction, CopiesGoToSmallerHolesSoLittleMoreThanTheHoleIsMoved) {
  constexpr std::uint64_t kCount = kCapacity / kKiB;
  for (std::uint64_t number = 0; number < kCount; ++number) add(number, kKiB);
  for (std::uint64_t number = 0; number < kCount; number += 16) free(number);
  while (!store_.reserve(kCapacity / 20)) ASSERT_NE(step(kCapacity / 19), Progress::kStuck);
  EXPECT_LE(compactor_.moved_bytes(), kCapacity / 16);
  for (std::uint64_t number = 0; number < kCount; ++number)
    ASSERT_TRUE(number % 16 == 0 || is_intact(number));
}

TEST_F(Compaction, APinnedCopyStaysWhereItIs) {
  for (std::uint64_t number = 0; number < 32; ++number) add(number, kCapacity / 32);
  std::vector<std::pair<Pin, std::uint64_t>> pinned;
  for (std::uint64_t number = 0; number < 32; number += 2) {
    free(number);
    pinned.emplace_back(pin(number + 1), pin(number + 1)->own.extent.offset);
  }
  while (step(kCapacity / 16) != Progress::kStuck) ASSERT_EQ(compactor_.moved_bytes(), 0);
  for (const auto& [copy, offset] : pinned) EXPECT_EQ(copy->own.extent.offset, offset);
}

TEST_F(Compaction, CopiesMayGoAndComeDuringAPass) {
  constexpr std::uint64_t kCount = kCapacity / 256;
  for (std::uint64_t number = 0; number < kCount; ++number) add(number, 256);
  for (std::uint64_t number = 0; number < kCount; number += 2) free(number);
  std::uint64_t first = 1;
  for (; step(kCapacity) != Progress::kStuck; first += 2) {
    free(first);
    add(kCount + first, 100);
  }
  for (std::uint64_t number = first; number < kCount + first; number += 2)
    ASSERT_TRUE(is_intact(number));
}

}  // namespace
}  // namespace plasmid
