// The store's memory: one file in /dev/shm. It has no name, so nothing is left of it when its last
// user has gone, however that user ended.
//
// After a node has died, its workers' mappings would keep the whole file alive, and a new node
// might not fit. Locks on the file let the workers agree, without talking, on which pages are still
// being read. The node locks one byte past the end, and each worker locks all the rest. When the
// node's lock has gone, each worker narrows its own lock to its live views, and frees the pages
// that nobody has locked.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "os/fd.h"
#include "os/mapping.h"

namespace plasmid::os {

// The ranges of the store that are mapped to other files. It is safe on any thread.
class LentRanges {
 public:
  void add(Extent range);
  void remove(Extent range);
  bool contains(std::uint64_t offset) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::uint64_t, std::uint64_t> starts_by_end_;
};

struct StoreFile {
  // Every page is committed here, so that no later write can meet a full /dev/shm.
  static Result<StoreFile> create(std::uint64_t size);

  // The same file with locks of its own, for a worker. Empty, with errno, if it cannot be opened.
  Fd open_for_worker() const;

  // Both are safe on any thread. False if there are no pages to be had.
  bool commit(Extent part) const;
  // The same for whatever is mapped there, on kernels since 5.14.
  bool populate(Extent part) const;

  Fd file;
  std::uint64_t size = 0;
  Mapping mapping;
  std::unique_ptr<LentRanges> lent = std::make_unique<LentRanges>();

  MutableBytes bytes() const { return mapping.bytes().first(size); }
};

// For a worker that has gone. Children that it forked would otherwise keep its lock for it.
void unlock_all(int file, std::uint64_t size);

bool is_node_alive(int file, std::uint64_t size);

// Frees the pages that neither `kept` nor any other worker needs. REQUIRES: `kept` is sorted, and
// the node is not alive.
void free_pages_except(int file, std::uint64_t size, std::span<const Extent> kept);

}  // namespace plasmid::os
