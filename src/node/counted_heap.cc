#include "node/counted_heap.h"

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
    if (void* all = std::malloc(size)) {
      explicit_bzero(all, size);
      std::free(all);
      found_ = size;
      committed_end_ = sbrk(0);
    }
  }
  own_tally = &first_threads_tally;
}

// Other nodes may be growing into the same memory, so each takes only a part of what it sees.
bool CountedHeap::can_grow_to(std::uint64_t bytes) {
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

// At worst, nothing that was freed since the last trim has been used again.
std::uint64_t CountedHeap::used() {
  const std::uint64_t freed = first_threads_tally.freed + shared_tally.freed;
  const std::uint64_t allocated = first_threads_tally.allocated + shared_tally.allocated;
  const std::uint64_t used = allocated - std::min(allocated, freed);
  if (freed - freed_before_trim_ > std::max(size_ - std::min(size_, used), size_ / 32)) trim();
  return used;
}

// A committed heap stays so, unless its gaps have made it outgrow its size.
void CountedHeap::trim() {
  freed_before_trim_ = first_threads_tally.freed + shared_tally.freed;
  if (sbrk(0) == committed_end_) return;
  os::trim_heap();
  found_ = kSmallest;
}

}  // namespace plasmid
