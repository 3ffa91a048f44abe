// No round of the loop makes a whole pass over a long gather.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class LongGathers : public CoreFixture {
 protected:
  static constexpr std::uint64_t kObjects = 150'000;
  static constexpr std::uint64_t kAllBytes = kObjects * kGranule;
  static constexpr std::uint64_t kMostInRound = 70'000 * kGranule;

  LongGathers() : CoreFixture(16 * kMiB) {}

  static Items<wire::Get> refs(std::uint64_t first = 0) {
    Items<wire::Get> all;
    for (std::uint64_t i = 0; i < kObjects; ++i) all.push_back(ref_of(first + i, 8));
    return all;
  }

  void add_copies(std::uint64_t first = 0) {
    for (const Ref& ref : refs(first)) add_copy(ref, true);
  }

  std::uint64_t viewed() { return core_.workers().at(worker_)->views().bytes(); }

  // Runs rounds until none is due. `before` is what `measure` gave before the last event.
  template <class Measure>
  void expect_small_steps(std::uint64_t before, Measure measure) {
    for (bool is_due = true; is_due; pass_time(Duration(1))) {
      const std::uint64_t after = measure();
      ASSERT_LE(std::max(before, after) - std::min(before, after), kMostInRound);
      before = after;
      is_due = core_.deadline() <= now_ + Duration(1);
    }
  }
  void expect_pins_to_change_in_steps(std::uint64_t before) {
    expect_small_steps(before, [this] { return store_.pinned_bytes(); });
  }

  void run_rounds() {
    while (core_.deadline() <= now_) core_.flush();
  }
};

TEST_F(LongGathers, TakeTheirRoomAndGiveItBackInSteps) {
  hear_worker(encoded(wire::Get{1}, refs()));
  expect_pins_to_change_in_steps(0);
  ASSERT_EQ(store_.pinned_bytes(), kAllBytes);
  hear_worker(encoded(wire::Cancel{1}));
  expect_pins_to_change_in_steps(kAllBytes);
  EXPECT_EQ(store_.used(), 0);
}

TEST_F(LongGathers, BecomeViewsInStepsWhichEndInStepsWithTheirWorker) {
  add_copies();
  hear_worker(encoded(wire::Get{1}, refs()));
  expect_small_steps(0, [this] { return viewed(); });
  EXPECT_EQ(take<wire::Got>(replies()).at(0).items.size(), kObjects);
  core_.remove_worker(worker_);
  expect_pins_to_change_in_steps(kAllBytes);
  EXPECT_EQ(store_.pinned_bytes(), 0);
}

TEST_F(LongGathers, AReplyThatHasBegunOutlastsACancel) {
  add_copies();
  hear_worker(encoded(wire::Get{1}, refs()));
  while (viewed() == 0) core_.flush();
  hear_worker(encoded(wire::Cancel{1}));
  run_rounds();
  EXPECT_EQ(take<wire::Got>(replies()).at(0).items.size(), kObjects);
}

TEST_F(LongGathers, ViewsThatOutgrowTheirTableAreAllFoundAgain) {
  add_copies();
  const Items<wire::Get> all = refs();
  hear_worker(encoded(wire::Get{1}, Items<wire::Get>(all.begin(), all.begin() + 50'000)));
  run_rounds();
  hear_worker(encoded(wire::Get{2}, all));
  run_rounds();
  EXPECT_EQ(viewed(), kAllBytes);
  for (const auto& got : take<wire::Got>(replies())) {
    Items<wire::Release> offsets;
    for (const wire::Outcome& outcome : got.items) offsets.push_back(outcome.value);
    EXPECT_TRUE(hear_worker(encoded(wire::Release{}, offsets)));
  }
  EXPECT_EQ(store_.pinned_bytes(), 0);
}

TEST_F(LongGathers, TwoThatFitOnlyInTurnNeverHoldHalfEach) {
  hear_worker(encoded(wire::Get{1}, refs()));
  hear_worker(encoded(wire::Get{2}, refs(kObjects)));
  run_rounds();
  EXPECT_EQ(store_.pinned_bytes(), kAllBytes);
  const bool first_has_room = store_.find(ref_of(0, 8).id) != nullptr;
  hear_worker(encoded(wire::Cancel{first_has_room ? 1U : 2U}));
  expect_pins_to_change_in_steps(kAllBytes);
  EXPECT_EQ(store_.pinned_bytes(), kAllBytes);
  EXPECT_TRUE(core_.admission().idle());
}

TEST_F(LongGathers, ManyShortOnesThatOneReleaseMakesRoomForBeginOverSeveralRounds) {
  auto in_the_way = store_.reserve(store_.capacity() - (64 * kKiB));
  const Items<wire::Get> all = refs();
  for (auto first = all.begin(); first != all.end(); first += 3000) {
    hear_worker(encoded(wire::Get{first->id.number + 1}, Items<wire::Get>(first, first + 3000)));
  }
  in_the_way.reset();
  core_.flush();
  expect_pins_to_change_in_steps(0);
  EXPECT_EQ(store_.pinned_bytes(), kAllBytes);
}

TEST_F(LongGathers, OneIsRefusedOnlyIfItsDistinctObjectsCanNeverFit) {
  Items<wire::Get> all = refs();
  std::ranges::copy(refs(), std::back_inserter(all));
  hear_worker(encoded(wire::Get{1}, all));
  run_rounds();
  EXPECT_EQ(store_.pinned_bytes(), kAllBytes);
  std::ranges::copy(refs(kObjects), std::back_inserter(all));
  hear_worker(encoded(wire::Get{2}, all));
  run_rounds();
  EXPECT_EQ(take<wire::Rejected>(replies()).at(0).tag, 2);
}

TEST_F(LongGathers, RoomThatComesWhileAnAttemptIsUndoneIsNotMissed) {
  auto in_the_way = store_.reserve(8 * kMiB);
  hear_worker(encoded(wire::Get{1}, refs()));
  const Items<wire::Get> all = refs();
  add_copy(all.front(), true);
  const auto is_pinned = [&] { return store_.find(all.front().id)->pins > 0; };
  // Its second attempt is the one that it makes as the head of the line.
  for (const bool wanted : {true, false, true, false}) {
    while (is_pinned() != wanted) core_.flush();
  }
  in_the_way.reset();
  run_rounds();
  EXPECT_EQ(store_.pinned_bytes(), kAllBytes);
}

TEST_F(LongGathers, OneThatNeverGetsItsRoomFailsAfterOneFullTimeout) {
  const auto in_the_way = store_.reserve(8 * kMiB);
  hear_worker(encoded(wire::Get{1}, refs()));
  for (Ticks tick = 0; tick < kTicksPerTimeout + 2; ++tick) {
    run_rounds();
    EXPECT_TRUE(tick >= kTicksPerTimeout || replies().empty());
    answer_as_owner({});
    answer_as_holder(1, wire::Holds::kWhole);
    pass(1);
  }
  EXPECT_EQ(take<wire::Rejected>(replies()).size(), 1);
}

}  // namespace
}  // namespace plasmid
