#include "os/mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <fstream>
#include <vector>

#include "os/address_space.h"
#include "os/process.h"

namespace plasmid::os {
namespace {

constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

std::atomic<std::uint64_t> mappings = 0;

// Addresses that line up with the file's huge pages, which can otherwise not be mapped as such.
std::byte* reserve_aligned(Extent extent) {
  const std::uint64_t padding = extent.length < kHugePage ? 0 : kHugePage;
  void* start = mmap(nullptr, extent.length + padding, PROT_NONE, kAnonymous, -1, 0);
  if (start == MAP_FAILED) return nullptr;
  if (padding == 0) return static_cast<std::byte*>(start);
  const std::uint64_t lead = (extent.offset - reinterpret_cast<std::uintptr_t>(start)) % kHugePage;
  std::byte* aligned = static_cast<std::byte*>(start) + lead;
  if (lead > 0) munmap(start, lead);
  munmap(aligned + extent.length, kHugePage - lead);
  return aligned;
}

bool map_scratch(MutableBytes pages, int flags, int file = -1) {
  return mmap(pages.data(), pages.size(), PROT_READ | PROT_WRITE, flags | MAP_FIXED, file, 0) !=
         MAP_FAILED;
}

bool is_private_memory_limited() {
  rlimit limit{};
  return getrlimit(RLIMIT_DATA, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY;
}

// Only the pages that are touched count as memory, even under strict overcommit.
bool map_scratch_file(MutableBytes pages) {
  if (pages.size() > file_size_limit()) return false;
  const Fd file(memfd_create("plasmid-scratch", MFD_CLOEXEC));
  return file && ftruncate(file.get(), std::ssize(pages)) == 0 &&
         map_scratch(pages, MAP_SHARED, file.get());
}

// Shared memory does not count against `ulimit -d`.
bool fill_with_scratch(MutableBytes pages) {
  if (pages.empty()) return true;
  const int shared = MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE;
  if (!map_scratch(pages, is_private_memory_limited() ? shared : kAnonymous)) return false;
  madvise(pages.data(), pages.size(), MADV_DONTFORK);
  return true;
}

std::uint64_t most_mappings() {
  static const std::uint64_t most = [] {
    std::uint64_t limit = 0;
    return std::ifstream("/proc/sys/vm/max_map_count") >> limit ? limit : 65530;
  }();
  return most;
}

}  // namespace

std::uint64_t page_size() { return sysconf(_SC_PAGESIZE); }

Result<Mapping> Mapping::map_all(int file, const Extents& extents, Access access,
                                 std::uint64_t spare) {
  std::uint64_t length = spare;
  for (const Extent extent : extents) length += round_up(extent.length, page_size());
  // The kernel would let it pass `ulimit -d` over reserved addresses, and fail the next malloc().
  if (access == Access::kCopyOnWrite && address_space_left().value_or(length) < length) {
    errno = ENOMEM;
    return last_error("map the store");
  }
  std::byte* start = reserve_aligned({extents.front().offset, length});
  if (start == nullptr) return last_error("find addresses for the store");
  Mapping mapping({start, length}, extents.size());
  if (!map_over(mapping.bytes(), file, {extents.data(), extents.size()}, access))
    return last_error("map the store");
  map_nothing_over(mapping.bytes().last(spare));
  return mapping;
}

Result<Mapping> Mapping::scratch(std::uint64_t length) {
  length = round_up(length, page_size());
  void* start = mmap(nullptr, length, PROT_READ | PROT_WRITE, kAnonymous, -1, 0);
  if (start == MAP_FAILED) return last_error("map memory for a draft");
  madvise(start, length, MADV_DONTFORK);
  return Mapping({static_cast<std::byte*>(start), length});
}

Result<Mapping> Mapping::map_part(int file, Extent extent, Extent shared, const Extents& in_file) {
  // Mere scratch need not line up with the file, where it may begin in the middle of a page.
  if (shared.length == 0) shared.offset = extent.offset = 0;
  extent.length = round_up(extent.length, page_size());
  std::byte* start = reserve_aligned(extent);
  if (start == nullptr) return last_error("find addresses for the store");
  Mapping mapping({start, extent.length}, shared.length == 0 ? 1 : 2 + in_file.size());
  const MutableBytes head = mapping.bytes().first(shared.offset - extent.offset);
  const MutableBytes tail = mapping.bytes().last(extent.end() - shared.end());
  if (!fill_with_scratch(head) || !fill_with_scratch(tail) ||
      !map_over(mapping.bytes().subspan(head.size()), file, {in_file.data(), in_file.size()},
                Access::kWrite)) {
    return last_error("map memory for a draft");
  }
  return mapping;
}

bool map_over(MutableBytes pages, int file, std::uint64_t offset, Mapping::Access access) {
  return map_over(pages, file, std::array{Extent{offset, pages.size()}}, access);
}

bool map_over(MutableBytes pages, int file, std::span<const Extent> extents,
              Mapping::Access access) {
  using enum Mapping::Access;
  const int protection = access == kRead ? PROT_READ : PROT_READ | PROT_WRITE;
  const int sharing = access == kCopyOnWrite ? MAP_PRIVATE | MAP_NORESERVE : MAP_SHARED;
  std::uint64_t mapped = 0;
  for (const auto [offset, length] : extents) {
    if (length > 0 && mmap(pages.data() + mapped, length, protection, sharing | MAP_FIXED, file,
                           static_cast<off_t>(offset)) == MAP_FAILED) {
      return false;
    }
    mapped += length;
  }
  if (mapped == 0) return true;
  if (access == kWrite) madvise(pages.data(), mapped, MADV_DONTFORK);
  madvise(pages.data(), mapped, MADV_DONTDUMP);
  return true;
}

void map_nothing_over(MutableBytes pages) {
  if (pages.empty()) return;
  std::ignore = mmap(pages.data(), pages.size(), PROT_READ, kAnonymous | MAP_FIXED, -1, 0);
}

bool collapse(MutableBytes huge_pages) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, which Debian 12's headers do not have.
  return madvise(huge_pages.data(), huge_pages.size(), kCollapse) == 0;
}

bool Mapping::can_spare_one() { return mappings < most_mappings() / 2; }

bool Mapping::has_few() { return mappings < most_mappings() / 4; }

Mapping::Mapping(MutableBytes bytes, std::size_t parts) : bytes_(bytes), counted_(parts) {
  mappings += parts;
}

Mapping::~Mapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
  uncount();
}

