#include "os/accounts.h"

#include <fmt/core.h>
#include <pwd.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <string>
#include <string_view>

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

bool is_service_account(uid_t user) {
  constexpr uid_t kFirstPerson = 1000;
  if (user >= kFirstPerson) return false;
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> strings{};
  getpwuid_r(user, &entry, strings.data(), strings.size(), &found);
  if (found == nullptr || found->pw_shell == nullptr) return false;
  const std::string_view shell = found->pw_shell;
  return shell.ends_with("/nologin") || shell.ends_with("/false");
}

}  // namespace plasmid::os
