#include "os/accounts.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdint>
#include <fstream>
#include <limits>
#include <string>

#include "os/unix_socket.h"

namespace plasmid::os {
namespace {

// Only an owner may ask for O_NOATIME. The kernel checks that before it finds that a socket cannot
// be opened.
std::optional<ino_t> inode_of_own(const Fd& entry) {
  struct stat status{};
  if (!entry || fstat(entry.get(), &status) != 0 || status.st_uid != geteuid()) return {};
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode) && !S_ISSOCK(status.st_mode)) return {};
  const Fd opened(open(entry.path().c_str(), O_RDONLY | O_NOATIME | O_NONBLOCK | O_CLOEXEC));
  return opened || errno == ENXIO ? std::optional(status.st_ino) : std::nullopt;
}

}  // namespace

// The user is compared since the process may have ended, and one of ours may have its number now.
bool was_started_here(const ucred& process) {
  if (process.pid <= 0) return false;  // It is in another namespace.
  bool is_ours = getsid(process.pid) == getsid(0);
  std::ifstream status(fmt::format("/proc/{}/status", process.pid));
  for (std::string line; std::getline(status, line);) {
    if (line == fmt::format("PPid:\t{}", getpid())) is_ours = true;
    if (line.starts_with(fmt::format("Uid:\t{}\t", process.uid))) return is_ours;
  }
  return false;
}

bool stands_for_many_users(uid_t user) {
  uid_t overflow = 65534;  // The kernel's default.
  if (uid_t set = 0; std::ifstream("/proc/sys/kernel/overflowuid") >> set) overflow = set;
  if (user != overflow) return false;
  std::ifstream map("/proc/self/uid_map");
  if (!map) return access("/proc/self", F_OK) != 0;  // Or the kernel has no user namespaces.
  std::uint64_t mapped = 0;
  for (std::uint64_t inside = 0, outside = 0, count = 0; map >> inside >> outside >> count;) {
    mapped += count;
  }
  return mapped < std::numeric_limits<uid_t>::max();
}

gid_t overflow_group() {
  gid_t set = 0;
  return std::ifstream("/proc/sys/kernel/overflowgid") >> set ? set : 65534;
}

std::optional<ino_t> inode_if_own(const std::filesystem::path& path) {
  return inode_of_own(Fd(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC)));
}

Fd connect_if_own(const std::string& path) {
  const Fd entry(open(path.c_str(), O_PATH | O_CLOEXEC));
  return inode_of_own(entry) ? connect_unix(entry.path()) : Fd();
}

}  // namespace plasmid::os
