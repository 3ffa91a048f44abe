// Gives the room of drafts that were not sealed new pages, before any other object gets it.
//
// A direct read, a GPU or a network card writes to the pages that a draft had when the transfer
// began, whatever has been mapped at its addresses since. So those pages must leave the store.
#pragma once

#include <cstdint>
#include <list>

#include "base/time.h"
#include "os/store_file.h"
#include "store/store.h"

namespace plasmid {

class DraftRecycler {
 public:
  explicit DraftRecycler(const os::StoreFile& store) : store_(store) {}

  void add(Reservation room);
  // Does a bounded amount of work. True if that has released some room.
  bool on_time(Time now);
  Time deadline() const;

  // Releases all room as it is, now and from now on.
  void stop();

 private:
  struct Job {
    Reservation room;
    std::uint64_t done = 0;
  };

  const os::StoreFile& store_;
  std::list<Job> ready_;
  std::list<Job> stalled_;  // Their pages are busy, or there are no new ones.
  Time retry_at_ = kNever;
  bool is_stopped_ = false;
};

}  // namespace plasmid
