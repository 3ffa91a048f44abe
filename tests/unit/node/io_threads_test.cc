#include "node/threads/io_threads.h"

#include <gmock/gmock.h>

#include <vector>

namespace plasmid {
namespace {

using testing::ElementsAre;

std::vector<std::size_t> dealt(std::vector<LinkLoad> links, std::size_t threads) {
  deal(links, threads);
  std::vector<std::size_t> result(links.size());
  std::ranges::transform(links, result.begin(), &LinkLoad::thread);
  return result;
}

TEST(IoThreads, LinksAreDealtByTheirBytes) {
  EXPECT_THAT(dealt({{30, 0}, {10, 0}, {10, 0}, {10, 0}}, 2), ElementsAre(0, 1, 1, 1));
  EXPECT_THAT(dealt({{10, 0}, {12, 0}, {11, 0}}, 3), ElementsAre(0, 1, 2));
}

std::size_t threads_for(const ThreadTimes& times) { return threads_to_fill(times, times); }

TEST(IoThreads, BusyThreadsGetAFurtherOne) {
  EXPECT_EQ(threads_for({.moving = 0.6, .holding = 0.2, .waiting = 0, .running = 0.8}), 2);
  EXPECT_EQ(threads_for({.moving = 2.2, .holding = 0.35, .waiting = 0.3, .running = 2.9}), 4);
}

TEST(IoThreads, ThreadsThatWaitForTheLockOrForCoresGetNone) {
  EXPECT_EQ(threads_for({.moving = 3, .holding = 0.45, .waiting = 0, .running = 3.5}), 5);
  EXPECT_EQ(threads_for({.moving = 3, .holding = 0.45, .waiting = 1.15, .running = 4.5}), 4);
  EXPECT_EQ(threads_for({.moving = 3, .holding = 0.45, .waiting = 0, .running = 1}), 2);
}

TEST(IoThreads, LinksStayWhereTheyAreIfThatIsEvenEnough) {
  EXPECT_THAT(dealt({{11, 1}, {9, 0}, {10, 0}, {12, 1}}, 2), ElementsAre(1, 0, 0, 1));
}

}  // namespace
}  // namespace plasmid
