#include "node/counted_heap.h"

#include <algorithm>

#include "os/process.h"

namespace plasmid {
namespace {

HeapTally first_threads_tally;
HeapTally exempt_tally;

}  // namespace

CountedHeap::Exemption::Exemption() { own_tally = &exempt_tally; }

CountedHeap::Exemption::~Exemption() {
  own_tally = nullptr;
  if (exempt_tally.freed >= kMiB) os::trim_heap();
  shared_tally.allocated += exempt_tally.allocated.exchange(0) - exempt_tally.freed.exchange(0);
}

CountedHeap::CountedHeap(std::uint64_t size) : size_(size) { own_tally = &first_threads_tally; }

// At worst, nothing that was freed since the last trim has been used again.
std::uint64_t CountedHeap::used() {
  const std::uint64_t freed = first_threads_tally.freed + shared_tally.freed;
  const std::uint64_t allocated = first_threads_tally.allocated + shared_tally.allocated;
  const std::uint64_t used = allocated - std::min(allocated, freed);
  if (freed - freed_before_trim_ > std::max(size_ - std::min(size_, used), size_ / 32)) trim();
  return used;
}

void CountedHeap::trim() {
  freed_before_trim_ = first_threads_tally.freed + shared_tally.freed;
  os::trim_heap();
}

}  // namespace plasmid
