// Spilling. The SpillFile keeps track of the file's ranges and of the disk's jobs, the Spiller
// writes primaries out, and the Restorer reads them back. The I/O itself is done by a Disk.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "store/allocator.h"
#include "store/store.h"

namespace plasmid {

// One file, real or simulated, that is read and written away from the node's thread. Jobs are done
// in order. None of these calls back: each job is answered later by Core::on_disk_done().
class Disk {
 public:
  using Spans = std::vector<FileSpan>;

  virtual void write(Spans spans) = 0;
  virtual void write_zeros(Extent range) = 0;
  virtual void read(Spans spans) = 0;
  // These bytes will not be read again, so their blocks can go back to the file system.
  virtual void erase(std::vector<Extent> ranges) = 0;
  // The reads that have not ended will write nothing to memory from now on, and will fail.
  virtual void abandon_reads() = 0;

 protected:
  ~Disk() = default;
};

// The spans of one job. A job that lasts too long is taken for a hung disk, and a hard disk makes
// only a few hundred seeks a second, however few bytes they are for.
class DiskJob {
 public:
  void add(const FileSpan& span) {
    if (spans_.empty() || span.in_file != end_) ++seeks_;
    end_ = span.in_file + span.in_memory.length;
    spans_.push_back(span);
  }
  bool empty() const { return spans_.empty(); }
  bool is_full() const { return seeks_ >= kMostSeeks; }
  Disk::Spans take() { return std::move(spans_); }

 private:
  static constexpr std::size_t kMostSeeks = 128;

  Disk::Spans spans_;
  std::uint64_t end_ = 0;
  std::size_t seeks_ = 0;
};

// Which of the file's ranges are taken, and who waits for each of the disk's jobs.
class SpillFile {
 public:
  using Done = std::function<void(bool succeeded)>;

  // Without a disk, there is never room.
  SpillFile(Disk* disk, std::uint64_t limit, Duration patience, const Time& now);

  std::optional<std::uint64_t> allocate(std::uint64_t length);
  // The ranges are used again only once they have been erased. That is done a few at a time, so
  // that a read never waits long.
  void release(std::vector<Extent> ranges);
  bool is_erasing() const { return is_erasing_; }

  void write(Disk::Spans spans, Done done);
  void write_zeros(Extent range, Done done);
  void read(Disk::Spans spans, Done done);
  void on_done(bool succeeded);
  void abandon_reads() { disk_->abandon_reads(); }
  // Of the time since the last tick, at most `lived` counts against the disk: the node itself may
  // have been frozen.
  void tick(Duration lived);

  // Whether one job has lasted longer than the patience. Its waiters should fail.
  bool is_stuck() const { return !jobs_.empty() && busy_for_ >= patience_; }
  // How long the present job had lasted at the last tick.
  Duration busy_for() const { return busy_for_; }
  bool idle() const { return jobs_.empty(); }

  std::uint64_t limit() const { return limit_; }
  std::uint64_t used() const { return ranges_.used() - unerased_; }
  // What the limit leaves, once all that was released has been erased.
  std::uint64_t room() const { return limit_ - std::min(limit_, in_blocks_ - unerased_); }
  std::uint64_t failures() const { return failures_; }

 private:
  void expect(Done done);
  void erase_some();

  Disk* disk_;
  std::uint64_t limit_;
  Duration patience_;
  const Time& now_;
  Allocator ranges_;
  std::deque<Done> jobs_;
  std::uint64_t in_blocks_ = 0;  // The bytes of the file system's blocks that `ranges_` touch.
  std::deque<Extent> to_erase_;
  std::uint64_t unerased_ = 0;
  bool is_erasing_ = false;
  Duration busy_for_{};  // With the oldest job, up to `counted_to_`.
  Time counted_to_;
  std::uint64_t failures_ = 0;
};

// Frees memory by writing idle primaries to the spill file, many in one job. A copy that has been
// written stays in memory until its extent is wanted, as cache does. A copy that could not be
// written stays as it was, so a failing disk loses nothing.
class Spiller {
 public:
  Spiller(Store& store, SpillFile& file, const Time& now);

  // Starts to make `bytes` more obtainable. True only if that is under way, and the last write
  // succeeded.
  bool make_room(std::uint64_t bytes);

  // Writes a dataset's copy, which is never idle. The store notes a change of it when that has
  // ended. False if the file has no room for it, or the disk is not to be tried now.
  bool write_image(const Pin& copy);
  bool is_writing(const Copy& image) const { return images_.contains(&image); }
  std::size_t images_in_writing() const { return images_.size(); }
  // What write_image() would take.
  std::uint64_t room_to_try() const {
    return now_ < rested_at_ || file_.is_stuck() ? 0 : file_.room();
  }
  // A spilled dataset needs more room than its bytes to come back. That counts toward largest().
  void count_room_to_read(std::uint64_t bytes, int change);

  // The memory that could be had by spilling, if the disk took it all.
  std::uint64_t spillable() const { return file_.limit() == 0 ? 0 : store_.idle_bytes() + queued_; }

  // The footprint of the largest object that is spilled.
  std::uint64_t largest() const { return lengths_.empty() ? 0 : lengths_.rbegin()->first; }

