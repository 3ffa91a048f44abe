// What /proc shows of this machine's other processes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace plasmid::os {

// The entries of a directory of /proc that are numbers: its processes, threads or descriptors.
std::vector<int> numbers_in(const std::filesystem::path& directory);

// These processes, and then all that descend from them.
std::vector<pid_t> with_descendants(std::vector<pid_t> processes);

// The others that can write to any of these files through a mapping.
std::vector<pid_t> processes_mapping(const std::set<std::pair<dev_t, ino_t>>& files);

// How often each of their threads has left a core. If two of these are equal, none of them ran in
// between. Nothing if one is running.
std::optional<std::string> turns_of(const std::vector<pid_t>& processes);

}  // namespace plasmid::os
