#include <gmock/gmock.h>
#include <malloc.h>

#include <array>
#include <map>

#include "base/containers.h"
#include "base/dense_map.h"
#include "base/number_map.h"
#include "base/random.h"

namespace plasmid {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kRun = NumberMap<int>::kRunLength;

std::size_t heap_in_use() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

void compare_with_a_map(std::uint64_t spread, std::uint64_t steps_in_phase) {
  NumberMap<std::uint64_t> table;
  std::map<std::uint64_t, std::uint64_t> model;
  Random random(1);
  for (std::uint64_t step = 0; step < 10 * steps_in_phase; ++step) {
    const std::uint64_t number = (random.below(5) * kRun) - random.below(spread);
    const bool is_growing = step / steps_in_phase % 4 == 0;
    ASSERT_EQ(table.find(number) != nullptr, model.contains(number));
    if (is_growing && model.emplace(number, step).second) {
      table.insert(number, std::make_unique<std::uint64_t>(step));
    } else if (!is_growing && model.contains(number)) {
      ASSERT_EQ(*table.take(number), model.extract(number).mapped());
    }
    if ((step + 1) % steps_in_phase != 0) continue;
    std::map<std::uint64_t, std::uint64_t> seen;
    table.for_each([&](auto key, auto value) { EXPECT_TRUE(seen.emplace(key, value).second); });
    ASSERT_EQ(seen, model);
  }
}

TEST(NumberMap, AgreesWithAnOrdinaryMap) { compare_with_a_map(400, 10'000); }

TEST(NumberMap, RunsBecomeArraysAndShrinkAgain) { compare_with_a_map(kRun, 100'000); }

TEST(DenseMap, AgreesWithAnOrdinaryMapAndIsVisitedInSteps) {
  DenseMap<std::uint64_t> table;
  std::map<std::uint64_t, std::uint64_t> model;
  Random random(1);
  for (std::uint64_t step = 0; step < 41'000; ++step) {
    const std::uint64_t number = random.below(1000) - 300;
    ASSERT_EQ(table.find(number) != nullptr, model.contains(number));
    if (step / 5000 % 2 == 0) {
      table[number] = model[number] = step;
    } else if (model.contains(number)) {
      ASSERT_EQ(table.at(number), model.extract(number).mapped());
      table.erase(number);
    }
    ASSERT_EQ(table.size(), model.size());
  }
  std::map<std::uint64_t, std::uint64_t> seen;
  const auto see = [&](auto number, auto value) {
    EXPECT_TRUE(seen.emplace(number, value).second);
  };
  for (std::optional<std::uint64_t> from = 0; from;) from = table.for_some(*from, 100, see);
  EXPECT_EQ(seen, model);
}

TEST(DenseMap, AnErasedValueIsNewWhenItComesBackAndStepsCrossGroups) {
  DenseMap<std::uint64_t> table;
  std::vector<std::uint64_t> left;
  for (std::uint64_t number = 0; number < 20'000; number += 3) table[number] = number + 1;
  for (std::uint64_t number = 0; number < 20'000; number += 3)
    number % 5 == 0 || number / 4096 == 2 ? table.erase(number) : left.push_back(number);
  std::vector<std::uint64_t> seen;
  const auto see = [&](auto number, auto value) {
    EXPECT_EQ(value, number + 1);
    seen.push_back(number);
  };
  for (std::optional<std::uint64_t> from = 0; from;) from = table.for_some(*from, 100, see);
  EXPECT_EQ(seen, left);
  EXPECT_EQ(table[15], 0U);
  EXPECT_EQ(table.size(), left.size() + 1);
}

TEST(NumberMap, GivesItsLowestNumbersInOrder) {
  NumberMap<int> table;
  for (const std::uint64_t number : {3 * kRun, kRun + 9, kRun + 2, kRun + 5}) {
    table.insert(number, std::make_unique<int>());
  }
  EXPECT_THAT(table.lowest(2), ElementsAre(kRun + 2, kRun + 5));
}

TEST(NumberMap, AFewSurvivorsKeepLittleMemory) {
  const std::size_t before = heap_in_use();
  using Table = NumberMap<int, decltype([](int* /*value*/) {})>;
  int value = 0;
  Table table;
  for (std::uint64_t number = 0; number < 10 * kRun; ++number) {
    table.insert(number, Table::Pointer(&value));
  }
  for (std::uint64_t number = 0; number < 10 * kRun; ++number) {
    if (number % 100 != 0) table.take(number);
  }
  EXPECT_LT(heap_in_use(), before + (10 * kRun / 100 * 160));
}

TEST(Pool, KeepsObjectsApartAndGivesBackWhatHasEmptied) {
  using Block = std::array<std::size_t, 12>;
  std::vector<Pool<Block>::Pointer> made(20'000);
  const std::size_t before = heap_in_use();
  Pool<Block> pool;
  for (std::size_t stride = 1; stride <= 3; ++stride) {
    for (std::size_t i = 0; i < made.size(); i += stride) (made[i] = pool.make())->fill(i);
  }
  for (std::size_t i = 0; i < made.size(); ++i) EXPECT_THAT(*made[i], testing::Each(i));
  made.clear();
  EXPECT_LT(heap_in_use(), before + 65536);
}

}  // namespace
}  // namespace plasmid
