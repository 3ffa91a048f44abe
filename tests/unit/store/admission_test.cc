#include "store/admission.h"

#include <deque>

#include "unit/support.h"

namespace plasmid {
namespace {

using Rank = Admission::Rank;

struct Asker final : Claim {
  Asker(Store& of, std::uint64_t bytes) : store(of), size(bytes) {}

  bool try_take() override {
    ++tries;
    if (auto taken = store.reserve(size)) space.emplace(std::move(*taken));
    return space.has_value();
  }
  bool give_up() override { return gave_up = true; }

  Store& store;
  std::uint64_t size;
  std::optional<Space> space;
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
    admission_.submit(askers_.emplace_back(store_, size), rank, now_);
    return askers_.back();
  }

  void release_one() {
    askers_.pop_front();
    admission_.admit_waiting(now_);
  }

  void pass(Duration time) {
    admission_.admit_waiting(now_);
    admission_.expire(now_ += time);
  }

  Time now_{std::chrono::hours(1)};
  Buffer memory_ = Buffer(4 * kKiB);
  Store store_{memory_};
  Admission admission_{store_, kTimeout};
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
  admission_.admit_waiting(now_);
  const int tries = blocked.tries;
  admission_.admit_waiting(now_);
  EXPECT_EQ(blocked.tries, tries);
}

TEST_F(FullStore, AWithdrawnClaimLetsTheNextOneIn) {
  std::optional<Asker> large(std::in_place, store_, 4 * kKiB);
  admission_.submit(*large, Rank::kWorker, now_);
  const Asker& small = ask(kKiB);
  release_one();
  large.reset();
  admission_.admit_waiting(now_);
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

TEST_F(FullStore, ARefusalSaysWhatHoldsTheMemoryOrThatItCanNeverFit) {
  EXPECT_THAT(admission_.refusal(kKiB, "here").message, HasSubstr("transfers hold 4.0 KiB"));
  EXPECT_THAT(admission_.refusal(kMiB, "here").message, HasSubstr("can never fit"));
}

}  // namespace
}  // namespace plasmid
