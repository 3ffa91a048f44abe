// Wakes a thread as soon as a process is moved into a cgroup, or a group is made below it.
#pragma once

#include <filesystem>
#include <stop_token>

#include "base/time.h"
#include "os/fd.h"

namespace plasmid::os {

class CgroupArrivals {
 public:
  CgroupArrivals();

  // A user has few instances of inotify, so the first call takes one. A failure goes unreported,
  // since CLONE_INTO_CGROUP gives no event either, and the caller must poll anyway.
  void watch(const std::filesystem::path& group);
  // True if something has arrived since the last call.
  bool wait(Duration longest, const std::stop_token& stop);

 private:
  bool take_events();

  Fd stopped_;
  Fd events_;
};

}  // namespace plasmid::os
