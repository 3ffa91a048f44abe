// A wait for room goes on only while that very request makes progress.
#include "unit/store/spilling_fixture.h"

namespace plasmid {
namespace {

class Waits : public SpillingFixture {
 protected:
  // One step of a worker who takes its next kibibyte before it lets go of the last.
  void go_hand_over_hand(std::uint64_t size = kKiB) {
    if (next_ == nullptr) next_ = &ask(size);
    if (!next_->space) return;
    if (held_ != nullptr) held_->space.reset();
    held_ = std::exchange(next_, nullptr);
    ++steps_taken_;
  }

  // One step of a worker who puts a kibibyte after another, and frees nothing.
  void go_on_putting() {
    if (next_ == nullptr) next_ = &ask(kKiB);
    if (!next_->space) return;
    std::exchange(next_, nullptr)->space.reset();
    primary(kKiB);
  }

  Claim* held_ = nullptr;
  Claim* next_ = nullptr;
  int steps_taken_ = 0;
};

TEST_F(Waits, OneThatCannotFitEndsBesideALoopAndHardlyHoldsItUp) {
  const Pin view = primary(40 * kKiB);
  go_hand_over_hand();
  const Claim& large = ask(40 * kKiB);
  pass(kTimeout * 5 / 4, [&] { go_hand_over_hand(); });
  EXPECT_TRUE(large.gave_up);
  EXPECT_GT(steps_taken_, kTimeout / kStep / 2);
}

TEST_F(Waits, OneThatCannotFitEndsThoughADrainRetainsACopyAgainAndAgain) {
  const Pin view = primary(40 * kKiB);
  const ObjectId id = primary(kKiB)->id;
  store_.demote(id);
  const Claim& large = ask(40 * kKiB);
  pass(kTimeout * 2, [&] { store_.retain(id); });
  EXPECT_TRUE(large.gave_up);
}

TEST_F(Waits, OneThatALoopAloneKeepsOutEndsToo) {
  go_hand_over_hand(20 * kKiB);
  const Claim& large = ask(60 * kKiB);
  pass(kTimeout * 2, [&] { go_hand_over_hand(20 * kKiB); });
  EXPECT_TRUE(large.gave_up);
}

TEST_F(Waits, APushThatCannotFitEndsWhileWorkersPutAndSpill) {
  const Pin view = primary(40 * kKiB);
  for (int i = 0; i < 24; ++i) primary(kKiB);
  const Claim& large = ask(40 * kKiB, Rank::kPush);
  pass(kTimeout * 5 / 4, [&] { go_on_putting(); });
  EXPECT_TRUE(large.gave_up);
}

class WaitsAtTheSpillLimit : public SpillingFixture {
 protected:
  WaitsAtTheSpillLimit() : SpillingFixture(kKiB) {}
};

TEST_F(WaitsAtTheSpillLimit, OneEndsThoughAStagedCopyIsTriedForSpillingAgainAndAgain) {
  const Staging staged(store_, primary(40 * kKiB));
  const Claim& large = ask(40 * kKiB);
  pass(kTimeout * 5 / 4);
  EXPECT_TRUE(large.gave_up);
}

TEST_F(Waits, ReleasedViewsOfPrimariesAreProgress) {
  std::vector<Pin> views;
  while (views.size() < 8) views.push_back(primary(8 * kKiB));
  const Claim& large = ask(64 * kKiB);
  for (; !views.empty(); views.pop_back()) pass(kTimeout / 2);
  pass(kTimeout / 2);
  EXPECT_TRUE(large.space);
}

TEST_F(Waits, OneThatNeedsBothSpillingAndTheEndOfAViewHoldsUpTheNextReader) {
  for (int i = 0; i < 15; ++i) primary(kKiB);
  const Pin view = primary(40 * kKiB);
  ask(50 * kKiB);
  pass(kStep);
  Claim reader(store_, 1);
  admission_.submit_local_read(reader, 0, 40 * kKiB);
  EXPECT_FALSE(reader.space);
}

TEST_F(Waits, ADatasetNeedsNoRoomInTheSpillFile) {
  const Pin room = store_.pin_or_add(ref_of(100, 40 * kKiB));
  room->mark_dataset_room();
  const Pin image = store_.adopt(ref_of(101, 40 * kKiB), room);
  store_.make_primary(image);
  primary(8 * kKiB);
  EXPECT_EQ(store_.largest_primary(), 8 * kKiB);
}

TEST_F(Waits, AnObjectAdoptedFromACachedCopyNeedsRoomInTheSpillFile) {
  const Pin cached = store_.pin_or_add(ref_of(100, 40 * kKiB));
  const Pin adopted = store_.adopt(ref_of(101, 40 * kKiB), cached);
  store_.make_primary(adopted);
  store_.drop(*cached, ErrorCode::kObjectFreed);
  EXPECT_EQ(store_.largest_primary(), adopted->layout().footprint());
  store_.drop(*adopted, ErrorCode::kObjectFreed);
  EXPECT_EQ(store_.largest_primary(), 0);
}

TEST_F(Waits, SoAreTheReleasesOfThoseThatWereLetPast) {
  Pin view = primary(8 * kKiB);
  const Claim& large = ask(64 * kKiB);
  pass(kTimeout / 10);
  for (int i = 0; i < 7; ++i) ASSERT_TRUE(ask(8 * kKiB).space);
  view = {};
  for (std::size_t i = 1; i <= 7; ++i) {
    pass(kTimeout / 2);
    claims_[i].space.reset();
  }
  pass(kTimeout / 2);
  EXPECT_TRUE(large.space);
}

TEST_F(Waits, OneThatCannotFitGainsNothingFromWhatPassedTheHeadBeforeIt) {
  const Pin view = primary(24 * kKiB);
  const Claim& first = ask(60 * kKiB);
  pass(kTimeout / 4);
  const Claim& second = ask(60 * kKiB);
  pass(kTimeout / 4);
  const Pin arriving = store_.pin_or_add(ref_of(100, 8 * kKiB));
  pass(kTimeout * 5 / 8);
  ASSERT_TRUE(first.gave_up && !second.gave_up);
  store_.note_progress(*arriving);
  pass(kTimeout / 4);
  EXPECT_TRUE(second.gave_up);
}

TEST_F(Waits, OneThatNeedsTheRoomOfWhatPassedTheHeadBeforeItGainsATimeout) {
  const Pin view = primary(24 * kKiB);
  const Claim& first = ask(60 * kKiB);
  pass(kTimeout / 4);
  const Pin arriving = store_.pin_or_add(ref_of(100, 8 * kKiB));
  const Claim& second = ask(36 * kKiB);
  const Pin later = store_.pin_or_add(ref_of(101, 8 * kKiB));
  pass(kTimeout * 7 / 8);
  ASSERT_TRUE(first.gave_up && !second.gave_up);
  store_.note_progress(*later);
  pass(kTimeout * 3 / 4);
  EXPECT_FALSE(second.gave_up);
}

TEST_F(Waits, SoIsReadingSmallObjectsBack) {
  struct Waiter final : RestoreWaiter {
    void on_restored(Restored /*result*/) override {}
  } waiter;
  for (int i = 0; i < 8; ++i) primary(8 * kKiB);
  Claim& all = ask(64 * kKiB);
  pass(kTimeout / 2);
  all.space.reset();
  std::vector<Pin> gather;
  for (std::uint64_t number = 1; number <= 8; ++number) {
    ASSERT_TRUE(store_.find_room_for(gather.emplace_back(store_.pin({kOwner, number}))));
  }
  const Claim& second = ask(32 * kKiB);
  for (const Pin& copy : gather) {
    restorer_.restore(copy, waiter);
    pass(kTimeout / 2);
  }
  EXPECT_FALSE(second.gave_up);
}

// Compactions of this store take several steps, and are followed by a long pause.
class WaitsForHoles : public SpillingFixture {
 protected:
  static constexpr std::uint64_t kCount = 65536;

