#include "node/thread_scaler.h"

#include <gmock/gmock.h>

#include <vector>

namespace plasmid {
namespace {

using testing::ElementsAre;

// How many threads a node has at each review of three seconds. Each can move one unit.
std::vector<std::size_t> staff(double offered, std::size_t links = 8, std::size_t most = 4) {
  ThreadScaler scaler(most);
  std::vector<std::size_t> history{1};
  for (int review = 0; review < 300; ++review) {
    const auto threads = static_cast<double>(history.back());
    const std::vector<double> loads(history.back(), std::min(offered / threads, 1.0));
    const Time now = Time() + std::chrono::milliseconds(10 * review);
    history.push_back(scaler.review({loads, links, std::min(offered, threads)}, now));
  }
  return history;
}

double share_with(std::size_t threads, const std::vector<std::size_t>& history) {
  return static_cast<double>(std::ranges::count(history, threads)) /
         static_cast<double>(history.size());
}

std::vector<std::size_t> dealt(std::vector<Share> links, std::size_t threads) {
  deal(links, threads);
  std::vector<std::size_t> result(links.size());
  std::ranges::transform(links, result.begin(), &Share::thread);
  return result;
}

TEST(ThreadScaler, AThreadThatStillSleepsGetsNoHelp) { EXPECT_EQ(share_with(1, staff(0.9)), 1); }

TEST(ThreadScaler, AsManyThreadsWorkAsTheLoadNeeds) {
  EXPECT_GT(share_with(2, staff(1.6)), 0.9);
  EXPECT_GT(share_with(3, staff(2.7)), 0.85);
}

TEST(ThreadScaler, AThreadThatGainsLittleDoesNotStay) { EXPECT_GT(share_with(1, staff(1.1)), 0.9); }

TEST(ThreadScaler, ThereAreNoMoreThreadsThanLinksOrCores) {
  EXPECT_EQ(std::ranges::max(staff(9, 1)), 1);
  EXPECT_EQ(std::ranges::max(staff(9, 8, 2)), 2);
}

TEST(ThreadScaler, NoThreadIsAddedWhileAnotherHasTime) {
  ThreadScaler scaler(4);
  for (int review = 0; review < 20; ++review) {
    EXPECT_EQ(scaler.review({std::vector{1.0, 0.1}, 8, 1}, {}), 2);
  }
}

TEST(ThreadScaler, AThreadLeavesWhenTheRestCanEasilyDoItsWork) {
  EXPECT_EQ(ThreadScaler(4).review({std::vector{0.5, 0.4}, 8, 1}, {}), 2);
  EXPECT_EQ(ThreadScaler(4).review({std::vector{0.3, 0.3}, 8, 1}, {}), 1);
}

TEST(ThreadScaler, LinksAreDealtByTheirBytes) {
  EXPECT_THAT(dealt({{30, 0}, {10, 0}, {10, 0}, {10, 0}}, 2), ElementsAre(0, 1, 1, 1));
  EXPECT_THAT(dealt({{10, 0}, {12, 0}, {11, 0}}, 3), ElementsAre(0, 1, 2));
}

TEST(ThreadScaler, LinksStayWhereTheyAreIfThatIsEvenEnough) {
  EXPECT_THAT(dealt({{11, 1}, {9, 0}, {10, 0}, {12, 1}}, 2), ElementsAre(1, 0, 0, 1));
}

}  // namespace
}  // namespace plasmid
