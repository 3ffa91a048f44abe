#include "sim/cluster/memory.h"

#include <sys/mman.h>

#include <vector>

#include "base/check.h"
#include "sim/engine/scenario.h"

namespace plasmid::sim {
namespace {

constexpr std::size_t kMostSpares = 64;
constexpr std::uint64_t kMapped = with_aliases(Scenario::kRoomyStore);

std::byte* map_pages() {
  void* pages = mmap(nullptr, kMapped, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  check(pages != MAP_FAILED, "there is address space for a store");
  madvise(pages, kMapped, MADV_NOHUGEPAGE);  // Most stores use very little.
  return static_cast<std::byte*>(pages);
}

}  // namespace

Memory new_memory(std::uint64_t size) {
  static std::vector<std::byte*> spares;
  if (spares.empty()) spares.push_back(map_pages());
  const MutableBytes bytes(spares.back(), with_aliases(size));
  spares.pop_back();
  return {new MutableBytes(bytes), [](const MutableBytes* used) {
            if (spares.size() < kMostSpares) {
              spares.push_back(used->data());
            } else {
              munmap(used->data(), kMapped);
            }
            delete used;
          }};
}

}  // namespace plasmid::sim
