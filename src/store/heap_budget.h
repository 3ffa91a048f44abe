// Keeps the node's private memory within what its cgroup or its machine has left.
//
// The store's bytes are committed at the start, but each object, call and fetch also takes heap,
// and the kernel does not refuse heap: it kills the process. So work asks the budget first, with an
// estimate. The estimates count only until the next reading of the gauge, which tells what has
// really been taken, by this node and by whatever shares its limit.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "wire/backlog.h"

namespace plasmid {

class HeapGauge {
 public:
  struct Reading {
    std::uint64_t used = 0;   // The node's private memory.
    std::uint64_t spare = 0;  // How much more it can safely take.
    // What calls may have beyond that, since they end: memory that datasets will want back one day.
    std::uint64_t for_calls = 0;
    // A manifest's heap then counts twice, so kReading and kViews, whose refusal can fail a call,
    // have that too.
    bool is_manifest_read = false;
  };

  virtual Reading read() = 0;
  // Gives freed memory back to the system, so that the next reading shows it as spare.
  virtual void trim() = 0;

 protected:
  ~HeapGauge() = default;
};

class HeapBudget {
 public:
  // Each use leaves a share of the heap to those after it. So a node that refuses new primaries can
  // still read them, and one that fetches all it can still takes calls. kOptional is for
  // what only saves time, and cannot be taken back as cache can.
  enum class Use : std::uint8_t { kOptional, kKeepingCache, kSaving, kReading, kViews, kCalls };

  // For an object that is being fetched, and how much more if its fetch has to search.
  static constexpr std::uint64_t kFetchBytes = 1000;
  static constexpr std::uint64_t kSearchBytes = 700;

  // Without a gauge there is no limit.
  HeapBudget(HeapGauge* gauge, const Time& now) : gauge_(gauge), now_(now) {}

  // Whether `bytes` may be allocated now. If so, they count as taken.
  bool take(std::uint64_t bytes, Use use);
  // Whether the heap is far from where cache gives way. It takes nothing.
  bool is_ample();
  // Trims a heap that has grown into its reserve without asking. Short-lived allocations do that,
  // by touching pages that a trim had given back. Cheap enough for every round of the loop.
  void reclaim();
  // The account for a wire::BacklogShare of memory that work which has been let in will allocate
  // later, and which no reading shows yet.
  std::uint64_t& promised() { return promised_; }

  bool has_refused_since(Time then) const { return refused_at_ >= then; }
  // All that the heap could come to, at the last reading.
  std::uint64_t limit() const;
  std::uint64_t used() const { return reading_.used; }

 private:
  std::uint64_t left_by(Use use) const;
  bool fits(std::uint64_t bytes, Use use) const;
  void read();
  void trim_unless_fits(std::uint64_t bytes, Use use);

  HeapGauge* gauge_;
  const Time& now_;
  HeapGauge::Reading reading_;
  std::uint64_t taken_ = 0;  // Since the reading.
  std::uint64_t promised_ = 0;
  Time read_at_ = Time::min();
  Time trimmed_at_ = Time::min();
  Time refused_at_ = Time::min();
};

}  // namespace plasmid
