#include "os/heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <utility>

#include "base/units.h"
#include "os/mapping.h"

namespace plasmid::os {
namespace {

// Addresses only. A huge page is given only where the heap already reaches to the end of it.
constexpr std::size_t kRoomToGrow = 16 * kMiB;
// Pages that are small already are copied, and the node does nothing else meanwhile.
constexpr std::ptrdiff_t kMostCollapsed = 8 * kMiB;

std::byte* end_of_heap() { return static_cast<std::byte*>(sbrk(0)); }

}  // namespace

Heap::Heap() {
  mallopt(M_ARENA_MAX, 1);  // The end of any other cannot be trimmed.
  // As high as glibc would raise these two by itself.
  mallopt(M_MMAP_THRESHOLD, 2 * kRoomToGrow);
  mallopt(M_TRIM_THRESHOLD, 4 * kRoomToGrow);
  sbrk(static_cast<std::intptr_t>(-reinterpret_cast<std::uintptr_t>(end_of_heap()) % kHugePage));
  start_ = end_of_heap();
}

void Heap::use_huge_pages() {
  if (end_of_heap() == huge_end_) return;
  const std::ptrdiff_t used = end_of_heap() - start_;
  void* volatile room = std::malloc(kRoomToGrow);
  std::free(room);
  const bool were_small = std::exchange(huge_end_, end_of_heap()) == nullptr;
  madvise(start_, huge_end_ - start_, MADV_HUGEPAGE);
  if (were_small) collapse({start_, round_up(std::min(used, kMostCollapsed), kHugePage)});
}

void Heap::trim() {
  // Or else the kernel would fill the gaps again, to make huge pages of what is left.
  if (std::exchange(huge_end_, nullptr) != nullptr) {
    madvise(start_, end_of_heap() - start_, MADV_NOHUGEPAGE);
  }
  malloc_trim(0);
}

}  // namespace plasmid::os
