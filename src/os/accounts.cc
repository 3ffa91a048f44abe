#include "os/accounts.h"

#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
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

}  // namespace plasmid::os
