#include "os/file_locks.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "os/paths.h"

namespace plasmid::os {

// A line is "1: POSIX  ADVISORY  WRITE 723 fe:01:1234 0 EOF". The kernel gives a page at a time,
// and skips a line if an earlier one goes in between, so the list is read twice.
FileLocks::FileLocks() {
  for (int reading = 0; reading < 2; ++reading) {
    std::ifstream list("/proc/locks");
    for (std::string line; std::getline(list, line);) {
      std::ranges::replace(line, ':', ' ');
      std::istringstream fields(line);
      std::string unused;
      std::string type;
      std::string access;
      pid_t holder = 0;
      unsigned high = 0;
      unsigned low = 0;
      ino_t inode = 0;
      fields >> unused >> type >> unused >> access >> holder;
      fields >> std::hex >> high >> low >> std::dec >> inode;
      if (!fields || (type != "POSIX" && type != "OFDLCK" && type != "FLOCK")) continue;
      by_inode_.emplace(inode, Lock{.device = makedev(high, low),
                                    .kind = access == "READ" ? Kind::kShared : Kind::kExclusive,
                                    .holder = holder,
                                    .is_record = type == "POSIX"});
    }
  }
}

// The list has a filesystem's own device, whereas Btrfs and overlays give their files others.
FileLocks::Kind FileLocks::on(const std::filesystem::path& path, dev_t device, ino_t inode) const {
  Kind strongest = Kind::kNone;
  for (auto [next, end] = by_inode_.equal_range(inode); next != end; ++next) {
    const Lock& lock = next->second;
    if (lock.device == device || (major(device) == 0 && lock.device == mount_of(path).device)) {
      strongest = std::max(strongest, lock.kind);
    }
  }
  return strongest;
}

pid_t FileLocks::excluder_of(dev_t device, ino_t inode) const {
  for (auto [next, end] = by_inode_.equal_range(inode); next != end; ++next) {
    const Lock& lock = next->second;
    if (lock.device == device && lock.kind == Kind::kExclusive) return lock.holder;
  }
  return 0;
}

bool FileLocks::has_record_locks(pid_t process) const {
  return std::ranges::any_of(by_inode_, [&](const auto& each) {
    return each.second.is_record && each.second.holder == process;
  });
}

}  // namespace plasmid::os
