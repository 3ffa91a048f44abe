// Tells whether anybody has had a file open for writing since it was last looked at. In tmpfs that
// is the only sign of a write through a mapping, short of the bytes themselves.
//
// It is an inotify instance whose events nobody reads. A file gets a one-shot watch, which the
// kernel removes when a writer closes the file or unmaps it. So the watch's number stays the same
// exactly as long as no writer has come and gone. All of a user's nodes on a machine that have the
// same --group, and their workers, share one instance, so that they see the same numbers.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/time.h"
#include "os/dataset_home.h"

namespace plasmid::os {

// True only if nobody has the file open or mapped for writing. Only its owner can find that out.
bool has_no_writer(int file);

class WriterWatch {
 public:
  // Two looks at a file give the same epoch only if it had no writer at any time between them.
  struct Epoch {
    std::uint64_t instance;
    std::uint64_t watch;
  };

  // For a node: the instance that another node offers, or else a new one. Gives the socket on which
  // to offer it from `home` too. Nothing, if the others do not answer in time.
  static std::optional<std::pair<WriterWatch, Fd>> join(const DatasetHome& home, Time until);
  // For a worker: the instance that its node offers.
  static std::optional<WriterWatch> borrow(const DatasetHome& home, Time until);
  // False once a cleaner of /dev/shm has removed the home or its socket.
  static bool is_offered_in(const DatasetHome& home);

  // Answers a caller of the socket.
  void offer(int caller) const;

  // Nothing, if the file may have a writer now or cannot be watched.
  std::optional<Epoch> epoch_of(int file) const;

 private:
  WriterWatch(Fd inotify, std::uint64_t instance)
      : inotify_(std::move(inotify)), instance_(instance) {}

  static std::optional<WriterWatch> first_offer(std::span<const Fd> sockets, Time until);

  Fd inotify_;
  std::uint64_t instance_;
};

}  // namespace plasmid::os
