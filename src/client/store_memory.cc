#include "client/store_memory.h"

#include <algorithm>
#include <cstring>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/layout.h"
#include "os/process.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kMostResident = 8 * kMiB;
constexpr std::size_t kMostThreads = 8;

// For work on so many parts of a draft, each of about kMostResident.
std::size_t helpers_for(std::size_t parts) {
  return std::min({parts / 16, os::usable_cores() - 1, kMostThreads - 1});
}

// A dying node's socket can close a moment before its lock goes.
bool has_node_ended(int file, std::uint64_t size, bool expected) {
  for (int tries = expected ? 200 : 0; os::is_node_alive(file, size); --tries) {
    if (tries == 0) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

Extent pages_around(Extent extent) {
  const std::uint64_t lead = extent.offset % os::page_size();
  return {extent.offset - lead, lead + extent.length};
}

}  // namespace

tl::unexpected<Error> StoreMemory::not_writable() {
  return fail(ErrorCode::kNodeUnreachable, "the connection to the node ended during the write");
}

void StoreMemory::note_alias(Extent alias, std::span<const Extent> extents) {
  const std::lock_guard lock(viewing_);
  Alias& known = aliases_.try_emplace(alias.end(), Alias{alias.offset}).first->second;
  if (!extents.empty()) {
    if (known.uses++ == 0) alias_table_.add(alias.offset, extents);
  } else if (--known.uses == 0) {
    alias_table_.remove(alias);
    aliases_.erase(alias.end());
  }
}

Extents StoreMemory::in_file(Extent range) const {
  if (range.offset < size_) return {range};
  const std::lock_guard lock(viewing_);
  return alias_table_.in_file(range);
}

Extent StoreMemory::huge_pages_of(Extent room) const {
  const std::lock_guard lock(viewing_);
  return alias_table_.huge_pages_of(room);
}

Result<Bytes> StoreMemory::find_bytes(Extent range) {
  if (range.offset < size_) return range.of(mapping_.bytes());
  const auto found = aliases_.upper_bound(range.offset);
  check(found != aliases_.end() && found->second.offset <= range.offset,
        "the node has described each alias that is in use");
  auto& [end, alias] = *found;
  if (alias.mapping.bytes().empty()) {
    const Extents extents = alias_table_.in_file({alias.offset, end - alias.offset});
    auto mapping = os::Mapping::map_all(file_.get(), extents, os::Mapping::Access::kRead);
    if (!mapping) return fail(mapping.error());
    alias.mapping = std::move(*mapping);
  }
  return alias.mapping.bytes().subspan(range.offset - alias.offset, range.length);
}

Result<Bytes> StoreMemory::bytes_at(Extent range) {
  const std::lock_guard lock(viewing_);
  return find_bytes(range);
}

void StoreMemory::drop_resident(Extent part) { bytes_at(part).map(os::drop_resident); }

// `ulimit -f` forbids a system call to write beyond that offset, even though the file does not
// grow.
Result<> StoreMemory::write(std::uint64_t offset, Bytes bytes) {
  if (!bytes.empty() && size_ > os::file_size_limit()) return write_mapped(offset, bytes);
  const std::shared_lock lock(writing_);
  if (!writable_) return not_writable();
  while (!bytes.empty()) {
    const Extent extent = in_file({offset, bytes.size()}).front();
    check(extent.end() <= size_, "a worker writes only within the store");
    const ssize_t count =
        pwrite(file_.get(), bytes.data(), extent.length, static_cast<off_t>(extent.offset));
    if (count < 0 && errno != EINTR) return os::last_error("write to the store");
    offset += std::max<ssize_t>(count, 0);
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
  return {};
}

Result<> StoreMemory::write_mapped(std::uint64_t offset, Bytes bytes) {
  const Extent around = pages_around({offset, bytes.size()});
  return map_for_writing(around).and_then([&](const os::Mapping& pages) {
    return while_writable([&] { pages.write(offset - around.offset, bytes); });
  });
}

Result<> StoreMemory::clear_pages(Extent pages) {
  if (pages.length == 0) return {};
  return map_for_writing(pages).and_then([&](const os::Mapping& mapped) {
    const std::size_t parts = round_up(pages.length, kMostResident) / kMostResident;
    return while_writable([&] {
      os::for_each_in_parallel(parts, helpers_for(parts), [&](std::size_t index) {
        const std::uint64_t from = index * kMostResident;
        const Extent part{from, std::min(kMostResident, pages.length - from)};
        const MutableBytes bytes = part.of(mapped.bytes());
        os::populate(bytes);
        std::memset(bytes.data(), 0, bytes.size());
        mapped.drop_resident(part);
      });
    });
  });
}

Result<> StoreMemory::read(std::uint64_t offset, MutableBytes bytes) {
  const std::shared_lock lock(writing_);
  if (!writable_) return not_writable();
  return bytes_at({offset, bytes.size()}).map([&](Bytes stored) {
    copy_bytes(stored, bytes);
    os::drop_resident(stored);
  });
}

Result<os::Mapping> StoreMemory::map_for_writing(Extent pages) {
  const std::shared_lock lock(writing_);
  if (!writable_) return not_writable();
  return os::Mapping::map_all(file_.get(), in_file(pages), os::Mapping::Access::kWrite);
}

Result<> StoreMemory::map_draft(Extent pages, Extent shared, os::Mapping& draft) {
  if (!os::Mapping::can_spare_one()) {
    return fail(
        ErrorCode::kSystem,
        "this process has too many drafts open for vm.max_map_count; seal some, or use put");
  }
  const std::shared_lock lock(writing_);
  if (!writable_) return not_writable();
  auto mapping = os::Mapping::map_part(file_.get(), pages, shared, in_file(shared));
  if (!mapping) return fail(mapping.error());
  draft = std::move(*mapping);
  const std::lock_guard listing(listing_drafts_);
  drafts_.insert(&draft);
  return {};
}

bool StoreMemory::end_draft(os::Mapping& draft) {
  const std::shared_lock lock(writing_);
  {
    const std::lock_guard listing(listing_drafts_);
    if (drafts_.erase(&draft) == 0) return false;
  }
  draft.detach();
  return true;
}

Result<std::uint64_t> StoreMemory::hash_draft(std::uint64_t offset, std::uint64_t size) {
  const Layout layout(size);
  std::vector<std::uint64_t> sums(layout.data_blocks());
  {
    const std::shared_lock lock(writing_);
    const Result<Bytes> stored = writable_ ? bytes_at({offset, size}) : not_writable();
    if (!stored) return fail(stored.error());
    const std::size_t in_part = (kMostResident / std::max(layout.block_size(), kPage)) + 1;
    const std::size_t parts = round_up(sums.size(), in_part) / in_part;
    os::for_each_in_parallel(parts, helpers_for(parts), [&](std::size_t part) {
      Extent resident{part * in_part * layout.block_size(), 0};
      for (std::size_t i = part * in_part; i < std::min((part + 1) * in_part, sums.size()); ++i) {
        const Extent block = layout.extent(static_cast<std::uint32_t>(i));
        sums[i] = checksum_of(block.of(*stored));
        resident.length += block.length;
      }
      os::drop_resident(resident.of(*stored));
    });
  }
  if (layout.is_small()) return sums.front();
  const Bytes list = std::as_bytes(std::span(sums));
  return write(offset + layout.extent(layout.root()).offset, list).map([&] {
    return checksum_of(list);
  });
}

// The flag is set before the lock is taken, or writers that overlap would never let this one in.
void StoreMemory::stop_writing() {
  writable_ = false;
  const std::unique_lock lock(writing_);
  const std::lock_guard listing(listing_drafts_);
  for (os::Mapping* draft : std::exchange(drafts_, {})) draft->detach();
}

Result<Bytes> StoreMemory::add_view(Extent extent) {
  const std::lock_guard lock(viewing_);
  Result<Bytes> bytes = find_bytes(extent);
  if (bytes) views_.add(extent);
  return bytes;
}

void StoreMemory::share_view(std::uint64_t offset) {
  const std::lock_guard lock(viewing_);
  views_.share(offset);
}

void StoreMemory::expect_views(std::size_t count) {
  const std::lock_guard lock(viewing_);
  views_.expect(count);
}

void StoreMemory::remove_view(std::uint64_t offset) {
  const std::lock_guard lock(viewing_);
  views_.remove(offset);
  unmap_if_child_is_done();
}

bool StoreMemory::has_pins() {
  const std::lock_guard lock(viewing_);
  views_.settle();
  return views_.has_pins();
}

bool StoreMemory::awaits_children() {
  const std::lock_guard lock(viewing_);
  views_.settle();
  return views_.awaits_children();
}

void StoreMemory::collect_returns() {
  const std::lock_guard lock(viewing_);
  views_.collect_returns();
}

std::vector<std::uint64_t> StoreMemory::take_released() {
  const std::lock_guard lock(viewing_);
  views_.settle();
  return views_.take_released();
}

// Mapping needs the store's descriptor, which may be closed once writing has stopped.
Result<MutableBytes> StoreMemory::map_copy_on_write(Extent extent, os::Mapping& pages) {
  const std::shared_lock lock(writing_);
  if (!writable_) return fail(ErrorCode::kNodeUnreachable, "the connection to the node has ended");
  // What checking the object has made resident here would stay so for good, since the caller reads
  // elsewhere. The kernel maps neighbouring pages at each fault.
  constexpr std::uint64_t kFaultAround = 64 * kKiB;
  const std::uint64_t from = extent.offset - std::min(extent.offset, kFaultAround);
  const std::uint64_t to = std::min(extent.end() + kFaultAround, size_);
  drop_resident(extent.offset < size_ ? Extent{from, to - from} : extent);
  const Extent around = pages_around(extent);
  return os::Mapping::map_all(file_.get(), in_file(around), os::Mapping::Access::kCopyOnWrite)
      .map([&](os::Mapping mapped) {
        pages = std::move(mapped);
        return pages.bytes().subspan(extent.offset - around.offset, extent.length);
      });
}

os::KeptPages StoreMemory::pinned_pages() const {
  os::KeptPages kept(size_);
  views_.for_each_pinned([&](Extent extent) {
    for (const Extent part : alias_table_.in_file(extent)) kept.add(part);
  });
  return kept;
}

bool StoreMemory::free_unpinned_pages(bool node_is_ending) {
  std::unique_lock lock(viewing_);
  views_.settle();
  views_.collect_returns();
  std::ignore = views_.take_released();
  const os::KeptPages kept = pinned_pages();
  const bool has_pins = views_.has_pins();
  lock.unlock();
  if (has_node_ended(file_.get(), size_, node_is_ending)) {
    os::unlock_except(file_.get(), kept);
    os::free_pages_except(lock_.file.get(), kept);
  }
  if (has_pins) return true;
  lock.lock();
  mapping_ = {};
  aliases_.clear();
  file_ = {};
  lock_ = {};
  views_.drop_token();
  return false;
}

void StoreMemory::before_fork(OwnerId worker) {
  listing_drafts_.lock();
  viewing_.lock();
  views_.settle();
  has_locked_loan_ = !views_.is_inherited() && views_.has_views() &&
                     os::lock_loan(file_.get(), static_cast<std::uint64_t>(worker), pinned_pages());
}

void StoreMemory::after_fork_in_parent() {
  views_.after_fork_in_parent();
  viewing_.unlock();
  listing_drafts_.unlock();
}

void StoreMemory::after_fork_in_child() {
  file_ = {};
  lock_.file = {};
  if (has_locked_loan_) lock_.mapping = {};
  views_.after_fork_in_child();
  for (const os::Mapping* draft : std::exchange(drafts_, {})) draft->reserve_addresses();
  unmap_if_child_is_done();
  viewing_.unlock();
  listing_drafts_.unlock();
}

// A child that ran no fork handlers still has the descriptors, and may have reused their numbers.
// It keeps everything until it ends.
void StoreMemory::unmap_if_child_is_done() {
  if (!views_.is_inherited() || file_) return;
  views_.settle();
  if (views_.has_views()) return;
  mapping_ = {};
  aliases_.clear();
  lock_ = {};
  views_.drop_token();
}

}  // namespace plasmid
