// Keeps the node's private memory within --heap, which is fixed at its start.
//
// Each object, call and fetch takes heap, and the kernel does not refuse heap: it kills the
// process. So every allocation is counted as it is made, and work asks here first, with an
// estimate. An estimate stands in for the count until the end of the round.
#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"
#include "wire/backlog.h"

namespace plasmid {

class HeapCounter {
 public:
  virtual std::uint64_t used() = 0;
  virtual std::uint64_t limit() const = 0;
  // False if the system no longer has the memory.
  virtual bool can_grow_to(std::uint64_t /*bytes*/) { return true; }

 protected:
  ~HeapCounter() = default;
};

class HeapBudget {
 public:
  // Each use leaves a share of the heap to those after it. So a node that refuses new primaries can
  // still take some that a repair or a drain brings, and read them, and one that fetches all it can
  // still takes calls. kOptional is for what only saves time, and cannot be taken back as cache
  // can.
  enum class Use : std::uint8_t { kOptional, kKeepingCache, kSaving, kRepairing, kReading, kCalls };

  // For an object that is being fetched, and how much more if its fetch has to search.
  static constexpr std::uint64_t kFetchBytes = 1000;
  static constexpr std::uint64_t kSearchBytes = 700;

  // Without a counter there is no limit.
  HeapBudget(HeapCounter* counter, const Time& now) : counter_(counter), now_(now) {}

  // Whether `bytes` may be allocated in this round. If so, they count as taken.
  bool take(std::uint64_t bytes, Use use);
  // Whether the heap is far from where cache gives way. It takes nothing.
  bool is_ample() const { return has_room_for(Use::kOptional); }
  bool has_room_for(Use use) const { return counter_ == nullptr || fits(used(), use); }
  void end_round() { expected_ = 0; }
  // The account for a wire::BacklogShare of memory that work which has been let in will allocate
  // in later rounds.
  std::uint64_t& promised() { return promised_; }
  // Adds to what new objects and cache must leave.
  void keep_for_repairs(std::int64_t bytes) { for_repairs_ += bytes; }
  // Makes the heap that much smaller, since something else already has that memory.
  void set_withheld(std::uint64_t bytes) { withheld_ = bytes; }

  bool has_refused_since(Time then) const { return refused_at_ >= then; }
  // Whether it has refused more than cache since the last call.
  bool take_shortage() { return std::exchange(is_short_, false); }
  std::uint64_t limit() const { return counter_ != nullptr ? counter_->limit() : UINT64_MAX; }
  std::uint64_t used() const { return counter_ != nullptr ? counter_->used() : 0; }

 private:
  bool fits(std::uint64_t total, Use use) const;

  HeapCounter* counter_;
  const Time& now_;
  std::uint64_t expected_ = 0;  // What used() comes to if this round's estimates are right.
  std::uint64_t promised_ = 0;
  std::uint64_t withheld_ = 0;
  std::uint64_t for_repairs_ = 0;
  Time refused_at_ = Time::min();
  bool is_short_ = false;
};

}  // namespace plasmid
