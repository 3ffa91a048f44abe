// What memory cgroups, of either version, leave to this process.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace plasmid::os {

struct MemoryLimit {
  std::string path;
  std::uint64_t limit = 0;
  std::uint64_t used = 0;  // Without the page cache, which the kernel can take back.

  std::uint64_t free() const { return limit - std::min(limit, used); }
};

// Of this process's cgroup and those above it, the one with the least left.
std::optional<MemoryLimit> tightest_memory_limit(const std::filesystem::path& root = "/");

}  // namespace plasmid::os
