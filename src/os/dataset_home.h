// The directory in /dev/shm where one life of a node keeps its datasets, each in a directory of its
// own. Named files outlive a killed process, so locks say which of them are still needed: a node
// locks its home, and each user of a dataset locks that dataset's directory.
//
// A cleaner of /dev/shm may remove a home at any time, and any user can then take its name. So a
// home is opened and checked once, and all that is done in it goes through that descriptor.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "os/fd.h"

namespace plasmid::os {

class DatasetHome {
 public:
  // Only this user can enter it, and `group` if there is one.
  static Result<DatasetHome> create(std::optional<gid_t> group);

  // For a worker, of the path that its node has named. It fails unless that is a home which only
  // the node's `user` can change.
  static Result<DatasetHome> open(const std::filesystem::path& path, uid_t user);

  // The paths of all that look like homes, whoever made them.
  static std::vector<std::filesystem::path> list();

  // The name by which other processes find it.
  const std::filesystem::path& path() const { return path_; }
  // A path for this process alone, which leads to this very directory for as long as it is open.
  std::filesystem::path own_path() const;
  int descriptor() const { return directory_.get(); }
  // False once path() leads to something else, or to nothing.
  bool is_in_place() const;

  // Nothing removes the dataset's directory while the descriptor is open. Empty, with errno, if it
  // has gone.
  Fd keep(const std::filesystem::path& name) const;
  // Opens a file for writing, unless it is a link or not the node's own. Empty, with errno, if not.
  Fd open_to_fill(const std::filesystem::path& name) const;

 private:
  static Result<DatasetHome> try_to_create(std::optional<gid_t> group);
  DatasetHome(std::filesystem::path path, Fd directory)
      : path_(std::move(path)), directory_(std::move(directory)) {}

  std::filesystem::path path_;
  Fd directory_;
};

// Whether the path leads to this very directory.
bool is_named(const std::filesystem::path& path, const Fd& directory);

// What root has mounted in a dataset is somebody's own, and must be left as it is.
bool is_mount_point(const std::filesystem::path& path);

// Whether a worker has this dataset's directory open.
bool is_kept(const std::filesystem::path& path);
// Removes a tree, read-only and immutable entries too, but no mounts. False if some is left.
bool remove_tree(const std::filesystem::path& directory);
// The same, but what cannot be removed is left under another name. False if someone keeps it.
bool remove_unless_kept(const std::filesystem::path& path);

// Removes all that nobody keeps from the homes of this user's nodes that have ended.
void sweep_datasets();
// The same for one home. It does nothing with any other path. True if some of it is still left.
bool sweep_datasets(const std::filesystem::path& home);

}  // namespace plasmid::os
