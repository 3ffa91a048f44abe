// Room that a worker in a run of small puts may fill and seal by itself. See wire/ledger.h.
//
// The node reads the open ledgers before it acts on any message, so an object is here for whoever
// has been given its ref. An allotment is small and short-lived, is made only of room that nobody
// is waiting for, and is closed as soon as somebody is.
#pragma once

#include <cstdint>
#include <optional>

#include "transfer/transfer.h"
#include "wire/ledger.h"

namespace plasmid {

class Allotments;

// One worker's, for all its life. The hook lists it while it is open.
class Allotment : public ListHook<Allotment> {
 public:
  // With an empty `ledger`, it is never given anything.
  Allotment(Allotments& all, OwnerId owner, MutableBytes ledger);
  Allotment(const Allotment&) = delete;
  Allotment& operator=(const Allotment&) = delete;
  ~Allotment() { end(); }

  // Ends the last, and opens another of up to `bytes`. Empty if there is none to be had.
  Extent renew(std::uint64_t bytes);
  // Saves what has been sealed, and takes back all the rest but what is being written.
  void close();
  // Takes back that too. REQUIRES: the worker is not writing.
  void end();

 private:
  friend class Allotments;

  bool collect(wire::Ledger::State state);
  void save(const wire::Ledger::Entry& entry, Space space);
  std::uint64_t unfilled() const { return room_->extent().length; }

  Allotments& all_;
  Transfer& transfer_;
  OwnerId owner_;
  std::optional<wire::Ledger> ledger_;
  std::optional<Space> room_;  // What has not been collected.
  std::uint64_t collected_bytes_ = 0;
  std::size_t collected_ = 0;
  Time opened_;
};

class Allotments {
 public:
  explicit Allotments(Transfer& transfer) : transfer_(transfer) {}

  // Saves all that has been sealed so far.
  void collect();
  // Closes those that are due, or in the way. True if there were any.
  bool flush();
  Time deadline() const;

  // What can be taken back at once, and so does not count as used.
  std::uint64_t unfilled_bytes() const;

 private:
  friend class Allotment;

  bool is_room_to_spare() const;
  std::optional<Space> take_room(OwnerId owner, std::uint64_t bytes);

  Transfer& transfer_;
  List<Allotment> open_;  // Oldest first.
};

}  // namespace plasmid
