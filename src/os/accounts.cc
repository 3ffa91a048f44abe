#include "os/accounts.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <fstream>
#include <limits>
#include <string>

namespace plasmid::os {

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
  if (!map) return false;  // The kernel has no user namespaces.
  std::uint64_t mapped = 0;
  for (std::uint64_t inside = 0, outside = 0, count = 0; map >> inside >> outside >> count;) {
    mapped += count;
  }
  return mapped < std::numeric_limits<uid_t>::max();
}

// The kernel's check for a signal compares the users themselves.
bool is_same_user(const ucred& process) {
  if (process.uid != geteuid()) return false;
  return !stands_for_many_users(process.uid) || (process.pid > 0 && kill(process.pid, 0) == 0);
}

}  // namespace plasmid::os