  // What new primaries should leave obtainable, so that spilled objects can still be read back
  // when the disk takes no more, which others can bring about at any time.
  std::uint64_t headroom() const;

  // What new primaries of so many bytes must leave, even if pins are in the way. It is all that the
  // largest spilled object needs, once the disk could not take enough to make room for it.
  // `largest_new` bounds the footprint of those that can be spilled.
  std::uint64_t least_headroom(std::uint64_t bytes, std::uint64_t largest_new) const;
  // The part of that which is due to objects being spilled whole.
  std::uint64_t headroom_for_waste(std::uint64_t bytes, std::uint64_t largest_new) const;

  bool can_spill() const { return file_.limit() > 0; }
  bool is_writing() const { return !entries_.empty() && !failed_ && !file_.is_stuck(); }
  // What the disk would still take, if that is enough for an object like those that it has.
  std::uint64_t room_on_disk() const {
    return failed_ || file_.is_stuck() || file_.room() < largest() ? 0 : file_.room();
  }
  bool is_failing() const { return failed_; }

  // Gives back the ranges of objects that have gone, and spills what has taken the headroom.
  void flush();

 private:
  struct Entry {
    Pin copy;  // Empty for a trial write.
    Extent in_file;
    std::uint64_t written = 0;
  };

  std::uint64_t largest_unspilled() const;
  void abandon_if_any_is_freed();
  bool write(std::uint64_t bytes);
  void write_ahead();
  void try_disk_again(std::uint64_t lacking);
  void release(std::vector<Extent> ranges);
  void queue_some();
  bool queue_next();
  bool queue(Pin copy);
  void end_write(const Copy& copy);
  void write_next();
  void adapt_job_size(Duration took);
  void on_tried(bool succeeded);
  void on_written(bool succeeded);

  Store& store_;
  SpillFile& file_;
  const Time& now_;
  std::uint64_t bytes_in_job_;
  std::deque<Entry> entries_;   // While there are any, a job is writing the first few.
  Set<const Copy*> images_;     // Those of them that are datasets'.
  std::uint64_t queued_ = 0;    // The memory that `entries_` hold.
  std::uint64_t unqueued_ = 0;  // What is to follow them, as they are written.
  std::map<std::uint64_t, std::uint64_t> lengths_;  // How many objects in the file have each.
  std::uint64_t series_ =
      0;                 // Grows when a write is abandoned, whose end must then count for none.
  bool failed_ = false;  // Whether the last write failed. A trial counts only as a whole.
  Time rested_at_ = Time::min();
  Time writes_ahead_until_ = Time::min();
  Time clear_headroom_at_ = Time::min();
  Time look_for_freed_at_ = Time::min();
};

enum class Restored : std::uint8_t { kIntact, kDamaged, kUnreadable };

class RestoreWaiter : public ListHook<RestoreWaiter> {
 public:
  // Unless the result is kIntact, the copy is once more only on disk. This call must not destroy
  // any waiter.
  virtual void on_restored(Restored result) = 0;

 protected:
  ~RestoreWaiter() = default;
};

// Reads spilled objects back into the store for workers, and checks every block before a worker can
// see it. Small objects share one job of the disk. A large object is read in parts, which take
// turns with the other objects.
class Restorer {
 public:
  Restorer(Store& store, SpillFile& file) : store_(store), file_(file) {}

  // REQUIRES: the copy is not in memory, and has room there.
  void restore(const Pin& copy, RestoreWaiter& waiter);
  // Reads a dataset's copy into a `room` of the caller's. The copy itself stays only on disk.
  void read_into(const Pin& room, const Pin& copy, RestoreWaiter& waiter);
  bool is_restoring(const Copy& copy) const { return entries_.contains(&copy.host()); }
  // Reads an unreadable copy back, if there is room, to see whether the disk has recovered.
  void try_again(const ObjectId& id);

  void flush();
  // Fails the waiters if the disk is stuck.
  void tick();

 private:
  struct Entry : ListHook<Entry> {
    Pin copy;
    Pin room;  // The one whose extent is read into, which is usually the same.
    List<RestoreWaiter> waiters;
    // Data blocks that have been checked, and those that have been asked for.
    std::uint32_t checked = 0;
    std::uint32_t asked = 0;
    std::optional<std::uint32_t> wrong_block;  // In the last read that had one.
    std::uint8_t wrong_reads = 0;
    // Set to read the copy although nobody waits for it.
    bool is_retry = false;
  };

  Entry& entry_for(const Pin& room, const Pin& copy);
  static std::uint64_t ask(Entry& entry, std::uint64_t bytes, DiskJob& job);
  void read_some();
  void on_read(bool succeeded);
  std::optional<std::uint32_t> find_damage(Entry& entry);
  void on_wrong_read(Entry& entry, std::uint32_t block);
  void finish(Entry& entry, Restored result);

  Store& store_;
  SpillFile& file_;
  StableMap<const Copy*, Entry> entries_;
  List<Entry> queued_;
  // For each unanswered job. It is empty if its entries have been given up.
  std::deque<List<Entry>> reading_;
  // After a job for several copies has failed, this many are read singly, to find the one at fault.
  std::size_t one_at_a_time_ = 0;
};

}  // namespace plasmid