void Mapping::uncount() { mappings -= std::exchange(counted_, 0); }

void Mapping::write(std::uint64_t offset, Bytes bytes) const {
  populate(bytes_.subspan(offset, bytes.size()));
  copy_bytes(bytes, bytes_.subspan(offset));
}

void Mapping::reserve_addresses() const {
  std::ignore =
      mmap(bytes_.data(), bytes_.size(), PROT_NONE, kAnonymous | MAP_FIXED_NOREPLACE, -1, 0);
}

void drop_resident(Bytes bytes) {
  const std::uint64_t lead = reinterpret_cast<std::uintptr_t>(bytes.data()) % page_size();
  madvise(const_cast<std::byte*>(bytes.data()) - lead, lead + bytes.size(), MADV_DONTNEED);
}

bool populate(Bytes bytes) {
  const std::uint64_t lead = reinterpret_cast<std::uintptr_t>(bytes.data()) % page_size();
  std::byte* first = const_cast<std::byte*>(bytes.data()) - lead;
  return madvise(first, lead + bytes.size(), MADV_POPULATE_READ) == 0;
}

// Private memory merges with its neighbours into one mapping, but all of it counts against
// `ulimit -d` and strict overcommit. If there is no memory of any kind, the addresses at least lose
// their way to the file.
void Mapping::detach() {
  const Uncancellable until_detached;
  const bool may_be_private = bytes_.size() < kHugePage && !is_private_memory_limited();
  if (may_be_private && map_scratch(bytes_, kAnonymous)) return uncount();
  if (map_scratch_file(bytes_) || map_scratch(bytes_, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE)) {
    return;
  }
  if (mprotect(bytes_.data(), bytes_.size(), PROT_NONE) != 0) {
    std::ignore = mmap(bytes_.data(), bytes_.size(), PROT_NONE, kAnonymous | MAP_FIXED, -1, 0);
  }
}

void drop_unwritten(MutableBytes bytes) {
  constexpr std::uint64_t kIsFilePage = 1ULL << 61U;  // A page that was written is anonymous.
  const std::uint64_t page = page_size();
  const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
  bytes = bytes.subspan(std::min<std::uint64_t>(-address % page, bytes.size()));
  std::vector<std::uint64_t> entries(bytes.size() / page);
  const Fd pagemap(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  const auto wanted = static_cast<ssize_t>(std::span(entries).size_bytes());
  const auto from = static_cast<off_t>((address + page - 1) / page * sizeof(std::uint64_t));
  if (!pagemap || pread(pagemap.get(), entries.data(), wanted, from) != wanted) return;
  const auto is_unwritten = [](std::uint64_t entry) { return (entry & kIsFilePage) != 0; };
  for (auto end = entries.begin(); end != entries.end();) {
    const auto begin = std::find_if(end, entries.end(), is_unwritten);
    end = std::find_if_not(begin, entries.end(), is_unwritten);
    madvise(bytes.data() + (begin - entries.begin()) * page, (end - begin) * page, MADV_DONTNEED);
  }
}

}  // namespace plasmid::os
