#include "store/admission.h"

#include <deque>

#include "unit/support.h"

namespace plasmid {
namespace {

using std::chrono::milliseconds;
using Rank = Admission::Rank;

struct Asker final : AllocationRequest {
  Asker(Store& of, std::uint64_t bytes) : store(of), size(bytes) {}

  Allocated try_allocate() override {
    ++tries;
    if (auto taken = store.reserve(size)) space.emplace(std::move(*taken));
    return space ? Allocated() : short_of_room(store, {.size = size});
  }
  std::size_t objects() const override { return count; }
  bool give_up() override { return gave_up = true; }

  Store& store;
  std::uint64_t size;
  std::optional<Reservation> space;
  std::size_t count = 1;
  int tries = 0;
  bool gave_up = false;
};

// A store of 4 KiB, which four claims have filled.
class FullStore : public testing::Test {
 protected:
  FullStore() {
    for (int i = 0; i < 4; ++i) ask(kKiB);
  }

  Asker& ask(std::uint64_t size, Rank rank = Rank::kWorker) {
    admission_.submit(askers_.emplace_back(store_, size), rank);
    admission_.admit_waiting();
    return askers_.back();
  }

  void release_one() {
    askers_.pop_front();
    admission_.admit_waiting();
  }

  // Turns one claim's memory into a primary.
  ObjectId make_a_primary() {
    askers_.pop_front();
    const Pin copy = store_.pin_or_add(ref_of(1, kKiB));
    copy->mark_visible();
    store_.make_primary(copy);
    return copy->id;
  }

  // As serving peers does, this ends a last pin again and again and frees nothing.
  void serve_often(const ObjectId& primary) {
    for (int i = 0; i < 1000; ++i) {
      store_.pin(primary);
      admission_.admit_waiting();
    }
  }

  void pass(Duration time) {
    admission_.admit_waiting();
    now_ += time;
    admission_.admit_waiting();
    admission_.expire();
  }

