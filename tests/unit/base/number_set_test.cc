#include "base/number_set.h"

#include <bit>
#include <set>

#include "base/random.h"
#include "unit/support.h"

namespace plasmid {
namespace {

TEST(NumberSet, AgreesWithAPlainSetAndSaysWhatIsNew) {
  Random random(1);
  for (int trial = 0; trial < 200; ++trial) {
    NumberSet set;
    std::set<std::uint64_t> plain;
    for (int step = 0; step < 12; ++step) {
      const std::uint64_t first = random.below(20);
      const NumberSet::Run run{first, first + 1 + random.below(8), 1 + random.below(7)};
      std::size_t expected = plain.size();
      for (const auto& [from, end, bits] : set.add(run)) {
        expected += (end - from) * std::popcount(bits);
      }
      for (std::uint64_t number = run.first * 64; number < run.end * 64; ++number) {
        if (((run.bits >> (number % 64)) & 1) != 0) plain.insert(number);
      }
      ASSERT_EQ(plain.size(), expected);
    }
    for (std::uint64_t number = 0; number < 2000; ++number) {
      ASSERT_EQ(set.contains(number), plain.contains(number));
    }
  }
}

TEST(NumberSet, RangesComeAndGoAsInAPlainSet) {
  Random random(2);
  for (int trial = 0; trial < 300; ++trial) {
    NumberSet set;
    std::set<std::uint64_t> plain;
    for (int step = 0; step < 10; ++step) {
      const std::uint64_t first = random.below(600);
      const std::uint64_t end = first + random.below(300);
      const bool adds = random.below(3) != 0;
      adds ? set.add(NumberSet::between(first, end)) : set.remove(NumberSet::between(first, end));
      for (std::uint64_t n = first; n < end; ++n)
        adds ? void(plain.insert(n)) : void(plain.erase(n));
    }
    NumberSet rest;
    std::uint64_t count = 0;
    for (const NumberSet::Run& run : set.lacking({0, 16, UINT64_MAX})) rest.add(run);
    for (const NumberSet::Run& run : set.runs(SIZE_MAX, 3)) count += run.count();
    ASSERT_EQ(count, std::distance(plain.lower_bound(3 * 64), plain.end()));
    for (std::uint64_t number = 0; number < 1024; ++number) {
      const auto next = plain.lower_bound(number);
      ASSERT_EQ(set.next(number), next == plain.end() ? std::nullopt : std::optional(*next));
      ASSERT_NE(rest.contains(number), plain.contains(number));
    }
    set.remove(NumberSet::between(0, 1024));
    ASSERT_TRUE(set.empty());
  }
}

TEST(NumberSet, ARangeTakesThreeRunsAtMostInWhateverOrderItCame) {
  std::vector<std::uint64_t> numbers(100'003);
  for (std::size_t i = 0; i < numbers.size(); ++i) numbers[i] = 5 + (i * 7919 % numbers.size());
  NumberSet set = NumberSet::of(numbers);
  EXPECT_EQ(set.run_count(), 3);
  EXPECT_EQ(set.take_runs(2).size(), 2);
  EXPECT_FALSE(set.contains(5000));
  EXPECT_TRUE(set.contains(100'007));
}

}  // namespace
}  // namespace plasmid
