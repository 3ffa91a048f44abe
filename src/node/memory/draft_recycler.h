// Gives the room of a draft new pages: at its seal, or else before any other object gets it.
//
// A direct read, a GPU or a network card writes to the pages that a draft had when the transfer
// began, whatever has been mapped at its addresses since. So those pages must leave the store.
// A program is given only the huge pages that lie wholly within its draft, since the kernel cannot
// split one that a device holds.
#pragma once

#include <cstdint>
#include <list>

#include "base/time.h"
#include "core/core.h"
#include "os/store_file.h"
#include "store/store.h"

namespace plasmid {

class DraftRecycler {
 public:
  DraftRecycler(const os::StoreFile& store, const Core& core) : store_(store), core_(core) {}

  void add(Reservation room);
  void add(Renewal& renewal) { renewals_.push_back(renewal); }
  // Each does a bounded amount of work. True if that has released some room.
  void renew_some();
  bool on_time(Time now);
  Time deadline() const;

  // Releases all room as it is, now and from now on.
  void stop();

 private:
  struct Job {
    Reservation room;
    Extent left;
  };

  enum class Replaced : std::uint8_t { kYes, kNo, kNotTried };

  std::int64_t spare_memory() const;
  Replaced replace(Extent pages);
  std::int64_t unused_heap() const;
  void withhold_heap(std::int64_t newly_held, std::int64_t spare);

  const os::StoreFile& store_;
  const Core& core_;
  // The part of the heap's budget whose memory is in old pages that a device still holds.
  std::int64_t withheld_ = 0;
  Time review_at_ = kNever;
  // For each slice that has been left without pages, the spare memory that its new ones must leave.
  Map<std::uint64_t, std::int64_t> floors_;
  List<Renewal> renewals_;
  std::list<Job> ready_;
  std::list<Job> stalled_;  // There are no new pages for them.
  Time renew_at_;
  Time recycle_at_;
  Time retry_at_ = kNever;
  bool is_stopped_ = false;
};

}  // namespace plasmid
