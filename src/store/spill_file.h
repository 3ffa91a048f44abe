// Keeps track of the spill file: which of its ranges are taken, and who is waiting for each of the
// disk's jobs. The reading and writing is done by a Disk.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/time.h"
#include "store/allocator.h"

namespace plasmid {

// One file, real or simulated, that is read and written away from the node's thread. Jobs are done
// in order. None of these calls back: each write and read is answered later by
// Core::on_disk_done().
class Disk {
 public:
  using Spans = std::vector<FileSpan>;

  virtual void write(Spans spans) = 0;
  virtual void read(Spans spans) = 0;
  // These bytes will not be read again, so their blocks can go back to the file system.
  virtual void erase(std::vector<Extent> ranges) = 0;

 protected:
  ~Disk() = default;
};

class SpillFile {
 public:
  using Done = std::function<void(bool succeeded)>;

  // Without a disk, there is never room.
  SpillFile(Disk* disk, std::uint64_t limit, Duration patience, const Time& now);

  std::optional<std::uint64_t> allocate(std::uint64_t length);
  void release(const std::vector<Extent>& ranges);

  void write(Disk::Spans spans, Done done);
  void read(Disk::Spans spans, Done done);
  void on_done(bool succeeded);

  // One job has lasted longer than the patience. Its memory stays pinned, but nobody should go on
  // waiting for it.
  bool is_stuck() const { return !jobs_.empty() && now_ - busy_since_ >= patience_; }
  bool idle() const { return jobs_.empty(); }

  std::uint64_t limit() const { return limit_; }
  std::uint64_t used() const { return ranges_.used(); }
  std::uint64_t failures() const { return failures_; }

 private:
  void expect(Done done);

  Disk* disk_;
  std::uint64_t limit_;
  Duration patience_;
  const Time& now_;
  Allocator ranges_;
  std::deque<Done> jobs_;
  Time busy_since_;  // With the oldest job.
  std::uint64_t failures_ = 0;
};

}  // namespace plasmid
