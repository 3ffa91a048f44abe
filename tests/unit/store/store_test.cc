#include "store/store.h"

#include "unit/support.h"

namespace plasmid {
namespace {

// It has room for three objects.
class StoreOfThree : public testing::Test {
 protected:
  Pin add(std::uint64_t number, OwnerId owner = kOwner) {
    Pin copy = store_.pin_or_add({.id = {owner, number}, .size = kKiB});
    if (copy) copy->mark_visible();
    return copy;
  }

  bool has(std::uint64_t number) const { return store_.find({kOwner, number}) != nullptr; }

  Buffer memory_ = Buffer(3 * kKiB);
  Store store_{memory_};
};

TEST_F(StoreOfThree, EvictsWhatWasUsedLeastRecentlyAndSaysSo) {
  for (const int number : {1, 2, 3, 1, 4}) add(number);
  EXPECT_TRUE(has(1) && !has(2) && has(3) && has(4));
  EXPECT_THAT(store_.take_evicted(), ElementsAre(ObjectId{kOwner, 2}));
  EXPECT_THAT(store_.take_evicted(), IsEmpty());
}

TEST_F(StoreOfThree, EvictsNeitherAPrimaryNorWhatIsPinned) {
  store_.make_primary(add(1));
  const Pin second = add(2);
  const Pin third = add(3);
  EXPECT_FALSE(add(4));
  EXPECT_TRUE(has(1) && has(2) && has(3));
}

TEST_F(StoreOfThree, KeepsCacheThatIsOnlyOnDiskWhileItMayBeTheLastCopy) {
  const Ref twin{.id = {kOwner, 2}, .size = kKiB};
  {
    const Pin original = add(1);
    const Pin adopted = store_.adopt(twin, original);
    adopted->mark_visible();
    store_.make_primary(adopted);
    original->own.spilled_at = 0;
  }
  EXPECT_TRUE(store_.reserve(3 * kKiB));
  store_.note_loss();
  store_.drop(*store_.find(twin.id), ErrorCode::kObjectFreed, Proof::kFreed);
  EXPECT_TRUE(has(1));
  store_.end_doubt(kOwner, std::array<std::uint64_t, 1>{1});
  EXPECT_FALSE(has(1));
}

TEST_F(StoreOfThree, EvictsNothingForWhatCouldNotFitAnyway) {
  add(1);
  const Pin second = add(2);
  EXPECT_FALSE(store_.reserve(3 * kKiB));
  EXPECT_TRUE(has(1));
}

TEST_F(StoreOfThree, ADroppedCopyKeepsItsMemoryUntilItsLastPinGoes) {
  Pin first = add(1);
  Pin second = first;
  store_.drop(*first, ErrorCode::kObjectFreed);
  EXPECT_FALSE(has(1));
  EXPECT_EQ(second->dropped, ErrorCode::kObjectFreed);
  first = {};
  EXPECT_EQ(store_.used(), kKiB);
  second = {};
  EXPECT_EQ(store_.used(), 0);
}

TEST_F(StoreOfThree, ANewCopyOfADroppedObjectIsApartFromTheOld) {
  Pin old = add(1);
  store_.drop(*old, ErrorCode::kObjectCorrupt);
  EXPECT_NE(add(1)->storage().extent.offset, old->storage().extent.offset);
  store_.drop(*old, ErrorCode::kObjectCorrupt);
  old = {};
  EXPECT_TRUE(has(1));
}

TEST_F(StoreOfThree, WhatNeverBecameVisibleGoesWithItsHolder) {
  store_.pin_or_add(ref_of(1, kKiB));
  store_.reserve(kKiB);
  EXPECT_FALSE(has(1));
  EXPECT_EQ(store_.used(), 0);
}

TEST_F(StoreOfThree, AnOwnersEndTakesItsObjectsAndNoOthers) {
  store_.make_primary(add(1));
  add(2);
  add(1, OwnerId{8});
  EXPECT_TRUE(store_.drop_up_to(1, kOwner, ErrorCode::kOwnerDied));
  EXPECT_FALSE(has(1));
  EXPECT_FALSE(store_.drop_up_to(5, kOwner, ErrorCode::kOwnerDied));
  EXPECT_FALSE(store_.holds_any_of(kOwner));
  EXPECT_EQ(store_.objects(), 1);
  EXPECT_EQ(store_.primary_bytes(), 0);
  EXPECT_EQ(store_.cache_bytes(), kKiB);
}

TEST(Store, MuchCacheIsEvictedInSeveralGoes) {
  Buffer memory(4 * kMiB);
  Store store(memory);
  for (std::uint64_t number = 0; store.used() < store.capacity(); ++number) {
    store.pin_or_add(ref_of(number, kGranule))->mark_visible();
  }
  int goes = 1;
  for (; !store.reserve(3 * kMiB); ++goes) ASSERT_TRUE(store.has_more_to_evict());
  EXPECT_GT(goes, 1);
}

TEST(Store, ASumOfAbsurdSizesDoesNotWrapAround) {
  std::uint64_t bytes = 0;
  for (int i = 0; i < 1 << 21; ++i) {
    ASSERT_GE(bytes = Store::add_footprint(bytes, UINT64_MAX), Layout::kLargestObject);
  }
}

}  // namespace
}  // namespace plasmid
