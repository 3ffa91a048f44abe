#include "store/allocator.h"

#include "base/random.h"
#include "unit/support.h"

namespace plasmid {
namespace {

// A flag for each granule.
class Model {
 public:
  explicit Model(std::uint64_t capacity) : taken_(capacity / kGranule) {}

  // False if any of it was so already.
  bool mark(Extent extent, bool taken) {
    for (std::uint64_t at = extent.offset; at < extent.end(); at += kGranule) {
      if (std::exchange(taken_.at(at / kGranule), taken ? 1 : 0) == (taken ? 1 : 0)) return false;
    }
    return true;
  }

  std::uint64_t used() const { return std::ranges::count(taken_, 1) * kGranule; }

  bool has_hole(std::uint64_t length) const {
    return !std::ranges::search_n(taken_, static_cast<int>(length / kGranule), 0).empty();
  }

 private:
  std::vector<int> taken_;
};

TEST(Allocator, AgreesWithAModelThroughRandomUse) {
  Allocator allocator(64 * kKiB);
  Model model(64 * kKiB);
  Random random(1);
  std::vector<Extent> held;
  for (int step = 0; step < 20'000; ++step) {
    const std::uint64_t alignment = kGranule << (random.below(4) == 0 ? random.below(7) : 0);
    const std::uint64_t length = round_up(1 + random.below(4 * kKiB), alignment);
    if (!held.empty() && random.below(5) < 2) {
      std::swap(held[random.below(held.size())], held.back());
      allocator.release(held.back());
      model.mark(held.back(), false);
      held.pop_back();
    } else if (const auto extent = allocator.allocate(length, alignment)) {
      ASSERT_TRUE(extent->length == length && extent->offset % alignment == 0);
      ASSERT_TRUE(model.mark(held.emplace_back(*extent), true));
    } else {
      ASSERT_FALSE(model.has_hole(length + alignment - kGranule));
    }
    ASSERT_EQ(allocator.used(), model.used());
  }
  for (const Extent extent : held) allocator.release(extent);
  EXPECT_TRUE(allocator.allocate(allocator.capacity()));
}

TEST(Allocator, TakesTheSmallestHoleThatFits) {
  Allocator allocator(kMiB);
  const Extent wide = allocator.allocate(4 * kKiB).value();
  allocator.allocate(kKiB);
  const Extent narrow = allocator.allocate(2 * kKiB).value();
  allocator.allocate(kKiB);
  allocator.release(wide);
  allocator.release(narrow);
  EXPECT_EQ(allocator.allocate(kKiB)->offset, narrow.offset);
}

}  // namespace
}  // namespace plasmid
