#include "store/sorted_pairs.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace plasmid {
namespace {

TEST(SortedPairs, AnswersAsASetDoesWhileItGrowsAndEmpties) {
  using Pair = SortedPairs::Pair;
  std::mt19937_64 random(1);
  SortedPairs pairs;
  std::set<Pair> model;
  for (int step = 0; step < 60'000; ++step) {
    const Pair pair{(random() % 100) << 26, (random() % 50) << 27};  // Some need over 32 bits.
    const auto next = model.lower_bound(pair);
    ASSERT_EQ(pairs.at_least(pair), next == model.end() ? std::nullopt : std::optional(*next));
    ASSERT_EQ(pairs.below(pair),
              next == model.begin() ? std::nullopt : std::optional(*std::prev(next)));
    if (step / 10'000 % 2 == 0) {
      if (model.insert(pair).second) pairs.insert(pair);
    } else if (next != model.end()) {
      pairs.erase(*next);
      model.erase(next);
    }
  }
}

}  // namespace
}  // namespace plasmid
