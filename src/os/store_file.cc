#include "os/store_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "os/address_space.h"
#include "os/fd.h"
#include "os/process.h"

namespace plasmid::os {
namespace {

constexpr const char* kDirectory = "/dev/shm";

tl::unexpected<Error> too_large(std::uint64_t size, std::string_view why) {
  return fail(ErrorCode::kSystem,
              fmt::format("a store of {} does not fit: {}; choose a smaller --store, or make room "
                          "(mount -o remount,size=... {} enlarges it)",
                          format_size(size), why, kDirectory));
}

Result<> check_room(std::uint64_t size) {
  if (const auto free = StoreFile::room(); free && size > *free) {
    return too_large(size, fmt::format("{} has {} free", kDirectory, format_size(*free)));
  }
  if (const auto memory = read_kibibytes("/proc/meminfo", "MemAvailable:");
      memory && size > *memory) {
    return too_large(size, fmt::format("the machine has {} of memory available for {}",
                                       format_size(*memory), kDirectory));
  }
  return {};
}

// Huge pages are quicker to commit, to send and for a worker to map. Collapsing gets them even
// where /dev/shm is not set to give them; where it fails, ordinary pages do.
bool populate_slice(MutableBytes memory, Extent slice) {
  for (std::uint64_t page = round_up(slice.offset, kHugePage); page + kHugePage <= slice.end();
       page += kHugePage) {
    madvise(memory.data() + page, 1, MADV_POPULATE_WRITE);
    // It is busy if bytes are landing in it, which says nothing about the next.
    if (!collapse(memory.subspan(page, kHugePage)) && errno != EAGAIN) break;
  }
  return madvise(memory.data() + slice.offset, slice.length, MADV_POPULATE_WRITE) == 0;
}

// With one more thread for each `share` of bytes. Stops at the first slice that fails.
bool for_each_slice(Extent part, std::uint64_t share, Debt* debt,
                    const std::function<bool(Extent)>& act) {
  constexpr std::uint64_t kSlice = 64 * kMiB;
  constexpr std::uint64_t kMostHelpers = 7;
  const std::uint64_t first = part.offset / kSlice;
  const std::uint64_t slices = (round_up(part.end(), kSlice) / kSlice) - first;
  std::atomic<bool> succeeded = true;
  for_each_in_parallel(slices, std::min(part.length / share, kMostHelpers), [&](std::size_t index) {
    const std::uint64_t from = std::max((first + index) * kSlice, part.offset);
    const std::uint64_t to = std::min((first + index + 1) * kSlice, part.end());
    if (succeeded && !act({from, to - from})) succeeded = false;
    if (succeeded && debt != nullptr) debt->pay(to - from);
  });
  return succeeded;
}

// The kernel would not refuse the pages: it would kill something. So the steps shrink with the free
// memory, and 64 nodes that start under one limit cannot pass it between two looks.
Result<> commit_while_it_fits(const StoreFile& store, std::uint64_t margin) {
  std::atomic<std::uint64_t> left = store.size;
  std::atomic<bool> is_short = false;
  const auto commit = [&](Extent rest) {
    while (rest.length > 0) {
      const std::uint64_t free = free_memory().value_or(UINT64_MAX);
      if (free < left + margin) is_short = true;
      const std::uint64_t step = std::min(rest.length, round_up((free / 64) + 1, kHugePage));
      left -= step;
      if (is_short || !store.commit({rest.offset, step})) return false;
      rest = {rest.offset + step, rest.length - step};
    }
    return true;
  };
  if (for_each_slice({0, store.size}, kGiB, nullptr, commit)) return {};
  if (!is_short) return too_large(store.size, fmt::format("{} filled up meanwhile", kDirectory));
  return fail(ErrorCode::kSystem,
              fmt::format("a store of {} does not fit: other processes took the memory while it "
                          "was being committed; choose a smaller --store, or ask for more memory",
                          format_size(store.size)));
}

// Several times the store, so that aliases seldom lack a gap. Addresses are scarce only under a
// limit, of which they leave the heap half.
std::uint64_t addresses_for_aliases(std::uint64_t size) {
  const std::uint64_t left = addresses_left().value_or(UINT64_MAX);
  const std::uint64_t spare = left - std::min(left, size + (64 * kMiB));
  return std::min((4 * size) + (2 * kHugePage), spare / 2) / kHugePage * kHugePage;
}

flock lock_of(short type, Extent extent) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(extent.offset),
          .l_len = static_cast<off_t>(extent.length)};
}

bool set_lock(int file, short type, Extent extent) {
  flock lock = lock_of(type, extent);
  return fcntl(file, F_OFD_SETLK, &lock) == 0;
}

