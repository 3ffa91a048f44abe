#include "client/store_memory.h"

#include <algorithm>
#include <array>
#include <climits>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/layout.h"
#include "os/process.h"
#include "os/store_file.h"

namespace plasmid {
namespace {

tl::unexpected<Error> not_writable() {
  return fail(ErrorCode::kNodeUnreachable, "the connection to the node ended during the write");
}

// A dying node's socket can close a moment before its lock goes.
bool has_node_ended(int file, std::uint64_t size, bool expected) {
  for (int tries = expected ? 200 : 0; os::is_node_alive(file, size); --tries) {
    if (tries == 0) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

constexpr std::uint64_t kMostPending = 512 * kKiB;  // What stays in cache.
// One core copies far more slowly than memory allows, so a larger object is shared among threads.
constexpr std::uint64_t kLeastForThreads = 32 * kMiB;
constexpr std::uint64_t kSliceBytes = 8 * kMiB;
constexpr std::size_t kMostHelpers = 15;

// A gap shorter than a granule can only be the padding of the object before it.
constexpr std::array<std::byte, kGranule - 1> kPadding{};

// Reads parts as if they were one buffer.
class Joined {
 public:
  explicit Joined(std::span<const Bytes> parts) : parts_(parts) {}

  // Returns a view of the source if one part has all the bytes, and otherwise a copy that is valid
  // until the next call.
  Bytes take(std::uint64_t length) {
    const Bytes first = take_at_most(length);
    if (first.size() == length) return first;
    seam_.assign(first.begin(), first.end());
    while (seam_.size() < length) {
      const Bytes more = take_at_most(length - seam_.size());
      seam_.insert(seam_.end(), more.begin(), more.end());
    }
    return seam_;
  }

  void skip(std::uint64_t length) {
    while (length > 0) length -= take_at_most(length).size();
  }

 private:
  Bytes take_at_most(std::uint64_t length) {
    for (; rest_.empty() && !parts_.empty(); parts_ = parts_.subspan(1)) rest_ = parts_.front();
    const Bytes taken = rest_.first(std::min(length, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

  std::span<const Bytes> parts_;
  Bytes rest_;
  std::vector<std::byte> seam_;
};

}  // namespace

Result<> StoreMemory::write(std::uint64_t offset, std::span<iovec> parts) {
  const std::shared_lock lock(writing_);
  if (!writable_) return not_writable();
  while (!parts.empty()) {
    const ssize_t count = pwritev(file_.get(), parts.data(), static_cast<int>(parts.size()),
                                  static_cast<off_t>(offset));
    if (count < 0 && errno != EINTR) return os::last_error("write to the store");
    std::size_t written = std::max<ssize_t>(count, 0);
    offset += written;
    for (; !parts.empty() && parts.front().iov_len <= written; parts = parts.subspan(1)) {
      written -= parts.front().iov_len;
    }
    if (parts.empty()) break;
    parts.front() = {static_cast<char*>(parts.front().iov_base) + written,
                     parts.front().iov_len - written};
  }
  return {};
}

Result<> StoreMemory::map_draft(Extent extent, os::Mapping& draft) {
  const std::shared_lock lock(writing_);
  if (!writable_) return not_writable();
  auto mapping = os::Mapping::map(file_.get(), extent, os::Mapping::Access::kWrite);
  if (!mapping) return fail(mapping.error());
  draft = std::move(*mapping);
  const std::lock_guard listing(listing_drafts_);
  drafts_.insert(&draft);
  return {};
}

bool StoreMemory::forget_draft(const os::Mapping& draft) {
  const std::lock_guard listing(listing_drafts_);
  return drafts_.erase(&draft) > 0;
}

void StoreMemory::stop_writing() {
  const std::unique_lock lock(writing_);
  writable_ = false;
  for (const os::Mapping* draft : std::exchange(drafts_, {})) draft->detach();
}

Bytes StoreMemory::add_view(Extent extent) {
  const std::lock_guard lock(viewing_);
  Viewed& viewed = views_[extent.offset];
  viewed.length = extent.length;
  ++viewed.views;
  return extent.of(mapping_.bytes());
}

void StoreMemory::expect_views(std::size_t count) {
  const std::lock_guard lock(viewing_);
  make_room_in(views_, count);
}

void StoreMemory::remove_view(std::uint64_t offset) {
  const std::lock_guard lock(viewing_);
  const auto viewed = views_.find(offset);
  if (--viewed->second.views == 0) views_.erase(viewed);
  if (!viewable_ && views_.empty()) mapping_ = {};
}

bool StoreMemory::has_views() {
  const std::lock_guard lock(viewing_);
  return !views_.empty();
}

// Mapping needs the store's descriptor, which is closed once writing has stopped.
Result<MutableBytes> StoreMemory::map_copy_on_write(Extent extent, os::Mapping& pages) {
  const std::shared_lock lock(writing_);
  if (!writable_) return fail(ErrorCode::kNodeUnreachable, "the connection to the node has ended");
  const std::uint64_t lead = extent.offset % os::page_size();
  return os::Mapping::map(file_.get(), {extent.offset - lead, lead + extent.length},
                          os::Mapping::Access::kCopyOnWrite)
      .map([&](os::Mapping mapped) {
        pages = std::move(mapped);
        return pages.bytes().subspan(lead, extent.length);
      });
}

void StoreMemory::unmap_store(bool node_is_ending) {
  stop_writing();
  std::vector<Extent> kept;
  {
    const std::lock_guard lock(viewing_);
    viewable_ = false;
    for (const auto& [offset, viewed] : views_) kept.push_back({offset, viewed.length});
    if (views_.empty()) mapping_ = {};
  }
  std::ranges::sort(kept, {}, &Extent::offset);
  if (has_node_ended(file_.get(), size_, node_is_ending)) {
    os::free_pages_except(file_.get(), size_, kept);
  }
  file_ = {};
}

void ObjectWriter::expect(Bytes object) {
  for (std::size_t at = 0; at < std::min(object.size(), kKiB); at += kGranule) {
    __builtin_prefetch(&object[at]);
  }
}

std::uint64_t ObjectWriter::add(std::uint64_t offset, Bytes object) {
  const Layout layout(object.size());
  if (layout.is_small()) {
    const std::uint64_t checksum = checksum_of(object);
    write(offset, object);
    return checksum;
  }
  if (object.size() >= kLeastForThreads) {
    return add_in_parallel(offset, object.size(), std::span(&object, 1));
  }
  std::vector<std::uint64_t> sums(layout.data_blocks());
  for (std::uint32_t index = 0; index < sums.size(); ++index) {
    const Extent block = layout.extent(index);
    sums[index] = checksum_of(block.of(object));
    write(offset + block.offset, block.of(object));
  }
  return add_list(offset + layout.extent(layout.root()).offset, sums);
}

std::uint64_t ObjectWriter::add_joined(std::uint64_t offset, std::uint64_t size,
                                       std::span<const Bytes> parts) {
  if (size >= kLeastForThreads) return add_in_parallel(offset, size, parts);
  const Layout layout(size);
  Joined joined(parts);
  std::vector<std::uint64_t> sums(layout.data_blocks());
  for (std::uint32_t block = 0; block < sums.size(); ++block) {
    const Bytes bytes = joined.take(layout.extent(block).length);
    sums[block] = checksum_of(bytes);
    write(offset + layout.extent(block).offset, bytes);
    flush();
  }
  if (layout.is_small()) return sums.front();
  return add_list(offset + layout.extent(layout.root()).offset, sums);
}

// The kernel lets one thread at a time write to a file, so the threads copy through a mapping. That
// covers only the pages which this object has to itself. Its two ends are written as usual.
std::uint64_t ObjectWriter::add_in_parallel(std::uint64_t offset, std::uint64_t size,
                                            std::span<const Bytes> parts) {
  const std::uint64_t head = round_up(offset, os::page_size()) - offset;
  const std::uint64_t tail = (offset + size) % os::page_size();
  os::Mapping pages;
  if (result_) result_ = memory_.map_draft({offset + head, size - head - tail}, pages);
  if (!result_) return 0;

  const Layout layout(size);
  std::vector<std::uint64_t> sums(layout.data_blocks());
  const std::size_t blocks_in_slice = (kSliceBytes / layout.block_size()) + 1;
  const std::size_t slices = (sums.size() + blocks_in_slice - 1) / blocks_in_slice;
  const std::size_t helpers = std::min({slices / 2, os::usable_cores() - 1, kMostHelpers});
  os::for_each_in_parallel(slices, helpers, [&](std::size_t slice) {
    Joined source(parts);
    source.skip(slice * blocks_in_slice * layout.block_size());
    const std::size_t end = std::min((slice + 1) * blocks_in_slice, sums.size());
    for (std::size_t index = slice * blocks_in_slice; index < end; ++index) {
      const Extent block = layout.extent(static_cast<std::uint32_t>(index));
      const Bytes bytes = source.take(block.length);
      const std::uint64_t from = std::max(block.offset, head);
      const std::uint64_t to = std::min(block.end(), size - tail);
      if (from < to) pages.write(from - head, bytes.subspan(from - block.offset, to - from));
      sums[index] = checksum_of(bytes);  // The copy has brought them into the cache.
    }
  });
  // If the connection has ended meanwhile, the writes below fail.
  memory_.end_draft(pages, [] {});

  Joined ends(parts);
  write(offset, ends.take(head));
  flush();
  ends.skip(size - head - tail);
  write(offset + size - tail, ends.take(tail));
  return add_list(offset + layout.extent(layout.root()).offset, sums);
}

std::uint64_t ObjectWriter::add_list(std::uint64_t offset, std::span<const std::uint64_t> sums) {
  const Bytes list = std::as_bytes(sums);
  write(offset, list);
  flush();
  return checksum_of(list);
}

void ObjectWriter::write(std::uint64_t offset, Bytes bytes) {
  if (bytes.empty()) return;
  const std::uint64_t gap = offset - pending_.end();
  if (parts_.empty() || gap > kPadding.size()) {
    flush();
    pending_ = {offset, 0};
  } else if (gap > 0) {
    parts_.push_back({const_cast<std::byte*>(kPadding.data()), gap});
  }
  parts_.push_back({const_cast<std::byte*>(bytes.data()), bytes.size()});
  pending_.length = offset + bytes.size() - pending_.offset;
  if (pending_.length >= kMostPending || parts_.size() + 2 > IOV_MAX) flush();
}

void ObjectWriter::flush() {
  if (result_ && !parts_.empty()) result_ = memory_.write(pending_.offset, parts_);
  parts_.clear();
}

Result<> ObjectWriter::finish() {
  flush();
  return result_;
}

}  // namespace plasmid
