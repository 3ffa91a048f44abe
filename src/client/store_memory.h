// A worker's hold on the store's memory. It reads through a read-only mapping. It writes with
// system calls, or through a mapping of one draft's own pages, so no pointer that a caller is given
// can change a sealed object.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/containers.h"
#include "client/get/view_table.h"
#include "os/fd.h"
#include "os/mapping.h"
#include "os/store_file.h"
#include "plasmid/ref.h"

namespace plasmid {

// Safe across threads.
class StoreMemory {
 public:
  struct Mapped {
    os::Fd file;
    os::Mapping mapping;
  };

  // The store and the lock on its pages: see os/store_file.h. The lock's one mapped page keeps it
  // for a child that runs no fork handlers, even if that child closes its descriptors.
  StoreMemory(Mapped store, Mapped lock, std::uint64_t size)
      : file_(std::move(store.file)),
        mapping_(std::move(store.mapping)),
        lock_(std::move(lock)),
        size_(size) {}

  // As wire::Paged. Every offset below may be in an alias.
  void note_alias(Extent alias, std::span<const Extent> extents);
  Extent huge_pages_of(Extent room) const;

  Result<> write(std::uint64_t offset, Bytes bytes);
  // The same through a mapping. Unlike system calls, several threads can do this at once.
  Result<> write_mapped(std::uint64_t offset, Bytes bytes);
  // Fills them with zeros. New room has the bytes of whatever was there before.
  Result<> clear_pages(Extent pages);
  // For room that is being written.
  Result<> read(std::uint64_t offset, MutableBytes bytes);

  // A mapping for the library's own writes, each of which must be made inside while_writable().
  Result<os::Mapping> map_for_writing(Extent pages);
  // Runs `work`, unless writing has stopped. It cannot stop meanwhile.
  template <class Work>
  Result<> while_writable(Work work) {
    const std::shared_lock lock(writing_);
    if (!writable_) return not_writable();
    work();
    return {};
  }

  // Only `shared`, which may be empty, is mapped from the store. The rest is scratch memory.
  // The mapping stays the caller's, at the same address, until it has been given to end_draft().
  Result<> map_draft(Extent pages, Extent shared, os::Mapping& draft);
  // If the draft is still mapped to the store, detaches it and returns true.
  bool end_draft(os::Mapping& draft);
  // For a draft that has ended: adds the object's list of checksums, and returns the ref's.
  Result<std::uint64_t> hash_draft(std::uint64_t offset, std::uint64_t size);

  // When this returns nothing in this process can write to the store, so its drafts may be reused.
  void stop_writing();

  // These four are as in ViewTable. REQUIRES of the first: not after free_unpinned_pages().
  // It fails, and adds nothing, if a paged object cannot be mapped.
  Result<Bytes> add_view(Extent extent);
  void share_view(std::uint64_t offset);
  void expect_views(std::size_t count);
  void remove_view(std::uint64_t offset);

  // REQUIRES: `part` is of a view, which keeps the mapping.
  void drop_resident(Extent part);

  bool has_pins();
  bool awaits_children();
  void collect_returns();
  std::vector<std::uint64_t> take_released();

  // Maps a view's extent again, into `pages`, and returns its place there.
  Result<MutableBytes> map_copy_on_write(Extent extent, os::Mapping& pages);

  // For a connection that has ended. If its node has too, frees the pages that nobody reads: see
  // os/store_file.h. With no pins left, it lets go of the store for good and returns false.
  bool free_unpinned_pages(bool node_is_ending);

  // As os::ForkObserver. A child keeps no descriptor, and the mapping only while it has views.
  void before_fork(OwnerId worker);
  void after_fork_in_parent();
  void after_fork_in_child();

 private:
  struct Alias {
    std::uint64_t offset = 0;
    std::size_t uses = 0;
    os::Mapping mapping{};  // For reading, once that is needed.
  };

  static tl::unexpected<Error> not_writable();
  Extents in_file(Extent range) const;
  // REQUIRES of the first: `viewing_` is locked.
  Result<Bytes> find_bytes(Extent range);
  Result<Bytes> bytes_at(Extent range);
  os::KeptPages pinned_pages() const;
  void unmap_if_child_is_done();

  os::Fd file_;
  os::Mapping mapping_;
  Mapped lock_;
  const std::uint64_t size_;

  // Writers share this lock for as long as they copy or hash. Only stop_writing() takes it alone.
  std::shared_mutex writing_;
  std::atomic<bool> writable_ = true;
  std::mutex listing_drafts_;
  Set<os::Mapping*> drafts_;

  mutable std::mutex viewing_;
  ViewTable views_;
  AliasTable alias_table_;
  std::map<std::uint64_t, Alias> aliases_;  // By their ends.
  bool has_locked_loan_ = false;            // At the last fork. Otherwise the child keeps `lock_`.
};

}  // namespace plasmid
