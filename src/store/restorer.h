// Reads spilled objects back into the store for workers, and checks every block before a worker can
// see it. Small objects share one job of the disk. A large object is read in parts, which take
// turns with the other objects.
#pragma once

#include <cstdint>
#include <vector>

#include "store/spill_file.h"
#include "store/store.h"

namespace plasmid {

enum class Restored : std::uint8_t { kIntact, kDamaged, kUnreadable };

class RestoreWaiter : public ListHook<RestoreWaiter> {
 public:
  // Unless the result is kIntact, the copy is once more only on disk. This call must not destroy
  // any waiter.
  virtual void on_restored(Restored result) = 0;

 protected:
  ~RestoreWaiter() = default;
};

class Restorer {
 public:
  Restorer(Store& store, SpillFile& file) : store_(store), file_(file) {}

  // REQUIRES: the copy is not in memory, and has room there.
  void restore(const Pin& copy, RestoreWaiter& waiter);
  // Reads an unreadable copy back, if there is room, to see whether the disk has recovered.
  void try_again(const ObjectId& id);

  void flush();
  // Fails the waiters if the disk is stuck.
  void tick();

 private:
  struct Entry : ListHook<Entry> {
    Pin copy;
    List<RestoreWaiter> waiters;
    // Data blocks that have been checked, and those that have been asked for.
    std::uint32_t checked = 0;
    std::uint32_t asked = 0;
    bool is_retry = false;  // So it is read though nobody waits.
  };

  Entry& entry_for(const Pin& copy);
  static std::uint64_t ask(Entry& entry, std::uint64_t bytes, Disk::Spans& spans);
  void on_read(bool succeeded);
  bool check(Entry& entry);
  void finish(Entry& entry, Restored result);

  Store& store_;
  SpillFile& file_;
  StableMap<const Copy*, Entry> entries_;
  List<Entry> queued_;
  List<Entry> reading_;
  std::size_t one_at_a_time_ = 0;  // After a job has failed, to find out whose fault that was.
};

}  // namespace plasmid
