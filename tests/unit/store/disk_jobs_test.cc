// No job has so many seeks that a healthy hard disk would be taken to hang.
#include "unit/store/spilling_fixture.h"

namespace plasmid {
namespace {

class DiskJobs : public SpillingFixture {
 protected:
  static constexpr std::uint64_t kObjects = 4096;

  struct Waiter final : RestoreWaiter {
    void on_restored(Restored /*result*/) override {}
  };

  // They are all only on disk.
  DiskJobs() : SpillingFixture(kMiB, kObjects * kGranule) {
    for (std::uint64_t i = 0; i < kObjects; ++i) primary(8);
    ask(store_.capacity());
    pass(kTimeout / 2);
    claims_.clear();
  }

  std::size_t run_jobs() {
    std::size_t jobs = 0;
    for (restorer_.flush(); !disk_.jobs.empty(); restorer_.flush(), ++jobs) finish_job();
    return jobs;
  }

  std::size_t jobs_to_read_every(std::uint64_t stride) {
    std::deque<Waiter> waiters;
    for (std::uint64_t number = 1; number <= kObjects; number += stride) {
      const Pin copy = store_.pin({kOwner, number});
      EXPECT_TRUE(store_.find_room_for(copy));
      restorer_.restore(copy, waiters.emplace_back());
    }
    return run_jobs();
  }
};

TEST_F(DiskJobs, NeighboursAreReadTogether) { EXPECT_EQ(jobs_to_read_every(1), 1); }

TEST_F(DiskJobs, ScatteredObjectsAreReadInMany) { EXPECT_GE(jobs_to_read_every(2), 10); }

TEST_F(DiskJobs, TheNextIsAtTheDiskWhileOneIsChecked) {
  std::deque<Waiter> waiters;
  for (std::uint64_t number = 1; number <= kObjects; number += 2) {
    const Pin copy = store_.pin({kOwner, number});
    ASSERT_TRUE(store_.find_room_for(copy));
    restorer_.restore(copy, waiters.emplace_back());
  }
  restorer_.flush();
  EXPECT_EQ(disk_.jobs.size(), 2);
  run_jobs();
}

TEST_F(DiskJobs, ScatteredHolesAreFilledInMany) {
  for (std::uint64_t number = 1; number <= kObjects; number += 2) free(number);
  pass(kTimeout / 2);
  for (std::uint64_t i = 0; i < kObjects / 2; ++i) primary(8);
  ASSERT_TRUE(spiller_.make_room(store_.idle_bytes()));
  EXPECT_GE(run_jobs(), 10);
}

using UnreadableCopy = SpillingFixture;

// A gather that names the object twice keeps its second pin until the first read has ended.
TEST_F(UnreadableCopy, GivesItsRoomToItsReplacementThoughItIsPinned) {
  primary(40 * kKiB);
  ASSERT_TRUE(spiller_.make_room(40 * kKiB));
  finish_job();
  const Pin unreadable = store_.pin({kOwner, 1});
  store_.unload(*unreadable);
  ASSERT_TRUE(store_.find_room_for(unreadable));
  EXPECT_FALSE(store_.fetch_anew(unreadable, true));
  EXPECT_TRUE(store_.fetch_anew(unreadable, false));
  EXPECT_EQ(store_.used(), 0);
  EXPECT_TRUE(store_.find({kOwner, 1})->storage().is_spilled());
}

using HungWrite = SpillingFixture;

TEST_F(HungWrite, GivesBackAFreedObjectsRoomAndItsLateEndSpillsNothing) {
  primary(40 * kKiB);
  primary(8 * kKiB);
  ASSERT_TRUE(spiller_.make_room(48 * kKiB));
  free(1);
  now_ += kTimeout;
  file_.tick(kTimeout);
  spiller_.flush();
  EXPECT_EQ(store_.used(), 8 * kKiB);

  while (!disk_.jobs.empty()) finish_job();
  EXPECT_FALSE(store_.find({kOwner, 2})->storage().is_spilled());
  EXPECT_EQ(file_.used(), 0);
  ASSERT_TRUE(spiller_.make_room(8 * kKiB));
  finish_job();
  EXPECT_TRUE(store_.find({kOwner, 2})->storage().is_spilled());
}

TEST_F(HungWrite, IsNotTakenForALaterWriteWhenItEnds) {
  primary(40 * kKiB);
  primary(8 * kKiB);
  file_.read({}, [](bool /*succeeded*/) {});
  ASSERT_TRUE(spiller_.make_room(40 * kKiB));
  free(1);
  now_ += kTimeout;
  file_.tick(kTimeout);
  spiller_.flush();
  finish_job();
  ASSERT_TRUE(spiller_.make_room(8 * kKiB));

  finish_job();
  EXPECT_FALSE(store_.find({kOwner, 2})->storage().is_spilled());
  while (!disk_.jobs.empty()) finish_job();
  EXPECT_TRUE(store_.find({kOwner, 2})->storage().is_spilled());
}

class LongSpill : public SpillingFixture {
 protected:
  static constexpr std::uint64_t kObjects = 100'000;

  LongSpill() : SpillingFixture(16 * kMiB, kObjects * kGranule) {
    for (std::uint64_t i = 0; i < kObjects; ++i) primary(8);
  }
};

// Each object in the queue takes heap, and is pinned.
TEST_F(LongSpill, QueuesFewObjectsAtATimeAndGoesOnByItself) {
  ASSERT_TRUE(spiller_.make_room(store_.capacity()));
  EXPECT_GT(store_.idle_bytes(), store_.capacity() * 3 / 4);
  while (!disk_.jobs.empty()) finish_job();
  EXPECT_EQ(store_.obtainable(), store_.capacity());
}

TEST_F(LongSpill, StopsAtAFailure) {
  ASSERT_TRUE(spiller_.make_room(store_.capacity()));
  disk_.jobs.pop_front();
  file_.on_done(false);
  EXPECT_EQ(store_.idle_bytes(), store_.capacity());
}

}  // namespace
}  // namespace plasmid
