// Who could have had a hand in where a path leads.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string>
#include <vector>

namespace plasmid::os {

inline constexpr int kMostLinks = 40;  // As many as the kernel follows in one path.

struct PathEntry {
  std::filesystem::path path;
  struct stat status{};       // Of a link itself.
  bool is_in_public = false;  // Every user can write to the directory that it is in.
};

// Each directory, link and file that the kernel meets as it resolves the path, in that order. The
// last has zeros for its status if it is missing.
std::vector<PathEntry> entries_on_the_way(const std::filesystem::path& path);

// Whether every user can write to some directory on the way to it.
bool is_in_public_directory(const std::filesystem::path& path);

// As /proc/self/mountinfo has it.
struct Mount {
  std::string type;
  std::string source;
  bool is_read_only = false;  // The filesystem itself, and not just this mount of it.
};

// The one that has this file. Empty if the file has gone.
Mount mount_of(const std::filesystem::path& path);

}  // namespace plasmid::os
