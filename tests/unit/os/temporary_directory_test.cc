#include "os/temporary_directory.h"

#include <gtest/gtest.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <atomic>
#include <functional>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "os/dataset_home.h"

namespace {
thread_local std::function<void()> before_next_lock;
}

// Takes the place of the C library's, so that a test can act between an open and its lock.
extern "C" int flock(int fd, int operation) noexcept {
  if (before_next_lock) std::exchange(before_next_lock, {})();
  return static_cast<int>(syscall(SYS_flock, fd, operation));
}

namespace plasmid::os {
namespace {

TEST(DatasetHome, IsMadeThoughSweepsTakeItsFirstTries) {
  int sweeps = 0;
  const std::function<void()> sweep = [&] {
    sweep_datasets();
    if (++sweeps < 20) before_next_lock = sweep;
  };
  before_next_lock = sweep;
  const auto home = DatasetHome::create({});
  before_next_lock = {};
  ASSERT_TRUE(home);
  EXPECT_TRUE(home->is_in_place());
  EXPECT_EQ(sweeps, 20);
}

TEST(TemporaryDirectory, ASweepThatLocksLateSparesANewDirectoryOfTheSameName) {
  const auto parent = TemporaryDirectory::create(TemporaryDirectory::default_parent(), {});
  ASSERT_TRUE(parent);
  const TemporaryDirectory::Name name;
  std::optional made(TemporaryDirectory::create(parent->path(), name));
  ASSERT_TRUE(*made);
  const std::filesystem::path path = (*made)->path();
  before_next_lock = [&] {
    made.reset();
    made.emplace(TemporaryDirectory::create(parent->path(), name));
  };
  EXPECT_FALSE(remove_unless_kept(path));
  ASSERT_TRUE(*made);
  EXPECT_TRUE((*made)->is_in_place());
}

// Each creation sweeps, and may find another's directory before that is locked.
TEST(TemporaryDirectory, ManyMadeAtOnceOutlastEachOthersSweeps) {
  const auto parent = TemporaryDirectory::create(TemporaryDirectory::default_parent(), {});
  ASSERT_TRUE(parent);
  std::atomic<int> failures = 0;
  std::vector<std::jthread> makers(16);
  for (std::jthread& maker : makers) {
    maker = std::jthread([&] {
      for (int turn = 0; turn < 300; ++turn) {
        const auto made = TemporaryDirectory::create(parent->path(), {});
        if (!made || !made->is_in_place()) ++failures;
      }
    });
  }
  makers.clear();
  EXPECT_EQ(failures, 0);
  EXPECT_TRUE(std::filesystem::is_empty(parent->path()));
}

}  // namespace
}  // namespace plasmid::os
