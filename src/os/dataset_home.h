// The directory in /dev/shm where one life of a node keeps its datasets, each in a directory of its
// own. Named files outlive a killed process, so locks say which of them are still needed: a node
// locks its home, and each user of a dataset locks that dataset's directory.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "os/fd.h"

namespace plasmid::os {

class DatasetHome {
 public:
  // Only this user can enter it, and `group` if there is one.
  static Result<DatasetHome> create(std::optional<gid_t> group);

  const std::filesystem::path& path() const { return path_; }

 private:
  DatasetHome(std::filesystem::path path, Fd lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path path_;
  Fd lock_;
};

// Nothing removes the directory while the descriptor is open. Empty, with errno, if it has gone.
Fd keep_directory(const std::filesystem::path& path);

// Removes a tree, read-only directories too. False if someone keeps it.
bool remove_unless_kept(const std::filesystem::path& path);

// Removes all that nobody keeps from the homes of this user's nodes that have ended.
void sweep_datasets();
// The same for one home.
void sweep_datasets(const std::filesystem::path& home);

}  // namespace plasmid::os
