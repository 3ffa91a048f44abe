#include "os/memory_limit.h"

#include <filesystem>
#include <fstream>

namespace plasmid::os {
namespace {

namespace fs = std::filesystem;

struct Version {
  const char* mark;  // In a line of /proc/self/cgroup, before the path.
  const char* mount;
  const char* limit;
  const char* usage;
  std::string prefix;  // Of the names in memory.stat that count the groups below too.
};

// Nothing for "max", which is no limit.
std::optional<std::uint64_t> read_number(const fs::path& path) {
  std::uint64_t number = 0;
  return std::ifstream(path) >> number ? std::optional(number) : std::nullopt;
}

std::optional<MemoryLimit> limit_of(const fs::path& group, const Version& version) {
  const auto limit = read_number(group / version.limit);
  auto used = read_number(group / version.usage);
  if (!limit || !used) return std::nullopt;
  std::ifstream stat(group / "memory.stat");
  std::string name;
  for (std::uint64_t bytes = 0; stat >> name >> bytes;) {
    if (name == version.prefix + "active_file" || name == version.prefix + "inactive_file") {
      *used -= std::min(*used, bytes);
    }
  }
  return MemoryLimit{group.string(), *limit, *used};
}

}  // namespace

std::optional<MemoryLimit> tightest_memory_limit(const fs::path& root) {
  const Version first{":memory:/", "sys/fs/cgroup/memory", "memory.limit_in_bytes",
                      "memory.usage_in_bytes", "total_"};
  const Version second{"0::/", "sys/fs/cgroup", "memory.max", "memory.current", ""};
  std::optional<MemoryLimit> tightest;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const Version& version = line.starts_with(second.mark) ? second : first;
    if (line.find(version.mark) == std::string::npos) continue;
    // In a container, only the end of this walk may exist: its own group is what is mounted.
    for (fs::path group = line.substr(line.find('/') + 1);; group = group.parent_path()) {
      const auto found = limit_of(root / version.mount / group, version);
      if (found && (!tightest || found->free() < tightest->free())) tightest = found;
      if (!group.has_relative_path()) break;
    }
  }
  return tightest;
}

}  // namespace plasmid::os