  Time now_{std::chrono::hours(1)};
  Buffer memory_ = Buffer(4 * kKiB);
  Store store_{memory_};
  SpillFile no_file_{nullptr, 0, kTimeout, now_};
  Spiller spiller_{store_, no_file_, now_};
  Admission admission_{store_, spiller_, kTimeout, now_};
  std::deque<Asker> askers_;
};

TEST_F(FullStore, ALargeClaimIsNotStarvedBySmallOnesAfterIt) {
  const Asker& large = ask(2 * kKiB);
  release_one();
  const Asker& small = ask(kKiB);
  release_one();
  EXPECT_TRUE(large.space && !small.space);
  release_one();
  EXPECT_TRUE(small.space);
  EXPECT_TRUE(admission_.idle());
}

TEST_F(FullStore, WorkersGoBeforePushes) {
  const Asker& push = ask(kKiB, Rank::kPush);
  const Asker& worker = ask(kKiB);
  release_one();
  EXPECT_TRUE(worker.space && !push.space);
}

TEST_F(FullStore, AClaimIsNotTriedAgainUntilSomethingIsReleased) {
  const Asker& blocked = ask(kKiB);
  admission_.admit_waiting();
  const int tries = blocked.tries;
  admission_.admit_waiting();
  EXPECT_EQ(blocked.tries, tries);
}

TEST_F(FullStore, ServingDoesNotRetryAClaimForManyObjectsButReleasedMemoryDoes) {
  const ObjectId primary = make_a_primary();
  Asker& gather = askers_.emplace_back(store_, kKiB);
  gather.count = 200'000;
  admission_.submit(gather, Rank::kWorker);
  serve_often(primary);
  EXPECT_LE(gather.tries, 2);
  release_one();
  EXPECT_TRUE(gather.space);
}

TEST_F(FullStore, ServingDoesNotRetryALongLineButReleasedMemoryDoes) {
  const ObjectId primary = make_a_primary();
  ask(4 * kKiB);
  const Asker& second = ask(kKiB);
  for (int i = 0; i < 1000; ++i) ask(kKiB);
  pass(milliseconds(30));  // The gate opens, so that claims may pass the head.
  const int tries = second.tries;
  serve_often(primary);
  EXPECT_EQ(second.tries, tries);
  release_one();
  EXPECT_TRUE(second.space);
}

TEST_F(FullStore, AWithdrawnClaimLetsTheNextOneIn) {
  std::optional<Asker> large(std::in_place, store_, 4 * kKiB);
  admission_.submit(*large, Rank::kWorker);
  const Asker& small = ask(kKiB);
  release_one();
  large.reset();
  admission_.admit_waiting();
  EXPECT_TRUE(small.space);
}

TEST_F(FullStore, AClaimGivesUpOnlyAfterAWholeTimeoutWithNothingReleased) {
  const Asker& blocked = ask(2 * kKiB);
  pass(kTimeout * 3 / 4);
  release_one();
  pass(kTimeout * 3 / 4);
  EXPECT_FALSE(blocked.gave_up);
  pass(kTimeout / 4);
  EXPECT_TRUE(blocked.gave_up);
  EXPECT_TRUE(admission_.idle());
}

TEST_F(FullStore, AClaimThatFitsIsNotFailedWithTheOneAheadOfIt) {
  const Asker& large = ask(4 * kKiB);
  const Asker& small = ask(kKiB);
  release_one();
  pass(kTimeout);
  EXPECT_TRUE(large.gave_up && small.space && !small.gave_up);
}

TEST_F(FullStore, WhatFitsOvertakesAClaimThatHasStalled) {
  const Asker& large = ask(4 * kKiB);
  release_one();
  const Asker& small = ask(kKiB);
  EXPECT_FALSE(small.space);
  pass(milliseconds(20));
  EXPECT_TRUE(small.space && !large.space);
  EXPECT_THAT(admission_.take_shortfall(),
              testing::Optional(testing::Field(&Shortfall::lacking, 3 * kKiB)));
}

TEST_F(FullStore, TinyClaimsSlipPastAClosedLineUntilTheyAddUp) {
  ask(4 * kKiB);
  release_one();
  for (int i = 0; i < 5; ++i) {
    admission_.submit_for_worker(askers_.emplace_back(store_, 4), 4);
    EXPECT_EQ(askers_.back().space.has_value(), i < 4);
  }
}

TEST_F(FullStore, ALineThatOpenedTooSoonClosesForTwiceAsLong) {
  ask(4 * kKiB);
  pass(milliseconds(20));
  release_one();
  const Asker& small = ask(kKiB);
  pass(milliseconds(39));
  EXPECT_FALSE(small.space);
  pass(milliseconds(1));
  EXPECT_TRUE(small.space);
}

// A store in which three workers each put 1 KiB, free it 100 ms later, and put again.
class ChurningStore : public FullStore {
 protected:
  // Returns the longest that one of the puts has waited.
  Duration churn(Duration length) {
    Duration longest{};
    for (const Time end = now_ + length; now_ < end; pass(milliseconds(1))) {
      for (Worker& worker : workers_) {
        if (worker.put) longest = std::max(longest, now_ - worker.since);
        step(worker);
      }
    }
    return longest;
  }

  struct Worker {
    Time since;
    std::optional<Asker> put{};
    std::optional<ObjectId> object{};
  };

  void step(Worker& worker) {
    if (worker.put && worker.put->space) {
      worker.put.reset();
      worker.object = add_primary();
      worker.since = now_;
    } else if (reads_ && !worker.put && worker.object && now_ - worker.since == milliseconds(50)) {
      store_.pin(*worker.object);
    } else if (!worker.put && now_ - worker.since >= milliseconds(100)) {
      if (worker.object) store_.drop(*store_.find(*worker.object), ErrorCode::kObjectFreed);
      admission_.admit_waiting();
      admission_.submit(worker.put.emplace(store_, kKiB), Rank::kWorker);
      worker.since = now_;
    }
  }

