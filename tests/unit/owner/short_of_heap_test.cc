#include "ownership/directory/directory.h"
#include "unit/owner/rosters.h"
#include "unit/support.h"
#include "wire/job_messages.h"

namespace plasmid {
namespace {

TEST(OwnerShortOfHeap, PutsOffARepairThatWouldMakeARecordGrow) {
  bool has_heap = false;
  Time now;
  Buffer outbox;
  Directory directory({kOwner, node(0)}, kTimeout, outbox,
                      [&](std::uint64_t /*bytes*/, bool /*is_optional*/) { return has_heap; });
  const auto hear = [&](const Buffer& message) {
    EXPECT_TRUE(directory.on_message(first_in(message), now));
    directory.on_time(now);
  };
  Ref ref{.size = 8, .home = node(0)};
  directory.issue(ref);
  hear(encoded(wire::Roster{}, lined_up({node(0), node(1), node(2)})));
  for (const int dead : {1, 3, 4}) {
    hear(encoded(wire::Report{{kOwner, node(dead)}, 1}, {{ref.id.number, wire::Change::kHeld}}));
    hear(encoded(wire::Probed{.route = {kOwner, node(dead)}, .is_alive = 0, .has_timed_out = 1}));
  }
  hear(encoded(wire::Replicate{{kOwner, node(0)}, 1, 2}, {ref.id.number}));
  EXPECT_THAT(take<wire::Place>(outbox), IsEmpty());
  has_heap = true;
  for (Ticks tick = 0; tick < 2 * kTicksPerTimeout; ++tick) {
    directory.on_time(now += tick_length(kTimeout));
  }
  EXPECT_EQ(take<wire::Place>(outbox).at(0).to, node(2));
}

TEST(OwnerShortOfHeap, AsksForTheCopiesThatItHasDeclinedOnceOneIsDamaged) {
  Buffer outbox;
  Directory directory({kOwner, node(0)}, kTimeout, outbox, [](auto...) { return false; });
  const auto report = [&](int holder, wire::Change change) {
    const wire::Holding holding{1, 8, 0, change};
    return directory.on_holdings(node(holder), {&holding, 1}, false, 1, {});
  };
  report(1, wire::Change::kKept);
  for (const int holder : {2, 3, 4}) report(holder, wire::Change::kHeld);
  ASSERT_FALSE(report(5, wire::Change::kHeld));
  outbox.clear();
  report(1, wire::Change::kDamaged);
  EXPECT_EQ(take<wire::Drop>(outbox).at(0).route.node, node(5));
  EXPECT_TRUE(report(5, wire::Change::kHeld));
}

// Each question can make the node read its cgroup's files.
TEST(OwnerShortOfHeap, DoesNotAskForHeapForEachObjectThatItHearsOfAgain) {
  int questions = 0;
  Buffer outbox;
  Directory directory({kOwner, node(0)}, kTimeout, outbox,
                      [&](auto...) { return ++questions > 0; });
  Items<wire::Leaving> numbers;
  while (numbers.size() < wire::kMostItems) {
    Ref ref{.size = 8, .home = node(1)};
    directory.issue(ref);
    numbers.push_back(ref.id.number);
  }
  const Buffer leaving = encoded(wire::Leaving{{kOwner, node(1)}}, numbers);
  for (int poll = 0; poll < 3; ++poll) EXPECT_TRUE(directory.on_message(first_in(leaving), {}));
  EXPECT_EQ(questions, 1);
}

// The owner of `count` objects, whose home is node 1 and which have a second primary on node 2.
class ScatteredShortOfHeap : public testing::Test {
 protected:
  void hear(const Buffer& message) {
    EXPECT_TRUE(directory_.on_message(first_in(message), now_));
    directory_.on_time(now_);
  }

  void scatter(std::size_t count) {
    hear(encoded(wire::Roster{}, lined_up({node(1), node(2), node(3)})));
    for (std::size_t i = 0; i < count; ++i) {
      Ref ref{.size = 8, .home = node(1)};
      directory_.issue(ref);
      hear(encoded(wire::Replicate{{kOwner, node(0)}, 1, 2}, {ref.id.number}));
      const wire::Tag tag = take<wire::Place>(outbox_).at(0).tag;
      hear(encoded(wire::Placed{tag}, {wire::Outcome{}}));
    }
  }

  // The objects that are being placed after that.
  std::size_t lose_the_home() {
    hear(encoded(wire::Probed{.route = {kOwner, node(1)}, .is_alive = 0, .has_timed_out = 1}));
    for (int step = 0; step < 20; ++step) directory_.on_time(now_ += std::chrono::milliseconds(1));
    std::size_t placing = 0;
    for (const auto& place : take<wire::Place>(outbox_)) placing += place.items.size();
    return placing;
  }

  bool has_heap_ = true;
  Time now_;
  Buffer outbox_;
  Directory directory_{{kOwner, node(0)}, kTimeout, outbox_, [this](auto...) { return has_heap_; }};
};

TEST_F(ScatteredShortOfHeap, AnObjectHasTakenTheRoomForItsRepairsWithItsPut) {
  scatter(1);
  has_heap_ = false;
  EXPECT_EQ(lose_the_home(), 1);
}

TEST_F(ScatteredShortOfHeap, RepairsGoInShortSteps) {
  scatter(10'000);
  has_heap_ = false;
  EXPECT_THAT(lose_the_home(), testing::AllOf(testing::Gt(0), testing::Le(2048)));
}

TEST_F(ScatteredShortOfHeap, ACheckWaitsForTheLastCopiesThatFindNoPlaceInLine) {
  for (std::size_t count = 0; count < 2 * Placements::kMost; ++count) {
    Ref ref{.size = 8, .home = node(1)};
    directory_.issue(ref);
    hear(encoded(wire::Report{{kOwner, node(2)}, 1}, {{ref.id.number, wire::Change::kHeld}}));
  }
  has_heap_ = false;
  hear(encoded(wire::CheckHolders{{kOwner, node(2)}, 5}));
  hear(encoded(wire::Probed{{kOwner, node(1)}, 0}));
  hear(encoded(wire::Probed{{kOwner, node(2)}, 1}));
  const auto step = [&] { directory_.on_time(now_ += std::chrono::milliseconds(1)); };
  for (int count = 0; count < 100; ++count) step();
  EXPECT_THAT(take<wire::HoldersChecked>(outbox_), IsEmpty());
  for (int count = 0; count < 100; ++count, step()) {
    for (const auto& place : take<wire::Place>(outbox_)) {
      hear(encoded(wire::Placed{place.tag}, Items<wire::Placed>(place.items.size())));
    }
  }
  directory_.on_time(now_ += tick_length(kTimeout));
  EXPECT_THAT(take<wire::HoldersChecked>(outbox_), SizeIs(1));
}

}  // namespace
}  // namespace plasmid
