// A private directory for large temporary files. A lock shows that it is in use, so the next one
// that this user makes in the same place removes those of processes that were killed.
#pragma once

#include <filesystem>

#include "os/fd.h"

namespace plasmid::os {

class TemporaryDirectory {
 public:
  // $TMPDIR, or else /var/tmp. Never /dev/shm, where a cleaner would free its name for any user.
  static std::filesystem::path default_parent();
  static Result<TemporaryDirectory> create(const std::filesystem::path& parent);
  static void sweep(const std::filesystem::path& parent);

  TemporaryDirectory(TemporaryDirectory&&) noexcept = default;
  TemporaryDirectory& operator=(TemporaryDirectory&&) = delete;
  // Removes the directory, but not in a forked child.
  ~TemporaryDirectory();

  // It has no links in it.
  const std::filesystem::path& path() const { return path_; }
  // False once something has removed it.
  bool is_in_place() const;

 private:
  TemporaryDirectory(std::filesystem::path path, Fd lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path path_;
  Fd lock_;
  pid_t creator_ = getpid();
};

}  // namespace plasmid::os