  ObjectId add_primary() {
    const Pin copy = store_.pin_or_add(ref_of(++objects_, kKiB));
    copy->mark_visible();
    store_.make_primary(copy);
    return copy->id;
  }

  void SetUp() override {
    askers_.clear();
    for (int i = 0; i < 3; ++i) workers_.emplace_back(now_ - milliseconds(33 * i));
  }

  void claim_all_often() {
    churn(milliseconds(500));
    for (int i = 0; i < 20; ++i) {
      const Asker& large = ask(4 * kKiB);
      while (!large.space && !large.gave_up) churn(milliseconds(1));
      ASSERT_TRUE(large.space);
      release_one();
      churn(milliseconds(300 + (7 * i)));
    }
  }

  std::deque<Worker> workers_;
  bool reads_ = false;  // Each object is read half-way through its life.
  std::uint64_t objects_ = 0;
};

TEST_F(ChurningStore, ALargeClaimIsNotStarvedByPrimariesThatAreSoonFreed) { claim_all_often(); }

TEST_F(ChurningStore, ALargeClaimIsNotStarvedByPrimariesThatAreReadAndSoonFreed) {
  reads_ = true;
  claim_all_often();
}

TEST_F(ChurningStore, AHopelessClaimHoldsNobodyUpForLongThoughWhatIsInItsWayIsRead) {
  const ObjectId lasting = add_primary();
  const Asker& hopeless = ask(4 * kKiB);
  for (const Time end = now_ + (2 * kTimeout); now_ < end;) {
    store_.pin(lasting);
    ASSERT_LT(churn(milliseconds(10)), milliseconds(400));
  }
  EXPECT_TRUE(hopeless.gave_up);
}

TEST_F(FullStore, ThoseLetPastHaveAsLongAsTheyWaited) {
  ask(4 * kKiB);
  release_one();
  ask(kKiB);
  pass(milliseconds(20));
  release_one();
  EXPECT_TRUE(ask(kKiB).space);
  pass(milliseconds(20));
  EXPECT_FALSE(admission_.is_clear_for(Rank::kWorker));
}

TEST_F(FullStore, APushGetsATurnWhileWorkersKeepTheirLineClosed) {
  ask(4 * kKiB);
  const Asker& push = ask(kKiB, Rank::kPush);
  now_ += milliseconds(250);
  release_one();
  EXPECT_TRUE(push.space);
  EXPECT_FALSE(admission_.is_clear_for(Rank::kWorker));
}

TEST_F(FullStore, RoomIsKeptForAPushThatHasWaitedForASecond) {
  const Asker& push = ask(2 * kKiB, Rank::kPush);
  pass(milliseconds(1000));
  release_one();
  const Asker& worker = ask(kKiB);
  release_one();
  EXPECT_TRUE(push.space && !worker.space);
}

TEST_F(FullStore, AnOverduePushThatHasStalledLetsWorkersPass) {
  ask(4 * kKiB, Rank::kPush);
  pass(milliseconds(1000));
  release_one();
  const Asker& worker = ask(kKiB);
  pass(milliseconds(20));
  admission_.admit_waiting();
  EXPECT_TRUE(worker.space);
}

TEST_F(FullStore, AClaimThatWaitsForATransferIsNotFailedWhileThatMoves) {
  release_one();
  const Pin arriving = store_.pin_or_add({.id = {kOwner, 1}, .size = kKiB});
  const Asker& blocked = ask(kKiB);
  for (int block = 0; block < 10; ++block) {
    store_.note_progress(*arriving);
    pass(kTimeout / 2);
  }
  EXPECT_FALSE(blocked.gave_up);
  pass(kTimeout / 2);
  EXPECT_TRUE(blocked.gave_up);
}

}  // namespace
}  // namespace plasmid
