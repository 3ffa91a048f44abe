#include "base/fifo.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace plasmid {
namespace {

TEST(Fifos, OneKeepsItsOrderAndReleasesEachItemAsItLeaves) {
  Fifo<std::shared_ptr<int>, 4> fifo;
  std::deque<std::shared_ptr<int>> model;
  std::minstd_rand random(1);
  for (int step = 0; step < 20'000; ++step) {
    const unsigned pushes_in_ten = (step / 500) % 2 == 0 ? 6 : 3;
    if (model.empty() || random() % 10 < pushes_in_ten) {
      model.push_back(fifo.push_back(std::make_shared<int>(step)));
    } else {
      fifo.pop_front();
      ASSERT_EQ(model.front().use_count(), 1);
      model.pop_front();
    }
    ASSERT_TRUE(std::ranges::equal(fifo, model));
    ASSERT_EQ(fifo.empty(), model.empty());
  }
}

TEST(Fifos, OneThatHasEmptiedUsesItsOwnRoomAgain) {
  Fifo<int, 4> fifo;
  const int* inside = &fifo.push_back(0);
  for (int i = 0; i < 100; ++i) fifo.push_back(i);
  EXPECT_NE(&fifo.front(), inside);
  while (!fifo.empty()) fifo.pop_front();
  EXPECT_EQ(&fifo.push_back(0), inside);
}

}  // namespace
}  // namespace plasmid
