// A process whose working directory is in a mount stays there when the mount is taken away, and a
// directory that is then emptied just looks empty. So a small shell shares the locks that keep such
// directories, and outlasts this process if any in a mount namespace may still be in them.
#pragma once

#include <sys/types.h>

#include <span>

#include "os/fd.h"

namespace plasmid::os {

class LockKeeper {
 public:
  // If this process is killed, the shell keeps `locks` until the namespace has no process left.
  static Result<LockKeeper> start(int mount_namespace, std::span<const int> locks);

  LockKeeper(LockKeeper&&) noexcept = default;
  LockKeeper& operator=(LockKeeper&&) = delete;
  // Ends the shell, if this process started it.
  ~LockKeeper() { say_last(""); }

  // Leaves the shell running until the namespace has no process left, and these have ended too.
  void leave_for(std::span<const pid_t> processes);

 private:
  LockKeeper(Fd line, pid_t shell) : line_(std::move(line)), shell_(shell) {}
  void say_last(std::string words);

  Fd line_;
  pid_t shell_;
  pid_t starter_ = getpid();
};

}  // namespace plasmid::os
