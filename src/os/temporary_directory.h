// A private directory for large temporary files. A lock shows that it is in use, so the next one
// that this user makes in the same place removes those of processes that were killed.
#pragma once

#include <filesystem>

#include "os/fd.h"
#include "os/process.h"

namespace plasmid::os {

class TemporaryDirectory {
 public:
  // A process that is forked from the owner gets the same directory for it, whichever is first.
  struct Name {
    std::uint64_t number = unpredictable<std::uint64_t>();
    pid_t owner = getpid();
  };

  // $TMPDIR, or else /var/tmp. Never /dev/shm, where a cleaner would free its name for any user.
  static std::filesystem::path default_parent();
  static Result<TemporaryDirectory> create(const std::filesystem::path& parent, const Name& name);
  // For an owner that has made none, but whose children may have.
  static void remove(const std::filesystem::path& parent, const Name& name);
  static void sweep(const std::filesystem::path& parent);

  TemporaryDirectory(TemporaryDirectory&&) noexcept = default;
  TemporaryDirectory& operator=(TemporaryDirectory&&) = delete;
  // Removes the directory, if this process is its owner.
  ~TemporaryDirectory();

  // It has no links in it.
  const std::filesystem::path& path() const { return path_; }
  // False once something has removed it.
  bool is_in_place() const;
  // Keeps the directory until this process ends, which takes no descriptor. The caller removes it.
  void leave() &&;

 private:
  TemporaryDirectory(std::filesystem::path path, Fd lock, pid_t owner)
      : path_(std::move(path)), lock_(std::move(lock)), owner_(owner) {}

  std::filesystem::path path_;
  Fd lock_;
  pid_t owner_;
};

}  // namespace plasmid::os
