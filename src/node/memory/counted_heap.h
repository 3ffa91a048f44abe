// The node's heap, as its program's malloc counts it: see cli/malloc.cc.
//
// A neighbour can leave memory that the kernel gets back by killing nobody but the node: files in
// tmpfs, or inodes that are yet to be written. So a --heap that was given is committed at the
// start, as the store is. The default is only a ceiling, far above what most nodes need. It is
// taken as it is needed, after a look at whether the memory is still there. It follows a change of
// the cgroup's limit.
#pragma once

#include <atomic>
#include <cstdint>

#include "store/heap_budget.h"

namespace plasmid {

// The bytes that some threads have allocated, and freed, since the process began.
struct alignas(64) HeapTally {
  std::atomic<std::uint64_t> allocated = 0;
  std::atomic<std::uint64_t> freed = 0;
};

class CountedHeap final : public HeapCounter {
 public:
  static constexpr std::uint64_t kSmallest = 8 * kMiB;

  // For work whose heap something else pays for. What its thread allocates counts only once the
  // work has ended. REQUIRES: there is one at a time, and not on the node's first thread.
  struct Exemption {
    Exemption();
    Exemption(const Exemption&) = delete;
    Exemption& operator=(const Exemption&) = delete;
    ~Exemption();
  };

  // A thread with a tally of its own is spared a locked instruction.
  static void count(std::atomic<std::uint64_t> HeapTally::* which, std::uint64_t bytes) {
    if (own_tally == nullptr) {
      (shared_tally.*which).fetch_add(bytes, std::memory_order_relaxed);
    } else {
      (own_tally->*which).store(own_tally->*which + bytes, std::memory_order_relaxed);
    }
  }

  // A block that fits no gap extends the heap. A committed heap is resident up to its size already,
  // so its gaps must go back to the system before that block is written.
  static void note_end_of_block(std::uintptr_t end) {
    if (end > committed_end.load(std::memory_order_relaxed)) end_commitment(end);
  }

  // REQUIRES: a process has one, which its first thread makes.
  CountedHeap(std::uint64_t size, std::uint64_t beside, bool commits);

  // It also gives freed memory back to the system, before that could take the heap past its size.
  std::uint64_t used() override;
  // The rest of the size is for what cannot be refused, such as the holes that frees leave.
  std::uint64_t limit() const override { return size_ - (size_ / 16); }
  bool can_grow_to(std::uint64_t bytes) override;
  void trim();

 private:
  static void end_commitment(std::uintptr_t end);
  void trim_before_reaching(std::uint64_t bytes);

  static constexpr std::uintptr_t kUncommitted = UINTPTR_MAX;
  static inline constinit std::atomic<std::uintptr_t> committed_end = kUncommitted;
  static inline HeapTally shared_tally;
  static inline constinit thread_local HeapTally* own_tally = nullptr;

  std::uint64_t size_;
  std::uint64_t beside_;  // The rest of the node's memory.
  std::uint64_t group_limit_;
  std::uint64_t found_ = kSmallest;  // The memory that the heap is known to have.
  Time short_until_;
  std::uint64_t freed_before_trim_ = 0;
};

}  // namespace plasmid
