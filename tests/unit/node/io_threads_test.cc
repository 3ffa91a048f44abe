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

TEST(IoThreads, LinksStayWhereTheyAreIfThatIsEvenEnough) {
  EXPECT_THAT(dealt({{11, 1}, {9, 0}, {10, 0}, {12, 1}}, 2), ElementsAre(1, 0, 0, 1));
}

}  // namespace
}  // namespace plasmid
