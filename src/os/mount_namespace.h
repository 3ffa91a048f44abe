// A private mount namespace, with read-only bind mounts, that child processes can enter. A user who
// is not root gets a user namespace with it. The calling process stays where it is: short-lived
// helpers do the work, so the caller may have threads.
#pragma once

#include <functional>
#include <map>
#include <set>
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
    bool hides_directory = false;  // One that uncover() or unbind_all() may have to show again.
    int error = 0;                 // Set if it could not be mounted.
  };

  // It starts with the caller's mounts. Later ones, such as automounts, come in, and none go out.
  static Result<MountNamespace> create();

  bool has_user_namespace() const { return static_cast<bool>(users_); }

  // Mounts an empty tmpfs on `directory`, makes `names` in it, and makes it read-only. A name that
  // ends with a slash is a directory, and any other is an empty file.
  Result<> add_mount_points(const std::string& directory, std::span<const std::string> names);
  Result<> bind(std::span<Bind> binds);
  // Call it after the last bind. The two below then also reach namespaces that are made from this
  // one, such as a container's, unless they make their mounts private.
  Result<> share_with_copies();
  // Shows again the file or directory that a bind hides at this path, or above it.
  void uncover(const std::string& path);
  // Shows all again, if a process is still inside to see it, or in a namespace that shares its
  // mounts. True if one of them is still in a directory that was bound.
  bool unbind_all();
  // The descendants of those inside, and of this process, that have gone on to namespaces with a
  // mount from one of the directories that have these last names.
  std::vector<pid_t> processes_with_copies(std::span<const std::string> names) const;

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
  std::vector<pid_t> processes_elsewhere(
      const std::function<bool(const std::string&)>& has_mounts) const;
  bool bind_read_only(const Bind& bind);

  Fd users_;  // Empty if the caller may mount without one.
  Fd mounts_;
  // Entering a namespace resets both, and their names may lead through closed directories.
  Fd root_;
  Fd working_directory_;
  std::vector<std::string> bound_;
  std::set<std::string> peer_groups_;  // Of its mounts.

  struct Hidden {
    Fd directory;
    Fd mounts;  // A copy of its own and all under it, which is attached nowhere.
  };
  std::map<std::string, Hidden> hidden_;  // By path.
};

// The open directory again, through a read-only mount that is attached nowhere. A file that is
// opened from it cannot be written under its name in /dev/fd either. Empty if nothing can be
// mounted here. REQUIRES: nobody could guess `name`, which is the directory's last.
Fd read_only_view(int directory, const std::string& name);
bool can_make_views();

}  // namespace plasmid::os
