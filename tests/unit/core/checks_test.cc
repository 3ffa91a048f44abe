#include <deque>

#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class SharedChecks : public CoreFixture, private Hasher {
 protected:
  struct Reading {
    OwnerId worker;
    std::uint64_t offset;
  };

  SharedChecks() : CoreFixture(8 * kLarge) {
    core_.checks().use(*this, 1);
    ref_ = add_sound_copy(1);
  }

  Ref add_sound_copy(std::uint64_t number) {
    Buffer stored(layout_.stored_size());
    const Ref ref{.id = {kOwner, number},
                  .size = kLarge,
                  .checksum = add_checksums(stored, kLarge),
                  .owner_node = node(1),
                  .home = node(1)};
    copy_bytes(stored, add_copy(ref)->storage().extent.of(MutableBytes(memory_)));
    return ref;
  }

  // A new worker gets the object, and asks for its check.
  Reading read(const Ref& ref) {
    pass_time(std::chrono::microseconds(1));
    worker_ = core_.add_worker();
    hear_worker(encoded(wire::Verify{1}, {ref}));
    hear_worker(encoded(wire::Get{2, 1}, {ref}));
    const std::uint64_t offset = take<wire::Got>(replies()).at(0).items.at(0).value;
    hear_worker(encoded(wire::Check{3, offset, 1}));
    return {worker_, offset};
  }

  std::optional<bool> verdict(const Reading& reading) {
    const auto done = take<wire::Done>(to_workers_[reading.worker]);
    return done.empty() ? std::nullopt : std::optional(done.at(0).items.at(0).value != 0);
  }

  // Each job is one block. Gives the number that were run.
  std::size_t hash(std::size_t most = SIZE_MAX) {
    std::size_t count = 0;
    for (; count < most && !jobs_.empty(); ++count) {
      HashJob& job = *jobs_.front();
      jobs_.pop_front();
      job.run();
      core_.checks().on_hashed(job);
      core_.flush();
    }
    return count;
  }

  const Layout layout_{kLarge};
  Ref ref_;
  std::deque<HashJob*> jobs_;
  bool has_threads_ = true;

 private:
  std::size_t threads() const override { return 1; }
  bool submit(HashJob& job) override {
    if (has_threads_) jobs_.push_back(&job);
    return has_threads_;
  }
};

TEST_F(SharedChecks, ALatecomerAddsOnlyTheBlocksThatItHasMissed) {
  const Reading first = read(ref_);
  const std::size_t missed = hash(10);
  const std::size_t running = jobs_.size();
  const Reading late = read(ref_);
  hash(layout_.all_blocks() - missed);
  EXPECT_EQ(verdict(first), true);
  EXPECT_EQ(verdict(late), std::nullopt);
  EXPECT_EQ(hash(), missed + running);
  EXPECT_EQ(verdict(late), true);
}

TEST_F(SharedChecks, DamageBehindThePassIsFoundForALatecomer) {
  const Reading first = read(ref_);
  hash(10);
  memory_[first.offset] ^= std::byte{1};
  const Reading late = read(ref_);
  hash();
  EXPECT_EQ(verdict(late), false);
}

TEST_F(SharedChecks, DamageToTheListOfChecksumsIsFound) {
  const Reading first = read(ref_);
  hash();
  memory_[first.offset] ^= std::byte{1};
  layout_.add_sum(MutableBytes(memory_).subspan(first.offset), 0);
  const Reading second = read(ref_);
  hash();
  EXPECT_EQ(verdict(second), false);
}

TEST_F(SharedChecks, TheDeathOfTheReaderThatBeganAPassDelaysNoOther) {
  const Reading first = read(ref_);
  const Reading second = read(ref_);
  core_.remove_worker(first.worker);
  hash();
  EXPECT_EQ(verdict(second), true);
}

TEST_F(SharedChecks, ADesertedPassStopsAndKeepsItsMemoryUntilItsJobsHaveEnded) {
  core_.remove_worker(read(ref_).worker);
  store_.drop(*store_.find(ref_.id), ErrorCode::kObjectFreed);
  const std::size_t running = jobs_.size();
  EXPECT_GT(store_.used(), 0);
  EXPECT_EQ(hash(), running);
  EXPECT_EQ(store_.used(), 0);
}

TEST_F(SharedChecks, ANodeWithTooManyPassesOrNoThreadLeavesTheCheckToTheWorker) {
  for (std::uint64_t number = 2; number < 6; ++number) read(add_sound_copy(number));
  EXPECT_EQ(verdict(read(ref_)), false);
  hash();
  has_threads_ = false;
  EXPECT_EQ(verdict(read(ref_)), false);
}

TEST_F(SharedChecks, ACheckOfBytesThatTheWorkerHasNoViewOfIsABreach) {
  EXPECT_FALSE(hear_worker(encoded(wire::Check{1, 0})));
}

}  // namespace
}  // namespace plasmid
