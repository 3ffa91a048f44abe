// Primaries move out of the way of a request that finds no hole, and nothing else notices.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

constexpr std::uint64_t kLarge = 700 * kKiB;

// Node 0 has a primary in the middle of its store, and a request that this is in the way of.
class Moves : public testing::Test {
 protected:
  Moves() {
    EXPECT_EQ(cluster_.put(0, key_of(0, 1), 450 * kKiB), kSuccess);
    EXPECT_EQ(cluster_.put(0, key_, 100 * kKiB), kSuccess);
  }

  wire::Tag ask_for_large() { return cluster_[0].load(key_of(0, 2), kLarge); }

  // Stops at the moment when the primary has two rooms.
  wire::Tag begin_move() {
    const Store& store = cluster_[0].core().store();
    const wire::Tag large = ask_for_large();
    const auto is_moving = [&] {
      return cluster_[0].usage().count == 1 && store.used() == 2 * cluster_[0].usage().bytes;
    };
    cluster_[0].files().stalls_when = is_moving;
    EXPECT_TRUE(cluster_.pass_until(kTimeout, is_moving));
    return large;
  }

  void go_on() { cluster_[0].files().stalls_when = nullptr; }

  const Key key_ = key_of(1);
  Cluster cluster_{3};
};

TEST_F(Moves, MakeRoomAndKeepThePrimary) {
  const Ref before = cluster_[0].status(key_).image;
  EXPECT_EQ(cluster_.finish(0, ask_for_large(), kTimeout), kSuccess);
  EXPECT_TRUE(cluster_[0].has_primary(key_));
  EXPECT_EQ(cluster_[0].status(key_).image.checksum, before.checksum);
  EXPECT_EQ(cluster_[0].core().store().used(), cluster_[0].usage().bytes);
  EXPECT_EQ(cluster_.read(1, key_), kSuccess);
}

TEST_F(Moves, WaitUntilThePrimaryIsClosed) {
  const wire::Tag open = cluster_[0].open(key_);
  const wire::Tag large = ask_for_large();
  cluster_.pass(kTimeout);
  EXPECT_EQ(cluster_[0].outcome(large), std::nullopt);
  cluster_[0].say(wire::Cancel{open});
  EXPECT_EQ(cluster_.finish(0, large, kTimeout), kSuccess);
}

TEST_F(Moves, DelayAnOpenAndFailNoCallHoweverSlow) {
  const wire::Tag large = begin_move();
  const wire::Tag open = cluster_[0].open(key_);
  cluster_.pass(2 * Cluster::kFullTimeout);
  EXPECT_EQ(cluster_[0].outcome(open), std::nullopt);
  EXPECT_EQ(cluster_.read(1, key_), kSuccess);
  go_on();
  EXPECT_EQ(cluster_.finish(0, open), kSuccess);
  EXPECT_EQ(cluster_.finish(0, large), kSuccess);
}

TEST_F(Moves, FailNoReaderThatWasToldOfTheOldImage) {
  const wire::Tag large = begin_move();
  cluster_[1].files().is_stalled = true;
  const wire::Tag open = cluster_[1].open(key_);
  cluster_.settle();
  cluster_.should_hold = [](const Letter& letter) { return letter.to == 1; };
  go_on();
  EXPECT_EQ(cluster_.finish(0, large), kSuccess);
  cluster_[1].files().is_stalled = false;
  cluster_.settle();
  cluster_.release();
  EXPECT_EQ(cluster_.finish(1, open), kSuccess);
}

TEST_F(Moves, LeaveThePrimaryAsItWasIfTheyFail) {
  const Ref before = cluster_[0].status(key_).image;
  const wire::Tag large = begin_move();
  cluster_[0].files().can_install = false;
  go_on();
  EXPECT_EQ(cluster_.finish(0, large, 2 * Cluster::kFullTimeout), ErrorCode::kStoreFull);
  EXPECT_EQ(cluster_[0].status(key_).image, before);
  EXPECT_EQ(cluster_[0].core().store().used(), cluster_[0].usage().bytes);
  EXPECT_EQ(cluster_.read(0, key_), kSuccess);
}

TEST_F(Moves, GiveDamagedBytesNoNewChecksum) {
  cluster_[0].files().damage();
  EXPECT_EQ(cluster_.finish(0, ask_for_large()), kSuccess);
  EXPECT_FALSE(cluster_[0].has_primary(key_));
}

TEST_F(Moves, EndAtAFree) {
  const wire::Tag large = begin_move();
  cluster_[1].say(wire::FreeDataset{99, key_});
  cluster_.settle();
  go_on();
  EXPECT_EQ(cluster_.finish(0, large), kSuccess);
  EXPECT_EQ(cluster_[0].usage().primaries, 0);
  EXPECT_EQ(cluster_[0].core().store().used(), cluster_[0].usage().bytes);
}

TEST_F(Moves, DoNotHoldUpADrain) {
  begin_move();
  EXPECT_TRUE(cluster_.drain(0));
  go_on();
  cluster_.pass(kTimeout);
  EXPECT_FALSE(cluster_[0].has_primary(key_));
  EXPECT_EQ(cluster_.primaries(key_), 1);
}

}  // namespace
}  // namespace plasmid::datasets