  WaitsForHoles() : SpillingFixture(0, kCount * kGranule, kTimeout / 4) {
    while (numbers_ < kCount) primary(kGranule);
    for (std::uint64_t number = 2; number <= kCount; number += 2) free(number);
  }

  std::array<Pin, 2> pin_in_three() {
    return {store_.pin({kOwner, (kCount / 3) | 1}), store_.pin({kOwner, (2 * kCount / 3) | 1})};
  }
};

TEST_F(WaitsForHoles, APassThatMetAPinIsNotBelievedOnceThatHasGone) {
  std::array<Pin, 2> views = pin_in_three();
  const Claim& first = ask(store_.capacity() * 3 / 8);
  while (!first.gave_up) pass(kStep);
  views = {};
  const Claim& second = ask(store_.capacity() * 3 / 8);
  while (admission_.waiting() > 0) pass(kStep);
  EXPECT_TRUE(second.space);
}

TEST_F(WaitsForHoles, OneBehindAHopelessHeadGetsItsHolesJoined) {
  const std::array<Pin, 2> views = pin_in_three();
  ask(store_.capacity() * 3 / 8);
  pass(kTimeout / 8);
  const Claim& second = ask(store_.capacity() / 64);
  while (admission_.waiting() > 0) pass(kStep);
  EXPECT_TRUE(second.space);
}

}  // namespace
}  // namespace plasmid
