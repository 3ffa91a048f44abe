// No round of the loop looks at every object of a long push, or of a drain.
#include <malloc.h>

#include <numeric>

#include "unit/transfer/handover_fixture.h"

namespace plasmid {
namespace {

class LongPushes : public CoreFixture {
 protected:
  static constexpr std::uint64_t kObjects = 100'000;

  void push_many(wire::Tag tag) {
    Items<wire::Push> refs;
    for (std::uint64_t number = 0; number < kObjects; ++number) refs.push_back(ref_of(number, 8));
    hear_worker(encoded(wire::Push{tag, node(2)}, refs));
  }

  void run_rounds() {
    while (core_.deadline() <= now_ + Duration(1)) pass_time(Duration(1));
  }

  // As the destination. Gives the objects' numbers.
  std::vector<std::uint64_t> store_all() {
    std::vector<std::uint64_t> numbers;
    while (true) {
      const auto offers = take<wire::Offer>(sent_to(2));
      if (offers.empty()) return numbers;
      for (const wire::Offer& offer : offers) numbers.push_back(offer.ref.id.number);
      wire::Stored stored{};
      stored.offers = static_cast<std::uint32_t>(offers.size());
      stored.window = 1024;
      stored.queue = wire::QueueId::kPushes;
      hear(2, encoded(stored));
    }
  }
};

TEST_F(LongPushes, OneEntersInStepsAndALaterOneStaysBehindIt) {
  push_many(1);
  hear_worker(encoded(wire::Push{2, node(2)}, {ref_of(kObjects, 8)}));
  hear_worker(encoded(wire::Push{3, node(3)}, {ref_of(0, 8)}));
  EXPECT_EQ(take<wire::Offer>(sent_to(3)).size(), 1);
  std::vector<std::uint64_t> numbers = store_all();
  EXPECT_LT(numbers.size(), kObjects / 2);
  EXPECT_TRUE(replies().empty());
  run_rounds();
  std::ranges::copy(store_all(), std::back_inserter(numbers));
  EXPECT_TRUE(std::ranges::equal(numbers, std::views::iota(std::uint64_t{0}, kObjects + 1)));
  run_rounds();
  std::map<wire::Tag, std::size_t> answered;
  for (const auto& done : take<wire::Done>(replies())) answered[done.tag] = done.items.size();
  EXPECT_EQ(answered, (std::map<wire::Tag, std::size_t>{{1, kObjects}, {2, 1}}));
}

TEST_F(LongPushes, OneThatIsStillEnteringOutlivesItsWorker) {
  push_many(1);
  core_.remove_worker(worker_);
  run_rounds();
  EXPECT_EQ(store_all().size(), kObjects);
}

TEST_F(LongPushes, OneThatIsCancelledWhileEnteringMakesWayForTheNext) {
  push_many(1);
  hear_worker(encoded(wire::Push{2, node(2)}, {ref_of(kObjects, 8)}));
  hear_worker(encoded(wire::Cancel{1}));
  run_rounds();
  const std::vector<std::uint64_t> numbers = store_all();
  ASSERT_LT(numbers.size(), 100);
  EXPECT_EQ(numbers.back(), kObjects);
  EXPECT_EQ(transfer_.pushes().queued(), 0);
}

class LongDrains : public HandoverFixture {
 protected:
  static constexpr std::uint64_t kObjects = 300'000;

  LongDrains() : HandoverFixture(32 * kMiB) {}

  void start(std::uint64_t owners = 1) {
    for (std::uint64_t number = 0; number < kObjects; ++number) {
      Ref ref = ref_of(number, 8);
      if (owners > 1) ref.id.owner = OwnerId{1 + (number % owners)};
      add_copy(ref, true);
    }
    drain(wire::Drain::kStart);
  }

  // As the owners, who have all objects but the `stuck` one saved elsewhere.
  void hand_over(std::optional<std::uint64_t> stuck = {}) {
    for (int quiet_steps = 0; quiet_steps < 3; step()) {
      const std::size_t vouched = answer_once(stuck);
      EXPECT_LE(vouched, 32'768);
      vouched_ += vouched;
      quiet_steps = vouched == 0 ? quiet_steps + 1 : 0;
    }
  }

  std::size_t answer_once(std::optional<std::uint64_t> stuck = {}) {
    for (auto& asked : take<wire::Leaving>(sent_to(1))) {
      std::erase(asked.items, stuck);
      demote(asked.items, {2}, asked.route.owner);
    }
    return vouch_for_all();
  }

  void step(int count = 1) {
    for (; count > 0; --count) pass_time(std::chrono::milliseconds(1));
  }

  std::uint64_t vouched_ = 0;
};

TEST_F(LongDrains, OneAsksManyOwnersAtOnceButAboutOnlySoManyObjects) {
  start(300);
  step(10);
  Buffer sent = sent_to(1);
  EXPECT_THAT(take<wire::Leaving>(sent), SizeIs(300));
  hand_over();
  EXPECT_EQ(vouched_, kObjects);
}

TEST_F(LongDrains, OneAsksAboutEveryCopyAndLetsGoOfThemInSteps) {
  start();
  hand_over();
  ASSERT_TRUE(is_drained());
  EXPECT_EQ(vouched_, kObjects);
  EXPECT_LT(store_.cache_bytes(), store_.used() / 2);
  step(10);
  EXPECT_EQ(store_.cache_bytes(), store_.used());
}

TEST_F(LongDrains, APrimaryThatCannotLeaveHoldsUpTheDrainButNoOtherPrimary) {
  start();
  hand_over(0);
  EXPECT_FALSE(is_drained());
  EXPECT_EQ(store_.primary_bytes(), kGranule);
  EXPECT_EQ(drain(wire::Drain::kPoll).objects, 1);
}

TEST_F(LongDrains, ACopyThatBecomesTheLastBeforeItIsLetGoStaysRetained) {
  start();
  hand_over();
  ASSERT_TRUE(is_drained());
  Ref last = ref_of(kObjects - 1, 8);
  ASSERT_TRUE(store_.find(last.id)->retained);
  promote(last);
  step(10);
  EXPECT_TRUE(store_.find(last.id)->retained);
  hand_over();
  EXPECT_EQ(store_.cache_bytes(), store_.used());
}

TEST_F(LongDrains, WhatIsStillRetainedAtACancelNeedsANewAnswer) {
  start();
  hand_over();
  ASSERT_TRUE(is_drained());
  const std::uint64_t before = store_.cache_bytes();
  drain(wire::Drain::kStop);
  step(10);
  EXPECT_EQ(store_.cache_bytes(), before);
}

TEST_F(LongDrains, ACancelLetsGoOfAllItsCopiesInSteps) {
  start();
  hand_over(0);
  drain(wire::Drain::kStop);
  answer_once();
  EXPECT_GT(store_.cache_bytes(), 0);
  EXPECT_LT(store_.cache_bytes(), store_.used() * 2 / 3);
  hand_over();
  EXPECT_EQ(store_.cache_bytes(), store_.used() - kGranule);
  EXPECT_EQ(transfer_.handovers().deadline(), kNever);
}

}  // namespace
}  // namespace plasmid
