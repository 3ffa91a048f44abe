// A private mount namespace, with read-only bind mounts, that child processes can enter. A user who
// is not root gets a user namespace with it. The calling process stays where it is: short-lived
// helpers do the work, so the caller may have threads.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "os/fd.h"

namespace plasmid::os {

class MountNamespace {
 public:
  struct Bind {
    // `from` is relative to this open directory, which must still have the name `directory_name`.
    int directory = -1;
    std::string directory_name;
    std::string from;
    std::string to;
    std::vector<std::string> spared{};  // Files under the directory `to` that stay as they are.
    int error = 0;                      // Set if it could not be mounted.
  };

  // It starts with the caller's mounts. Later ones, such as automounts, come in, and none go out.
  static Result<MountNamespace> create();

  bool has_user_namespace() const { return static_cast<bool>(users_); }

  // Mounts an empty tmpfs on `directory`, makes `names` in it, and makes it read-only. A name that
  // ends with a slash is a directory, and any other is an empty file.
  Result<> add_mount_points(const std::string& directory, std::span<const std::string> names);
  Result<> bind(std::span<Bind> binds);
  // Takes one bind away. Processes keep the files and directories that they have open in it.
  void unbind(const std::string& path);
  // Takes all away, if a process is still inside to see them. Gives processes() if any of those may
  // still be in a directory that was bound.
  std::vector<pid_t> unbind_all();

  // Those that are inside, and their descendants, which may have copies of the mounts.
  std::vector<pid_t> processes() const;
  int descriptor() const { return mounts_.get(); }
  // A path from this open directory leads to what processes inside see.
  int root() const { return root_.get(); }

  // Moves this process in, with the same working directory. False, with errno, if it fails.
  // It may be called between fork and exec. REQUIRES: the process has one thread.
  bool enter() const noexcept;

 private:
  MountNamespace() = default;
  const char* set_up() noexcept;
  bool join() const noexcept;
  std::vector<pid_t> processes_inside() const;
  void unmount(std::span<const std::string> paths);

  Fd users_;  // Empty if the caller may mount without one.
  Fd mounts_;
  // Entering a namespace resets both, and their names may lead through closed directories.
  Fd root_;
  Fd working_directory_;
  std::vector<std::string> bound_;
  bool was_any_busy_ = false;  // Of the directories that have been unmounted.
};

// The open directory again, through a read-only mount that is attached nowhere. A file that is
// opened from it cannot be written under its name in /dev/fd either. Empty if nothing can be
// mounted here.
Fd read_only_view(int directory);

}  // namespace plasmid::os
