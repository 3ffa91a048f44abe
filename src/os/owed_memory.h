// Memory that looks free only because a dataset has given it up, and will take it again. The kernel
// would not refuse it to the heap or to a draft's new pages: it would kill the node later.
#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <mutex>
#include <optional>

#include "base/units.h"

namespace plasmid::os {

// The heap's part of the 16 MiB that the check at the start counts for the process. A node can have
// this much whatever else fills its cgroup.
inline constexpr std::uint64_t kLeastHeap = 8 * kMiB;

class OwedMemory {
 public:
  // The datasets' thread holds this lock while it frees or takes memory. Readings of the free
  // memory cannot be compared then, and `moving` may be far too high.
  std::unique_lock<std::mutex> begin_change();
  // For the holder of that lock: by how much the memory that is not `moving` has grown since.
  // Zero if that cannot be told.
  std::int64_t gain_in_change() const;
  // For that holder too: the change will leave so much less free than there was before it.
  void take_in_change(std::uint64_t bytes);

  // The free memory less what is `moving`. During a change that is an estimate.
  std::optional<std::uint64_t> free_for_heap();
  std::uint64_t bytes() const { return moving + slack; }

  std::mutex changing;
  // For files that are being made or removed. With `slack`, it is never too low.
  std::atomic<std::uint64_t> moving = 0;
  // What installed files take less than their room has given up. It is due at their removal.
  std::atomic<std::uint64_t> slack = 0;
  std::atomic<bool> is_manifest_read = false;  // A large one, whose heap the slack pays for.

 private:
  static constexpr std::int64_t kUnknown = std::numeric_limits<std::int64_t>::max();

  // The heap and the free memory together, less what is `moving`. The heap's growth leaves it as it
  // is, and so does a change once its debt is paid.
  std::int64_t read_ceiling() const;

  std::atomic<std::int64_t> ceiling_ = kUnknown;  // When the last change began.
};

// Whether so many bytes are free, with a margin.
bool can_spare_memory(std::uint64_t bytes);
// Whether so many bytes are not free, even after a trim, and the heap has something to give back.
// With a small heap, what looks taken may be a neighbour's cached inodes, which only a demand
// frees.
bool has_heap_taken(std::uint64_t bytes);

// One dataset's part of an account of the OwedMemory. It is raised before memory is given up, and
// paid after.
class Debt {
 public:
  explicit Debt(std::atomic<std::uint64_t>& account) : account_(account) {}
  Debt(const Debt&) = delete;
  Debt& operator=(const Debt&) = delete;
  ~Debt() { set(0); }

  std::uint64_t bytes() const { return bytes_; }
  void set(std::uint64_t bytes) { account_ += bytes - bytes_.exchange(bytes); }
  // It is safe on any thread. REQUIRES: so much is owed.
  void pay(std::uint64_t bytes) {
    bytes_ -= bytes;
    account_ -= bytes;
  }

 private:
  std::atomic<std::uint64_t>& account_;
  std::atomic<std::uint64_t> bytes_ = 0;
};

}  // namespace plasmid::os
