#include "os/processes.h"

#include <fmt/core.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <map>
#include <sstream>

namespace plasmid::os {
namespace {

pid_t parent_of(pid_t process) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), status, '\0');
  char state = 0;
  pid_t parent = 0;
  std::istringstream(status.substr(status.rfind(')') + 1)) >> state >> parent;
  return parent;
}

// A line is "7f00-7f01 rw-s 00000000 00:1a 1234 /dev/shm/counts".
bool maps_to_write(pid_t process, const std::set<std::pair<dev_t, ino_t>>& files) {
  std::ifstream mappings(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(mappings, line);) {
    const std::string_view access = std::string_view(line).substr(line.find(' ') + 1, 4);
    if (!access.ends_with("w-s") && !access.ends_with("wxs")) continue;
    std::istringstream fields(line);
    std::string unused;
    unsigned high = 0;
    unsigned low = 0;
    ino_t inode = 0;
    (fields >> unused >> unused >> unused >> std::hex >> high).ignore() >> low >> std::dec >> inode;
    if (files.contains({makedev(high, low), inode})) return true;
  }
  return false;
}

}  // namespace

std::vector<int> numbers_in(const std::filesystem::path& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator next(directory, error); !error && next != end(next);
       next.increment(error)) {
    const std::string name = next->path().filename();
    int number = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), number).ec == std::errc()) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

std::vector<pid_t> with_descendants(std::vector<pid_t> processes) {
  if (processes.empty()) return processes;
  std::multimap<pid_t, pid_t> by_parent;
  for (const pid_t other : numbers_in("/proc")) {
    if (std::ranges::count(processes, other) == 0) by_parent.emplace(parent_of(other), other);
  }
  for (std::size_t i = 0; i < processes.size(); ++i) {
    while (const auto child = by_parent.extract(processes[i])) processes.push_back(child.mapped());
  }
  return processes;
}

std::vector<pid_t> processes_mapping(const std::set<std::pair<dev_t, ino_t>>& files) {
  std::vector<pid_t> found = numbers_in("/proc");
  std::erase_if(found,
                [&](pid_t other) { return other == getpid() || !maps_to_write(other, files); });
  return found;
}

std::optional<std::string> turns_of(const std::vector<pid_t>& processes) {
  std::string turns;
  for (const pid_t process : processes) {
    for (const pid_t thread : numbers_in(fmt::format("/proc/{}/task", process))) {
      std::ifstream status(fmt::format("/proc/{}/task/{}/status", process, thread));
      for (std::string line; std::getline(status, line);) {
        if (line.starts_with("State:\tR")) return std::nullopt;
        if (line.find("voluntary_ctxt_switches") != std::string::npos) turns += line;
      }
    }
  }
  return turns;
}

}  // namespace plasmid::os
