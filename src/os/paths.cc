#include "os/paths.h"

#include <algorithm>
#include <deque>
#include <fstream>
#include <sstream>

#include "os/fd.h"

namespace plasmid::os {
namespace {

namespace fs = std::filesystem;

bool is_public(const fs::path& directory) {
  std::error_code ignored;  // The permissions are then unknown, which has every bit.
  return (fs::status(directory, ignored).permissions() & fs::perms::others_write) !=
         fs::perms::none;
}

}  // namespace

std::vector<PathEntry> entries_on_the_way(const fs::path& path) {
  std::error_code ignored;
  std::deque<fs::path> names(path.begin(), path.end());
  std::vector<PathEntry> entries;
  fs::path reached = ".";  // It has no links in it. What is above "." may be closed to this user.
  for (int links = 0; !names.empty() && links <= kMostLinks;) {
    const fs::path name = std::move(names.front());
    names.pop_front();
    if (name.empty() || name == ".") continue;
    if (name == "/" || name == "..") {
      reached /= name;
      continue;
    }
    PathEntry& entry =
        entries.emplace_back(PathEntry{.path = reached / name, .is_in_public = is_public(reached)});
    if (lstat(entry.path.c_str(), &entry.status) != 0) break;
    if (S_ISLNK(entry.status.st_mode)) {
      const fs::path target = fs::read_symlink(entry.path, ignored);
      names.insert(names.begin(), target.begin(), target.end());
      ++links;
    } else {
      reached /= name;
    }
  }
  return entries;
}

// The path is also checked as it is written, since a link in /proc may not lead where it says.
bool is_in_public_directory(const fs::path& path) {
  std::error_code ignored;
  for (fs::path step = fs::absolute(path, ignored); step.has_relative_path();) {
    step = step.parent_path();
    if (is_public(step)) return true;
  }
  return std::ranges::any_of(entries_on_the_way(path), &PathEntry::is_in_public);
}

Mount mount_of(const std::filesystem::path& path) {
  const Fd file(open(path.c_str(), O_PATH | O_CLOEXEC));
  std::ifstream about("/proc/thread-self/fdinfo/" + std::to_string(file.get()));
  std::string number;
  while (about >> number && number != "mnt_id:") {
  }
  if (!(about >> number)) return {};
  std::ifstream mounts("/proc/thread-self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::istringstream fields(line);
    std::string field;
    if (!(fields >> field) || field != number) continue;
    while (fields >> field && field != "-") {
    }
    Mount mount;
    fields >> mount.type >> mount.source >> field;
    mount.is_read_only = field == "ro" || field.starts_with("ro,");
    return mount;
  }
  return {};
}

}  // namespace plasmid::os
