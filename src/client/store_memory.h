// A worker's hold on the store's memory. It reads through a read-only mapping. It writes with
// system calls, or through a mapping of one draft's own pages, so no pointer that a caller is given
// can change a sealed object.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <vector>

#include "base/containers.h"
#include "os/fd.h"
#include "os/mapping.h"

namespace plasmid {

// Safe across threads.
class StoreMemory {
 public:
  StoreMemory(os::Fd file, os::Mapping mapping, std::uint64_t size)
      : file_(std::move(file)), mapping_(std::move(mapping)), size_(size) {}

  // Writes with pwritev(). `parts` is overwritten.
  Result<> write(std::uint64_t offset, std::span<iovec> parts);

  // The mapping stays the caller's, at the same address, until it has been given to end_draft().
  Result<> map_draft(Extent extent, os::Mapping& draft);
  // If the draft is still mapped to the store, runs `before_detaching`, detaches the draft and
  // returns true.
  template <class LastLook>
  bool end_draft(const os::Mapping& draft, LastLook before_detaching) {
    const std::shared_lock lock(writing_);
    if (!forget_draft(draft)) return false;
    before_detaching();
    draft.detach();
    return true;
  }

  // When this returns nothing in this process can write to the store, so its drafts may be reused.
  void stop_writing();

  // Each view must be removed again. REQUIRES: not after unmap_store().
  Bytes add_view(Extent extent);
  void expect_views(std::size_t count);
  void remove_view(std::uint64_t offset);
  bool has_views();
  // Maps a view's extent again, into `pages`, and returns its place there.
  Result<MutableBytes> map_copy_on_write(Extent extent, os::Mapping& pages);

  // Unmaps the store for good, except for the pages of live views. See os/store_file.h.
  void unmap_store(bool node_is_ending);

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

// Copies objects into their drafts and works out their checksums. Neighbouring objects share a
// system call, and each block is hashed just before it is copied, so it is read from memory once.
class ObjectWriter {
 public:
  explicit ObjectWriter(StoreMemory& memory) : memory_(memory) {}

  // Prefetches an object that will be added soon, since small ones are scattered over the heap.
  static void expect(Bytes object);

  // Returns the checksum for its ref. `object` must stay as it is until finish().
  std::uint64_t add(std::uint64_t offset, Bytes object);
  // The same for an object in parts, which come to `size`.
  std::uint64_t add_joined(std::uint64_t offset, std::uint64_t size, std::span<const Bytes> parts);
  Result<> finish();

 private:
  std::uint64_t add_list(std::uint64_t offset, std::span<const std::uint64_t> sums);
  std::uint64_t add_in_parallel(std::uint64_t offset, std::uint64_t size,
                                std::span<const Bytes> parts);
  void write(std::uint64_t offset, Bytes bytes);
  void flush();

  StoreMemory& memory_;
  Extent pending_;
  std::vector<iovec> parts_;
  Result<> result_;
};

}  // namespace plasmid
