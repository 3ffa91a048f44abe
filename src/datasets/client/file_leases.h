// A write through a mapping changes no time in tmpfs, so only a lease can show that none was made.
#pragma once

#include <sys/resource.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "os/file_desk.h"

namespace plasmid {

// Read leases on any number of files. Each takes a descriptor, so use it on a thread that has a
// table of its own (apart.h), and no number that the program is given grows.
class FileLeases {
 public:
  explicit FileLeases(const os::DeskClient& desk) : desk_(desk) {}
  FileLeases(const FileLeases&) = delete;
  FileLeases& operator=(const FileLeases&) = delete;
  ~FileLeases() { restore_limit(); }

  static bool could_hold(std::size_t files);

  // As openat(). The process's soft limit on descriptors is raised if need be, until
  // restore_limit(), and a few are left for other work.
  os::Fd open(int directory, const char* path);
  void restore_limit();

  // These fail as os::take_read_lease(). The node leases its own files, some at a time, so the
  // last may have none until flush().
  bool add(os::Fd file);
  bool flush();

  // False once something has begun to open one of them for writing. It waits until they are closed.
  bool are_intact() const;

 private:
  static constexpr rlim_t kSpare = 32;

  const os::DeskClient& desk_;
  std::vector<os::Fd> files_;
  std::vector<int> for_node_;
  std::optional<rlimit> limit_before_;
};

}  // namespace plasmid
