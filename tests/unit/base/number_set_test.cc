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
