#include <unistd.h>

#include <fstream>

#include "os/process.h"
#include "unit/support.h"

namespace plasmid {
namespace {

// The files of cgroup version 2, for machines that have only version 1 to run a node in.
class CgroupTwo : public testing::Test {
 protected:
  CgroupTwo() { write("proc/self/cgroup", "0::/lab.slice/node.service\n"); }
  ~CgroupTwo() override { std::filesystem::remove_all(root_); }

  void write(const std::string& path, std::string_view text) const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text;
  }

  void add_group(const std::string& group, std::string_view limit) const {
    write("sys/fs/cgroup/" + group + "/memory.max", limit);
    write("sys/fs/cgroup/" + group + "/memory.current", "700\n");
    write("sys/fs/cgroup/" + group + "/memory.stat",
          "anon 300\nfile 400\nshmem 100\ninactive_file 200\nactive_file 100\n");
  }

  std::uint64_t free() const { return os::tightest_memory_limit(root_).value().free(); }

  std::filesystem::path root_ = testing::TempDir() + "cgroup-" + std::to_string(getpid());
};

TEST_F(CgroupTwo, MaxIsNoLimit) {
  add_group("lab.slice/node.service", "max\n");
  EXPECT_FALSE(os::tightest_memory_limit(root_));
}

TEST_F(CgroupTwo, TheTightestGroupAboveCountsAndItsPageCacheDoesNot) {
  add_group("lab.slice/node.service", "5000\n");
  add_group("lab.slice", "1000\n");
  EXPECT_EQ(free(), 600);
}

TEST_F(CgroupTwo, TheLowerOfHighAndMaxCounts) {
  add_group("lab.slice", "max\n");
  write("sys/fs/cgroup/lab.slice/memory.high", "900\n");
  EXPECT_EQ(free(), 500);
  add_group("lab.slice", "800\n");
  EXPECT_EQ(free(), 400);
}

TEST_F(CgroupTwo, CachedInodesDoNotCountButThoseOfTmpfsDo) {
  add_group(".", "1000\n");
  write("sys/fs/cgroup/memory.stat", "anon 100\nslab_reclaimable 550\nslab_unreclaimable 50\n");
  EXPECT_EQ(free(), 800);
  write("sys/fs/cgroup/memory.stat", "anon 100\nslab_reclaimable 150\nslab_unreclaimable 450\n");
  EXPECT_EQ(free(), 300);
}

TEST_F(CgroupTwo, AContainerHasOnlyItsOwnGroupMounted) {
  add_group(".", "2000\n");
  EXPECT_EQ(free(), 1600);
}

}  // namespace
}  // namespace plasmid
