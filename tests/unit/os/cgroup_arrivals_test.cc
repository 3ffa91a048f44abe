#include "os/cgroup_arrivals.h"

#include <gtest/gtest.h>

#include <fstream>

namespace plasmid::os {
namespace {

TEST(CgroupArrivals, AreMovesAndNewGroupsButNoOtherChange) {
  std::string name = testing::TempDir() + "plasmid-arrivals-XXXXXX";
  ASSERT_NE(mkdtemp(name.data()), nullptr);
  const std::filesystem::path group = name;
  const std::stop_source stop;
  const Duration long_time = std::chrono::minutes(1);
  CgroupArrivals arrivals;
  arrivals.watch(group);

  std::ofstream(group / "memory.events") << "max 1";
  EXPECT_FALSE(arrivals.wait(std::chrono::milliseconds(1), stop.get_token()));
  std::ofstream(group / "cgroup.procs") << 1;
  EXPECT_TRUE(arrivals.wait(long_time, stop.get_token()));
  std::filesystem::create_directory(group / "step");
  EXPECT_TRUE(arrivals.wait(long_time, stop.get_token()));
  std::filesystem::remove_all(group);
}

}  // namespace
}  // namespace plasmid::os
