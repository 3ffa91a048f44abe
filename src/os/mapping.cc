#include "os/mapping.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/check.h"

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
  if (!map_over(mapping.bytes(), file, extent.offset, access)) return last_error("map the store");
  return mapping;
}

bool map_over(MutableBytes pages, int file, std::uint64_t offset, Mapping::Access access) {
  if (pages.empty()) return true;
  using enum Mapping::Access;
  const int protection = access == kRead ? PROT_READ : PROT_READ | PROT_WRITE;
  const int sharing = access == kCopyOnWrite ? MAP_PRIVATE | MAP_NORESERVE : MAP_SHARED;
  if (mmap(pages.data(), pages.size(), protection, sharing | MAP_FIXED, file,
           static_cast<off_t>(offset)) == MAP_FAILED) {
    return false;
  }
  if (access == kWrite) madvise(pages.data(), pages.size(), MADV_DONTFORK);
  madvise(pages.data(), pages.size(), MADV_DONTDUMP);
  return true;
}

bool collapse(MutableBytes huge_pages) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, which Debian 12's headers do not have.
  return madvise(huge_pages.data(), huge_pages.size(), kCollapse) == 0;
}

Mapping::~Mapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

// Shared memory that is mapped for reading needs no further fault to be written.
void Mapping::write(std::uint64_t offset, Bytes bytes) const {
  const std::uint64_t lead = offset % page_size();
  madvise(&bytes_[offset - lead], lead + bytes.size(), MADV_POPULATE_READ);
  copy_bytes(bytes, bytes_.subspan(offset));
}

void Mapping::detach() const {
  check(mmap(bytes_.data(), bytes_.size(), PROT_READ | PROT_WRITE, kAnonymous | MAP_FIXED, -1, 0) !=
            MAP_FAILED,
        "a mapping can be replaced");
}

}  // namespace plasmid::os
