#include "client/store_memory.h"

#include <algorithm>
#include <thread>
#include <vector>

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

// It needs the file, which is open only for as long as the store can be written.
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

void StoreMemory::let_go(bool node_is_ending) {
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

}  // namespace plasmid