// Some range that another holds and that overlaps `extent`. If that cannot be told, all of it.
std::optional<Extent> find_lock(int file, Extent extent) {
  flock lock = lock_of(F_WRLCK, extent);
  if (fcntl(file, F_OFD_GETLK, &lock) != 0) return extent;
  if (lock.l_type == F_UNLCK) return std::nullopt;
  return Extent{static_cast<std::uint64_t>(lock.l_start), static_cast<std::uint64_t>(lock.l_len)};
}

Extent node_mark(std::uint64_t size) { return {size, 1}; }
Extent worker_mark(std::uint64_t size, std::uint64_t number) {
  return {size + 1 + (2 * number), 1};
}
Extent readers_mark(std::uint64_t size, std::uint64_t number) {
  return {worker_mark(size, number).end(), 1};
}

constexpr std::uint64_t kMostPages = std::uint64_t{1} << 26;

// The bytes that stand for `pages` in a lender's own range: one for each huge page.
Extent loan_mark(std::uint64_t lender, Extent pages) {
  constexpr std::uint64_t kStart = std::uint64_t{1} << 62;
  const std::uint64_t start = kStart + (lender * kMostPages % (kStart / 2));
  return {start + (pages.offset / kHugePage), round_up(pages.length, kHugePage) / kHugePage};
}

// The last byte of that range. Without it, an empty range could be that of a worker of an older
// build, which lends views and does not say so.
Extent lenders_mark(std::uint64_t lender) {
  return {loan_mark(lender, {}).offset + kMostPages - 1, 1};
}

}  // namespace

void KeptPages::add(Extent extent) {
  for (std::uint64_t page = extent.offset / kHugePage; page * kHugePage < extent.end(); ++page) {
    kept_[page] = true;
  }
}

bool KeptPages::covers(Extent extent) const {
  for (std::uint64_t page = extent.offset / kHugePage; page * kHugePage < extent.end(); ++page) {
    if (!kept_[page]) return false;
  }
  return true;
}

std::vector<Extent> KeptPages::runs_of(bool kept) const {
  std::vector<Extent> runs;
  for (std::uint64_t at = 0; at < size_; at += kHugePage) {
    if (kept_[at / kHugePage] != kept) continue;
    if (runs.empty() || runs.back().end() != at) runs.push_back({at, 0});
    runs.back().length += std::min(kHugePage, size_ - at);
  }
  return runs;
}

void Remapped::lend(Extent range) {
  const std::lock_guard lock(mutex_);
  lent_.emplace(range.end(), range.offset);
}

void Remapped::take_back(Extent range) {
  const std::lock_guard lock(mutex_);
  lent_.erase(range.end());
}

std::optional<std::uint64_t> Remapped::offset_in_file(Extent range) const {
  const std::lock_guard lock(mutex_);
  const auto lent = lent_.upper_bound(range.offset);
  if (lent != lent_.end() && lent->second <= range.offset) return std::nullopt;
  const Extents extents = aliases_.in_file(range);
  return extents.size() == 1 ? std::optional(extents.front().offset) : std::nullopt;
}

void Remapped::add_alias(std::uint64_t alias, std::span<const Extent> extents) {
  const std::lock_guard lock(mutex_);
  aliases_.add(alias, extents);
}

void Remapped::remove_alias(Extent alias) {
  const std::lock_guard lock(mutex_);
  aliases_.remove(alias);
}

Extents Remapped::in_file(Extent range) const {
  const std::lock_guard lock(mutex_);
  return aliases_.in_file(range);
}

Extent Remapped::huge_pages_of(Extent room) const {
  const std::lock_guard lock(mutex_);
  return aliases_.huge_pages_of(room);
}

std::optional<std::uint64_t> StoreFile::room() {
  struct statvfs status{};
  if (statvfs(kDirectory, &status) != 0 || status.f_blocks == 0) return std::nullopt;
  return status.f_bavail * status.f_frsize;
}

Result<StoreFile> StoreFile::create(std::uint64_t size, std::uint64_t margin) {
  if (auto room = check_room(size); !room) return fail(room.error());
  Fd file(open(kDirectory, O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600));
  if (!file || ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
      !set_lock(file.get(), F_RDLCK, node_mark(size))) {
    return last_error(fmt::format("create the store in {}", kDirectory));
  }
  auto mapping = Mapping::map_all(file.get(), {Extent{0, size}}, Mapping::Access::kWrite,
                                  addresses_for_aliases(size));
  if (!mapping) return fail(mapping.error());
  StoreFile store{std::move(file), size, std::move(*mapping)};
  if (auto committed = commit_while_it_fits(store, margin); !committed)
    return fail(committed.error());
  return store;
}

bool StoreFile::map_alias(Extent alias, std::span<const Extent> extents) const {
  const bool is_mapped = map_over(alias.of(bytes()), file.get(), extents, Mapping::Access::kWrite);
  is_mapped ? remapped->add_alias(alias.offset, extents) : map_nothing_over(alias.of(bytes()));
  return is_mapped;
}

