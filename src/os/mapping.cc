#include "os/mapping.h"

#include <sys/mman.h>

#include "base/check.h"
#include "os/fd.h"

namespace plasmid::os {
namespace {

constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

// Addresses that line up with the file's huge pages, which can otherwise not be mapped as such.
std::byte* reserve_aligned(Extent extent) {
  const std::uint64_t padded = extent.length + kHugePage;
  void* start = mmap(nullptr, padded, PROT_NONE, kAnonymous, -1, 0);
  if (start == MAP_FAILED) return nullptr;
  const std::uint64_t lead = (extent.offset - reinterpret_cast<std::uintptr_t>(start)) % kHugePage;
  std::byte* aligned = static_cast<std::byte*>(start) + lead;
  if (lead > 0) munmap(start, lead);
  munmap(aligned + extent.length, kHugePage - lead);
  return aligned;
}

}  // namespace

std::uint64_t page_size() { return sysconf(_SC_PAGESIZE); }

Result<Mapping> Mapping::map(int file, Extent extent, Access access) {
  extent.length = round_up(extent.length, page_size());
  std::byte* start = reserve_aligned(extent);
  if (start == nullptr) return last_error("find addresses for the store");
  Mapping mapping({start, extent.length});
  const int protection = access == Access::kRead ? PROT_READ : PROT_READ | PROT_WRITE;
  const int sharing = access == Access::kCopyOnWrite ? MAP_PRIVATE | MAP_NORESERVE : MAP_SHARED;
  if (mmap(start, extent.length, protection, sharing | MAP_FIXED, file,
           static_cast<off_t>(extent.offset)) == MAP_FAILED) {
    return last_error("map the store");
  }
  if (access == Access::kWrite) madvise(start, extent.length, MADV_DONTFORK);
  madvise(start, extent.length, MADV_DONTDUMP);
  return mapping;
}

Mapping::~Mapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

void Mapping::detach() const {
  check(mmap(bytes_.data(), bytes_.size(), PROT_READ | PROT_WRITE, kAnonymous | MAP_FIXED, -1, 0) !=
            MAP_FAILED,
        "a mapping can be replaced");
}

}  // namespace plasmid::os
