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

class LongDemotions : public HandoverFixture {
 protected:
  static constexpr std::uint64_t kObjects = 600'000;

  LongDemotions() : HandoverFixture(64 * kMiB) {
    for (std::uint64_t number = 0; number < kObjects; ++number) add_copy(ref_of(number, 8), true);
  }

  static std::size_t heap_in_use() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

  void demote_all() {
    Numbers numbers(1000);
    for (std::uint64_t first = 0; first < kObjects; first += numbers.size()) {
      std::iota(numbers.begin(), numbers.end(), first);
      demote(numbers);
    }
  }
};

// The witness answers no question meanwhile.
TEST_F(LongDemotions, TakeNoHeapForEachCopy) {
  const std::size_t before = heap_in_use();
  demote_all();
  EXPECT_LT(heap_in_use(), before + (3 * kMiB));
  EXPECT_EQ(store_.primary_bytes(), 0);
  EXPECT_EQ(store_.cache_bytes(), 0);
}

TEST_F(LongDemotions, CopiesThatWereNotListedAreFound) {
  demote_all();
  for (int step = 0; step < 200; ++step) {
    vouch_for_all();
    for (const auto& asked : take<wire::Leaving>(sent_to(1))) demote(asked.items);
    pass_time(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(store_.cache_bytes(), store_.used());
}

// The owner is alive, but names no witnesses.
TEST_F(LongDemotions, CopiesThatAreNeverConfirmedHoldUpNoOthers) {
  for (std::uint64_t number = 0; number < kObjects; ++number) {
    store_.demote({kOwner, number});
    transfer_.handovers().retain_until_saved({kOwner, number});
  }
  Set<std::uint64_t> asked;
  for (int round = 0; round < 200 && asked.size() < kObjects; ++round) {
    pass(kAskAfter);
    answer_as_owner({});
    for (const std::uint64_t number : leaving()) asked.insert(number);
  }
  EXPECT_EQ(asked.size(), kObjects);
  EXPECT_EQ(store_.objects(), kObjects);
  EXPECT_EQ(store_.cache_bytes(), 0);
}

// The copies of one owner, who has recorded them all.
class LongLeases : public CoreFixture {
 protected:
  static constexpr std::uint64_t kObjects = 100'000;

  LongLeases() : CoreFixture(32 * kMiB) {
    for (std::uint64_t number = 0; number < kObjects; ++number) add_copy(ref_of(number, 8), true);
    pass(1);
  }

  // False if there was no report.
  bool confirm() {
    const auto reports = take<wire::Report>(sent_to(1));
    for (const auto& report : reports) {
      if (report.has_dropped_all != 0) reported_.clear();
      for (const wire::Reported& item : report.items) reported_.insert(item.number);
      hear(1, encoded(wire::Confirm{{kOwner}, report.round, 1}));
    }
    return !reports.empty();
  }

  void confirm_all() {
    do {
      pass_time(std::chrono::milliseconds(3));
    } while (confirm());
  }

  void stay_silent_until_the_first_drop() {
    for (; store_.objects() == kObjects; pass(1)) transfer_.leases().expire_orphans();
  }

  bool is_fresh(std::uint64_t number) {
    return transfer_.leases().was_fresh(*store_.find(ref_of(number, 8).id), now_);
  }

  Set<std::uint64_t> reported_;
};

TEST_F(LongLeases, AllAreReportedAgainInStepsAndNoneIsRenewedBeforeItsTurn) {
  pass(kTicksPerTimeout);
  hear(1, encoded(wire::Drop{{kOwner}, 1}, Items<wire::Drop>{}));
  EXPECT_TRUE(store_.find(ref_of(kObjects - 1, 8).id)->is_recorded());
  pass(1);
  ASSERT_TRUE(confirm());
  EXPECT_FALSE(is_fresh(kObjects - 1));
  confirm_all();
  EXPECT_THAT(reported_, SizeIs(kObjects));
  EXPECT_TRUE(is_fresh(0) && is_fresh(kObjects - 1));
}

TEST_F(LongLeases, OrphansAreDroppedInStepsAndTheirOwnerIsNotToldAtEach) {
  stay_silent_until_the_first_drop();
  EXPECT_GT(store_.objects(), kObjects / 2);
  for (int step = 0; step < 100; ++step) pass_time(std::chrono::milliseconds(1));
  EXPECT_EQ(store_.objects(), 0);
  const auto reports = take<wire::Report>(sent_to(1));
  EXPECT_EQ(std::ranges::count(reports, 1U, &wire::Report::has_dropped_all), 2);
}

TEST_F(LongLeases, AnOwnerThatComesBackBetweenTwoDropsLearnsExactlyWhatIsLeft) {
  stay_silent_until_the_first_drop();
  for (std::uint64_t number = 0; number < kObjects; ++number) reported_.insert(number);
  for (const PeerId link : {peer(1), probe_link_to(peer(1))}) answer_owner_pings(link);
  confirm_all();
  EXPECT_GT(store_.objects(), kObjects / 2);
  EXPECT_THAT(reported_, SizeIs(store_.objects()));
  EXPECT_TRUE(is_fresh(kObjects - 1));
}

}  // namespace
}  // namespace plasmid
