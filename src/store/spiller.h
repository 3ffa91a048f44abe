// Makes room by writing idle primaries to the spill file, many in one job. A copy that has been
// written stays in memory until its room is wanted, as cache does. A copy that could not be written
// stays as it was, so a failing disk loses nothing.
#pragma once

#include <cstdint>
#include <deque>

#include "store/spill_file.h"
#include "store/store.h"

namespace plasmid {

class Spiller {
 public:
  Spiller(Store& store, SpillFile& file, const Time& now) : store_(store), file_(file), now_(now) {}

  // Starts to make `bytes` more obtainable. True only if that is under way, and the last write
  // succeeded.
  bool make_room(std::uint64_t bytes);

  // The memory that could be had by spilling, if the disk took it all.
  std::uint64_t spillable() const { return file_.limit() == 0 ? 0 : store_.idle_bytes() + queued_; }

  // What new primaries should leave obtainable, so that spilled objects can still be read back
  // when the disk takes no more.
  std::uint64_t headroom() const {
    return file_.used() == 0 ? 0 : std::min(largest_, store_.capacity() / 4);
  }

  bool is_failing() const { return failed_; }

  // Gives back the ranges of objects that have gone.
  void flush() { file_.release(store_.take_unspilled()); }

 private:
  struct Entry {
    Pin copy;
    std::uint64_t in_file;
    std::uint64_t written = 0;
  };

  bool queue_next();
  void write_next();
  void on_written(bool succeeded);

  Store& store_;
  SpillFile& file_;
  const Time& now_;
  std::deque<Entry> entries_;  // While there are any, a job is writing the first few.
  std::uint64_t queued_ = 0;   // Their memory.
  std::uint64_t largest_ = 0;
  bool failed_ = false;  // The last write.
  Time rested_at_ = Time::min();
};

}  // namespace plasmid
