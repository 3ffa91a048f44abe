// What counts as progress for a request that waits for room. It fails after --full-timeout of none.
//
// Only what helps that very request counts. Memory that was already held when it began to wait is
// *older*, and each release or transfer of such memory starts its timeout again. That ends, since
// older memory is released once. *Newer* memory can come and go for ever, so it at most stops the
// clock for a moment, and only if the request would fit without it.
#pragma once

#include <cstdint>
#include <deque>

#include "base/time.h"
#include "store/store.h"

namespace plasmid {

// For each epoch, when memory from before it last made progress.
class ProgressLog {
 public:
  // What is longer ago than `memory` is forgotten.
  explicit ProgressLog(Duration memory) : memory_(memory) {}

  void note(Epoch taken_in, Time now);
  Time last_before(Epoch epoch) const;

 private:
  struct Entry {
    Epoch taken_in;
    Time at;
  };

  Duration memory_;
  std::deque<Entry> entries_;  // Both fields ascend.
};

// The clock of the request at the head of a line.
class WaitClock {
 public:
  // The store as Admission sees it after a round's events.
  struct Sight {
    Epoch released = Store::News::kNone;  // Of the releases that are of use to this request.
    Epoch progressed = Store::News::kNone;
    std::uint64_t available = 0;  // What eviction and spilling could provide.
    std::uint64_t needed = 0;     // How much that must be. Zero if bytes are not what it lacks.
    bool is_making_room = false;
    bool can_spill = false;  // Then idle primaries are among the available.
  };

  enum class Drain : std::uint8_t {
    kNone,
    kNewer,  // Memory without which the request would fit has been released, or is arriving.
    kOlder,  // Or room is being made, or there is more than ever before.
  };

  void start(Store& store, Time last_progress, std::uint64_t available, Time now);
  // The same for a request that has waited since `epoch` behind a head which has left unmet.
  void take_over(Store& store, Epoch epoch, Time last_progress, std::uint64_t available, Time now);
  void stop() { newer_.unlink(); }
  Drain follow(const Sight& sight, Time now);

  Time last_progress() const { return last_progress_; }
  // Whether the request could be met if all newer memory were released, and its primaries freed.
  bool could_fit(const Sight& sight) const {
    return sight.needed <=
           sight.available + newer_.bytes + (sight.can_spill ? 0 : newer_.idle_bytes);
  }

 private:
  Store::Tally newer_;
  // Requests that passed earlier heads took newer memory too, which the tally has missed. That is
  // from this epoch on, and comes to at most so many bytes.
  Epoch passed_since_ = 0;
  std::uint64_t passed_bytes_ = 0;
  std::uint64_t newer_seen_ = 0;
  std::uint64_t most_available_ = 0;
  Time last_progress_;
  Time excusable_since_;  // The time before this has been counted for or against the request.
  bool was_making_room_ = false;
};

}  // namespace plasmid
