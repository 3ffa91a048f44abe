// Keeps exit() waiting for work that another thread of this process is doing. The wait takes no
// lock, since a signal handler may call exit() on a thread that holds one.
#pragma once

#include <utility>

#include "base/time.h"

namespace plasmid::os {

// exit() waits until each of these that was made before it has been destroyed.
class ExitDelay {
 public:
  ExitDelay() = default;
  // exit() gives up after `patience` without a call of note_progress().
  explicit ExitDelay(Duration patience);
  ExitDelay(ExitDelay&& other) noexcept : is_counted_(std::exchange(other.is_counted_, false)) {}
  ExitDelay& operator=(ExitDelay&&) = delete;
  ~ExitDelay();

  static void note_progress();
  // For a forked child, which must not destroy those that it has inherited.
  static void forget_all();

 private:
  bool is_counted_ = false;
};

}  // namespace plasmid::os
