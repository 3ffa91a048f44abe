// What a node does with its datasets' files for workers that cannot do it themselves. A member of
// its group does not own them, so can take no lease. A worker with another /dev/shm cannot name
// them. All workers send to one datagram socket, each request with a socket for its answer.
//
// No directory's descriptor is ever handed out: its ".." would lead out of a container.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "os/poller.h"

namespace plasmid::os {

// The kernel grants one only while nobody has the file open or mapped for writing, and ends it
// before anybody does. It belongs to the open file, whichever process has that. False, with errno:
// EAGAIN if there is a writer, and EACCES if the file is another user's.
bool take_read_lease(int file);
bool has_read_lease(int file);

class FileDesk final : private Poller::Handler {
 public:
  FileDesk(Poller& poller, std::optional<gid_t> group);

  // Empty if the node had no descriptors for it.
  const Fd& for_workers() const { return for_workers_; }

 private:
  void on_ready(bool readable, bool writable) override;
  Fd open_entry(const std::filesystem::path& path, bool is_to_fill) const;

  std::optional<gid_t> group_;
  Fd for_workers_;
  PolledFd requests_;
};

// A worker's requests. Each fails with errno set. Paths are those that the node would use.
class DeskClient {
 public:
  static constexpr std::size_t kMostFiles = 16;

  // `desk` may be -1. A wait ends after `patience`, or once `goes_on` says no.
  DeskClient(int desk, Duration patience, std::function<bool()> goes_on)
      : desk_(desk), patience_(patience), goes_on_(std::move(goes_on)) {}

  // REQUIRES: there are at most kMostFiles.
  bool take_read_leases(std::span<const int> files) const;
  Fd open_to_fill(const std::filesystem::path& part) const;

  struct Entry {
    struct stat status{};
    Fd file;                         // Unless it is a directory,
    std::vector<std::string> names;  // which has these.
  };
  std::optional<Entry> read(const std::filesystem::path& path) const;

 private:
  int desk_;
  Duration patience_;
  std::function<bool()> goes_on_;

  friend struct DeskExchange;
};

}  // namespace plasmid::os
