#include "node/memory/counted_heap.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "os/address_space.h"
#include "os/process.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kMargin = 2 * kMiB;  // For what grows without asking.

HeapTally first_threads_tally;
HeapTally exempt_tally;

std::uint64_t lowest_group_limit() {
  std::uint64_t lowest = UINT64_MAX;
  for (const os::MemoryLimit& group : os::memory_limits()) lowest = std::min(lowest, group.limit);
  return lowest;
}

std::uint64_t bytes_in_arenas() {
#if __GLIBC_PREREQ(2, 33)
  return mallinfo2().arena;
#else
  return static_cast<unsigned>(mallinfo().arena);  // Enough for a node that has just started.
#endif
}

}  // namespace

CountedHeap::Exemption::Exemption() { own_tally = &exempt_tally; }

CountedHeap::Exemption::~Exemption() {
  own_tally = nullptr;
  if (exempt_tally.freed >= kMiB) os::trim_heap();
  shared_tally.allocated += exempt_tally.allocated.exchange(0) - exempt_tally.freed.exchange(0);
}

CountedHeap::CountedHeap(std::uint64_t size, std::uint64_t beside, bool commits)
    : size_(size), beside_(beside), group_limit_(lowest_group_limit()) {
  if (commits) {
    mallopt(M_MMAP_MAX, 0);
    mallopt(M_TRIM_THRESHOLD, -1);
    const std::uint64_t rest = size - std::min<std::uint64_t>(size, bytes_in_arenas());
    if (void* all = std::malloc(rest)) {
      explicit_bzero(all, rest);
      // Not the end of `all`: another thread may have been given a block behind it meanwhile.
      committed_end = reinterpret_cast<std::uintptr_t>(sbrk(0));
      std::free(all);
      found_ = size;
    }
  }
  own_tally = &first_threads_tally;
}

// Other nodes may be growing into the same memory, so each takes only a part of what it sees.
bool CountedHeap::can_grow_to(std::uint64_t bytes) {
  if (bytes <= limit()) trim_before_reaching(bytes);
  if (bytes <= found_ || os::now() < short_until_) return bytes <= found_;
  if (const std::uint64_t limit = lowest_group_limit();
      limit != UINT64_MAX && std::exchange(group_limit_, limit) != limit &&
      !os::address_space_left()) {
    size_ = std::clamp(limit - std::min(limit, beside_), kSmallest, std::max(size_, 4 * kGiB));
  }
  const auto look = [this, bytes] {
    const std::uint64_t all = used() + os::free_memory().value_or(size_);
    const std::uint64_t most = std::max((all - std::min(all, kMargin)) / 16 * 15, kSmallest);
    found_ = most < bytes ? most : bytes + std::min((most - bytes) / 8, 8 * kMiB);
    return most >= bytes;
  };
  if (look()) return true;
  trim();
  if (look()) return true;
  short_until_ = os::now() + std::chrono::milliseconds(20);
  return false;
}

std::uint64_t CountedHeap::used() {
  const std::uint64_t freed = first_threads_tally.freed + shared_tally.freed;
  const std::uint64_t allocated = first_threads_tally.allocated + shared_tally.allocated;
  const std::uint64_t used = allocated - std::min(allocated, freed);
  trim_before_reaching(used);
  return used;
}

// At worst, nothing that was freed since the last trim has been used again.
void CountedHeap::trim_before_reaching(std::uint64_t bytes) {
  const std::uint64_t freed = first_threads_tally.freed + shared_tally.freed;
  if (freed - freed_before_trim_ > std::max(size_ - std::min(size_, bytes), size_ / 32)) trim();
}

// A thread that started early may have an arena of its own, far beyond the heap.
void CountedHeap::end_commitment(std::uintptr_t end) {
  if (end > reinterpret_cast<std::uintptr_t>(sbrk(0))) return;
  committed_end = kUncommitted;
  os::trim_heap();
}

void CountedHeap::trim() {
  freed_before_trim_ = first_threads_tally.freed + shared_tally.freed;
  if (committed_end != kUncommitted) return;
  os::trim_heap();
  found_ = kSmallest;
}

}  // namespace plasmid
