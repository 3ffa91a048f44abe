// A worker's hold on the store's memory. It reads through a read-only mapping. It writes with
// system calls, or through a mapping of one draft's own pages, so no pointer that a caller is given
// can change a sealed object.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <mutex>
#include <shared_mutex>
#include <span>

#include "base/map.h"
#include "os/fd.h"
#include "os/mapping.h"

namespace plasmid {

// Safe across threads.
class StoreMemory {
 public:
  StoreMemory(os::Fd file, os::Mapping mapping, std::uint64_t size)
      : file_(std::move(file)), mapping_(std::move(mapping)), size_(size) {}

  // Consumes `parts`.
  Result<> write(std::uint64_t offset, std::span<iovec> parts);

  // The mapping stays the caller's, at the same address, until it has been given to end_draft().
  Result<> map_draft(Extent extent, os::Mapping& draft);
  // Runs `last_look` if the draft still reaches the store, and then detaches it. Says if it did.
  template <class LastLook>
  bool end_draft(const os::Mapping& draft, LastLook last_look) {
    const std::shared_lock lock(writing_);
    if (!forget_draft(draft)) return false;
    last_look();
    draft.detach();
    return true;
  }

  // When this returns nothing in this process can write to the store, so its drafts may be reused.
  void stop_writing();

  // Each view must be removed again. REQUIRES: not after let_go().
  Bytes add_view(Extent extent);
  void expect_views(std::size_t count);
  void remove_view(std::uint64_t offset);
  bool has_views();
  // Maps a view's extent again, into `pages`, and returns its place there.
  Result<MutableBytes> map_copy_on_write(Extent extent, os::Mapping& pages);

  // Gives up all but the live views, for good. See os/store_file.h.
  void let_go(bool node_is_ending);

 private:
  struct Viewed {
    std::uint64_t length = 0;
    std::uint64_t views = 0;
  };

  bool forget_draft(const os::Mapping& draft);

  os::Fd file_;
  os::Mapping mapping_;
  const std::uint64_t size_;

  // Writers share this lock for as long as they copy or hash. Only stop_writing() takes it alone.
  std::shared_mutex writing_;
  bool writable_ = true;
  std::mutex listing_drafts_;
  Set<const os::Mapping*> drafts_;

  std::mutex viewing_;
  bool viewable_ = true;
  Map<std::uint64_t, Viewed> views_;
};

}  // namespace plasmid
