#include "os/read_only_view.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>

namespace plasmid::os {

// A program that resolves /dev/fd/N gets a path from the mount's root. So that is the directory's
// parent, and the path leads to no other file.
Fd read_only_view(int directory, const std::string& name) {
  // glibc 2.28, which the wheel supports, knows nothing of the mount calls of Linux 5.2 and 5.12.
  constexpr long kOpenTree = 428;
  constexpr long kMountSetattr = 442;
  constexpr unsigned kCloneTree = 1;
  constexpr std::array<std::uint64_t, 4> kReadOnly{1};
  const Fd parent(static_cast<int>(syscall(kOpenTree, directory, "..", kCloneTree | O_CLOEXEC)));
  if (!parent || syscall(kMountSetattr, parent.get(), "", AT_EMPTY_PATH, kReadOnly.data(),
                         sizeof kReadOnly) != 0) {
    return {};
  }
  Fd view(openat(parent.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat given{};
  struct stat found{};
  const bool is_same = fstat(directory, &given) == 0 && fstat(view.get(), &found) == 0 &&
                       given.st_dev == found.st_dev && given.st_ino == found.st_ino;
  return is_same ? std::move(view) : Fd();
}

}  // namespace plasmid::os
