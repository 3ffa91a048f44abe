// Tells whether this machine has renamed any of some files. It uses fanotify, since a user's many
// jobs would leave no instance of inotify for the programs that need one.
#pragma once

#include <sys/fanotify.h>
#include <sys/ioctl.h>

#include <optional>
#include <string>

#include "os/fd.h"

namespace plasmid::os {

class RenameWatch {
 public:
  void add(const std::string& path, bool with_its_entries) {
    if (is_whole_ && !events_) events_ = Fd(fanotify_init(FAN_CLOEXEC | kReportIds, O_RDONLY));
    const std::uint64_t events = kMovedItself | FAN_ONDIR | (with_its_entries ? kMovedFromIt : 0);
    is_whole_ = is_whole_ &&
                fanotify_mark(events_.get(), FAN_MARK_ADD, events, AT_FDCWD, path.c_str()) == 0;
  }

  // Nothing if that is not known.
  std::optional<bool> has_seen_one() const {
    if (int bytes = 0; ioctl(events_.get(), FIONREAD, &bytes) == 0 && bytes > 0) return true;
    return is_whole_ ? std::optional(false) : std::nullopt;
  }

 private:
  // The headers that the wheel is built with know nothing of these, from Linux 5.1.
  static constexpr unsigned kReportIds = 0x200;
  static constexpr unsigned kMovedFromIt = 0x40;
  static constexpr unsigned kMovedItself = 0x800;

  Fd events_;
  bool is_whole_ = true;
};

}  // namespace plasmid::os
