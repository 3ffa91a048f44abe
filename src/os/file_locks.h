// The locks that this machine's processes hold on files, as /proc/locks lists them. To try for a
// lock instead could make another process's own try fail.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>

namespace plasmid::os {

class FileLocks {
 public:
  enum class Kind : std::uint8_t { kNone, kShared, kExclusive };

  // Reads the list, which takes the kernel some milliseconds.
  FileLocks();

  bool may_have(ino_t inode) const { return by_inode_.contains(inode); }
  // The strongest on the file that has this path, and these numbers in its status.
  Kind on(const std::filesystem::path& path, dev_t device, ino_t inode) const;
  // The process that has taken an exclusive one on this file, or else zero.
  pid_t excluder_of(dev_t device, ino_t inode) const;
  // Whether the process has any that closing a descriptor would end.
  bool has_record_locks(pid_t process) const;

 private:
  struct Lock {
    dev_t device = 0;
    Kind kind = Kind::kNone;
    pid_t holder = 0;
    bool is_record = false;
  };

  std::multimap<ino_t, Lock> by_inode_;
};

}  // namespace plasmid::os