void StoreFile::unmap_alias(Extent alias) const {
  remapped->remove_alias(alias);
  map_nothing_over(alias.of(bytes()));
}

bool StoreFile::commit(Extent part, Debt* debt) const {
  return std::ranges::all_of(remapped->in_file(part), [&](Extent extent) {
    return for_each_slice(extent, kGiB, debt, [this](Extent slice) {
      if (populate_slice(bytes(), slice)) return true;
      return errno == EINVAL && allocate_range(file.get(), slice);
    });
  });
}

bool StoreFile::populate(Extent part, Debt& debt) const {
  return for_each_slice(part, 64 * kMiB, &debt,
                        [this](Extent slice) { return populate_slice(bytes(), slice); });
}

// A huge page that is only partly in the hole must be split. While a device holds it, the kernel
// cannot do that, and merely zeroes the part.
bool StoreFile::remove_pages(Extent pages) const {
  bool are_gone = true;
  for (const Extent extent : remapped->in_file(pages)) {
    punch_hole(file.get(), extent);
    const off_t data = lseek(file.get(), static_cast<off_t>(extent.offset), SEEK_DATA);
    are_gone = are_gone && (data < 0 || static_cast<std::uint64_t>(data) >= extent.end());
  }
  return are_gone;
}

Fd StoreFile::open_without_locks() const {
  return Fd(open(file.path().c_str(), O_RDWR | O_CLOEXEC));
}

Fd StoreFile::open_for_worker(std::uint64_t number) const {
  Fd again = open_for_mapping(number);
  const bool is_locked = again && set_lock(again.get(), F_RDLCK, {0, size}) &&
                         set_lock(again.get(), F_RDLCK, readers_mark(size, number));
  return is_locked ? std::move(again) : Fd();
}

Fd StoreFile::open_for_mapping(std::uint64_t number) const {
  Fd again = open_without_locks();
  return again && set_lock(again.get(), F_RDLCK, worker_mark(size, number)) ? std::move(again)
                                                                            : Fd();
}

bool StoreFile::is_open_for_worker(std::uint64_t number) const {
  return find_lock(file.get(), worker_mark(size, number)).has_value();
}

std::optional<KeptPages> StoreFile::last_loan_of(std::uint64_t number, std::uint64_t lender) const {
  if (find_lock(file.get(), readers_mark(size, number))) return std::nullopt;
  if (!find_lock(file.get(), lenders_mark(lender))) return std::nullopt;
  KeptPages loan(size);
  const Extent all = loan_mark(lender, {0, size});
  for (std::vector<Extent> unknown{all}; !unknown.empty();) {
    const Extent part = unknown.back();
    unknown.pop_back();
    const std::optional<Extent> held = find_lock(file.get(), part);
    if (!held) continue;
    const std::uint64_t from = std::max(held->offset, part.offset);
    const std::uint64_t to = held->length == 0 ? part.end() : std::min(held->end(), part.end());
    loan.add({(from - all.offset) * kHugePage, (to - from) * kHugePage});
    if (from > part.offset) unknown.push_back({part.offset, from - part.offset});
    if (to < part.end()) unknown.push_back({to, part.end() - to});
  }
  return loan;
}

void unlock_except(int file, const KeptPages& kept) {
  for (const Extent& gap : kept.gaps()) set_lock(file, F_UNLCK, gap);
}

bool lock_loan(int file, std::uint64_t lender, const KeptPages& kept) {
  unlock_except(file, kept);
  if (!set_lock(file, F_RDLCK, lenders_mark(lender))) return false;
  for (const Extent& gap : kept.gaps()) set_lock(file, F_UNLCK, loan_mark(lender, gap));
  return std::ranges::all_of(kept.parts(), [&](Extent part) {
    return set_lock(file, F_RDLCK, part) && set_lock(file, F_RDLCK, loan_mark(lender, part));
  });
}

bool is_node_alive(int file, std::uint64_t size) {
  return find_lock(file, node_mark(size)).has_value();
}

// Each worker unlocks before it looks, so the last one to come here sees every lock narrowed.
bool free_pages_except(int file, const KeptPages& kept) {
  unlock_except(file, kept);
  std::vector<Extent> gaps = kept.gaps();
  bool are_all_narrowed = true;
  while (!gaps.empty()) {
    const Extent gap = gaps.back();
    gaps.pop_back();
    if (const std::optional<Extent> held = find_lock(file, gap)) {
      are_all_narrowed = are_all_narrowed && held->length != kept.size();
      if (held->offset > gap.offset) gaps.push_back({gap.offset, held->offset - gap.offset});
      if (held->length > 0 && held->end() < gap.end()) {
        gaps.push_back({held->end(), gap.end() - held->end()});
      }
    } else {
      punch_hole(file, gap);
    }
  }
  return are_all_narrowed;
}

}  // namespace plasmid::os
