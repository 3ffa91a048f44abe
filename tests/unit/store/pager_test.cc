#include "store/pager.h"

#include "store/store.h"
#include "unit/support.h"

namespace plasmid {
namespace {

class Paging : public testing::Test, private AliasMapper {
 protected:
  static constexpr std::uint64_t kCapacity = 16 * kMiB;
  static constexpr std::uint64_t kSmall = 38'000;
  static constexpr std::uint64_t kCount = kCapacity / round_up(kSmall, kGranule);

  Paging() { store_.allow_paging({memory_, kCapacity, kPage, this}); }

  Pin add(std::uint64_t number, std::uint64_t size) {
    Pin copy = store_.pin_or_add(ref_of(number, size));
    copy->mark_visible();
    return copy;
  }

  // Fills the store with cache, and pins one copy in `period`.
  std::vector<Pin> fill_and_pin(std::uint64_t period) {
    std::vector<Pin> pins;
    for (std::uint64_t number = 0; number < kCount; ++number) {
      if (Pin copy = add(number, kSmall); number % period == 0) pins.push_back(copy);
    }
    return pins;
  }

  Extents extents_of(Extent room) { return store_.pager().table().in_file(room); }

  bool map(Extent alias, std::span<const Extent> /*extents*/) override {
    mapped_ += can_map_ ? round_up(alias.length, kPage) : 0;
    return can_map_;
  }
  void unmap(Extent alias) override { mapped_ -= alias.length; }

  bool can_map_ = true;
  std::uint64_t mapped_ = 0;
  Buffer memory_ = Buffer(3 * kCapacity);
  Store store_{MutableBytes(memory_).first(kCapacity)};
};

TEST_F(Paging, ALargeObjectTakesWholePagesBetweenPinsAndEvictsLittleMore) {
  const std::vector<Pin> pins = fill_and_pin(10);
  const Pin large = add(kCount, kCapacity / 2);
  std::uint64_t total = 0;
  for (const Extent extent : extents_of(large->own.extent)) {
    EXPECT_EQ((extent.offset | total) % kPage, 0);
    total += extent.length;
    for (const Pin& pin : pins)
      ASSERT_TRUE(pin->own.extent.end() <= extent.offset || pin->own.extent.offset >= extent.end());
  }
  EXPECT_EQ(total, large->layout().footprint());
  EXPECT_LT(kCapacity - store_.used(), total / 16);
}

TEST_F(Paging, AllComesBackWithTheRoom) {
  std::vector<Pin> pins = fill_and_pin(10);
  for (int round = 0; round < 10; ++round) ASSERT_TRUE(store_.reserve(kCapacity / 2));
  pins.clear();
  store_.drop_up_to(kCount, kOwner, ErrorCode::kObjectFreed);
  EXPECT_EQ(mapped_ + store_.pager().mappings(), 0);
  EXPECT_TRUE(store_.allocator().best_fit(kCapacity));
}

TEST_F(Paging, HugePagesComeFirstAndStayAligned) {
  const std::vector<Pin> pins = fill_and_pin(150);
  const Pin large = add(kCount, 14 * kMiB);
  const Extent huge = store_.pager().table().huge_pages_of(large->own.extent);
  EXPECT_EQ(huge.offset % kHugePage, 0);
  EXPECT_GE(huge.length, 4 * kHugePage);
  for (const Extent extent : extents_of(huge))
    EXPECT_EQ((extent.offset | extent.length) % kHugePage, 0);
}

TEST_F(Paging, NothingIsEvictedForWhatCannotFit) {
  const std::vector<Pin> pins = fill_and_pin(2);
  EXPECT_FALSE(store_.reserve(kCapacity * 2 / 3));
  EXPECT_EQ(store_.objects(), kCount);
}

TEST_F(Paging, ARefusedMappingTakesNothing) {
  const std::vector<Pin> pins = fill_and_pin(10);
  can_map_ = false;
  const std::uint64_t obtainable = store_.obtainable();
  EXPECT_FALSE(store_.reserve(kCapacity / 2));
  EXPECT_EQ(store_.obtainable(), obtainable);
  can_map_ = true;
  EXPECT_TRUE(store_.reserve(kCapacity / 2));
}

class PagingInSteps : public Paging {
 protected:
  PagingInSteps() {
    for (std::uint64_t number = 0; number < kCapacity / kPage; ++number) {
      if (Pin copy = add(number, kPage); number % 2 == 0) pins_.push_back(copy);
    }
  }

  std::vector<Pin> pins_;
};

TEST_F(PagingInSteps, ARoomOfManyExtentsIsGivenOnlyOnceAllAreMapped) {
  for (int steps = 0; steps < 10; ++steps, store_.pager().step()) {
    if (const auto room = store_.reserve(6 * kMiB)) {
      EXPECT_GT(steps, 2);
      EXPECT_EQ(mapped_, round_up(room->extent().length, kPage));
      return;
    }
    ASSERT_TRUE(store_.has_more_to_evict());
    ASSERT_EQ(store_.obtainable(), kCapacity / 2);
  }
  FAIL();
}

TEST_F(PagingInSteps, ACallForTwoSuchRoomsGetsBoth) {
  for (int steps = 0; steps < 10; ++steps, store_.pager().step()) {
    if (const auto first = store_.reserve(3 * kMiB); first && store_.reserve(3 * kMiB)) return;
  }
  FAIL();
}

TEST_F(PagingInSteps, ARoomThatNobodyClaimsKeepsNothingOutAndComesBack) {
  ASSERT_FALSE(store_.reserve(6 * kMiB));
  for (std::uint64_t number = 0; number < kCapacity / kPage; number += 2)
    pins_.push_back(add(kCapacity + number, kPage));
  pins_.resize(pins_.size() / 2);
  ASSERT_FALSE(store_.reserve(6 * kMiB));
  for (int steps = 0; steps < 1000; ++steps) store_.pager().step();
  EXPECT_FALSE(store_.pager().has_work());
  EXPECT_EQ(store_.pager().mappings(), 0);
}

}  // namespace
}  // namespace plasmid
