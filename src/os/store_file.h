// The store's memory: one file in /dev/shm that has no name, so that nothing is left when its last
// user has gone, however that went.
//
// After a node has died, its workers would keep the whole file alive through their mappings, and a
// new node might not fit. Locks on the file let them agree on what is still read, without talking:
// the node locks a byte past the end, each worker locks the rest, and when the node's lock has gone
// each narrows its own to its live views and frees what nobody has locked.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "os/fd.h"
#include "os/mapping.h"
#include "os/own_files.h"

namespace plasmid::os {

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
  std::unique_ptr<OwnFiles> files{};

  MutableBytes bytes() const { return mapping.bytes().first(size); }
};

// For a worker that has gone. Children that it forked would otherwise keep its lock for it.
void unlock_all(int file, std::uint64_t size);

bool is_node_alive(int file, std::uint64_t size);

// Frees the pages that neither `kept` nor any other worker needs. REQUIRES: `kept` is sorted, and
// the node is not alive.
void free_pages_except(int file, std::uint64_t size, std::span<const Extent> kept);

}  // namespace plasmid::os
