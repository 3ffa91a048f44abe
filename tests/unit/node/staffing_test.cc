#include "node/staffing.h"

#include <gmock/gmock.h>

#include <vector>

namespace plasmid {
namespace {

using testing::ElementsAre;

std::size_t after(const std::vector<double>& loads, std::size_t links = 8, std::size_t most = 4) {
  return threads_for(loads, links, most);
}

std::vector<std::size_t> dealt(std::vector<Share> links, std::size_t threads) {
  deal(links, threads);
  std::vector<std::size_t> result(links.size());
  std::ranges::transform(links, result.begin(), &Share::thread);
  return result;
}

TEST(Staffing, OnlyAThreadThatNeverSleepsGetsHelp) {
  EXPECT_EQ(after({0.85}), 1);
  EXPECT_EQ(after({1.0}), 2);
  EXPECT_EQ(after({1.0, 0.9}), 3);
}

TEST(Staffing, ThereAreNoMoreThreadsThanLinksOrCores) {
  EXPECT_EQ(after({1.0}, 1), 1);
  EXPECT_EQ(after({1.0, 1.0}, 8, 2), 2);
}

TEST(Staffing, NobodyIsHiredWhileAnotherHasTime) { EXPECT_EQ(after({1.0, 0.1}), 2); }

TEST(Staffing, AThreadLeavesWhenTheRestCanEasilyDoItsWork) {
  EXPECT_EQ(after({0.5, 0.4}), 2);
  EXPECT_EQ(after({0.3, 0.3}), 1);
  EXPECT_EQ(after({0.0}), 1);
}

TEST(Staffing, LinksAreDealtByTheirBytes) {
  EXPECT_THAT(dealt({{30, 0}, {10, 0}, {10, 0}, {10, 0}}, 2), ElementsAre(0, 1, 1, 1));
  EXPECT_THAT(dealt({{10, 0}, {12, 0}, {11, 0}}, 3), ElementsAre(0, 1, 2));
}

TEST(Staffing, LinksStayWhereTheyAreIfThatIsEvenEnough) {
  EXPECT_THAT(dealt({{11, 1}, {9, 0}, {10, 0}, {12, 1}}, 2), ElementsAre(1, 0, 0, 1));
}

}  // namespace
}  // namespace plasmid
