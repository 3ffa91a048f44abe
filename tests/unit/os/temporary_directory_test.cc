#include "os/temporary_directory.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

namespace plasmid::os {
namespace {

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
