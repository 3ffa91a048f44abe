// The store's memory: one file in /dev/shm. It has no name, so nothing is left of it when its last
// user has gone, however that user ended.
//
// After a node has died, its workers' mappings would keep the whole file alive, and a new node
// might not fit. Locks on the file let the workers agree, without talking, on which pages are still
// being read. The node locks one byte past the end, and each worker locks all the rest. When the
// node's lock has gone, each worker narrows its own lock to its live views, and frees the pages
// that nobody has locked.
//
// A worker maps the store through a second descriptor, which locks only the views that its forked
// children have. So a child that outlives the worker keeps no more than those.
//
// Both of a worker's descriptors also lock a byte of its own beyond the node's. That lock lasts for
// as long as any process maps the store through either. The first locks one more such byte. Once
// that has gone, the only readers left are children whose views the second has locked. It locks
// their pages again far past the end, in a range of the worker's own, for the node to read.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "os/fd.h"
#include "os/mapping.h"
#include "os/owed_memory.h"

namespace plasmid::os {

// The parts of the node's mapping that are not the store's file at the same offset: aliases, and
// ranges that are *lent* to other files. It is safe on any thread.
class Remapped {
 public:
  void lend(Extent range);
  void take_back(Extent range);
  // Where a range that starts in one object's room is in the file, unless it is lent or in pieces.
  std::optional<std::uint64_t> offset_in_file(Extent range) const;

  // As in AliasTable.
  void add_alias(std::uint64_t alias, std::span<const Extent> extents);
  void remove_alias(Extent alias);
  Extents in_file(Extent range) const;
  Extent huge_pages_of(Extent room) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::uint64_t, std::uint64_t> lent_;  // The start of each range, by its end.
  AliasTable aliases_;
};

// The parts of a store that someone still reads. They are kept in whole huge pages, which also
// keeps the number of locks small.
class KeptPages {
 public:
  explicit KeptPages(std::uint64_t size)
      : size_(size), kept_(round_up(size, kHugePage) / kHugePage) {}

  std::uint64_t size() const { return size_; }
  void add(Extent extent);
  bool covers(Extent extent) const;
  std::vector<Extent> parts() const { return runs_of(true); }
  std::vector<Extent> gaps() const { return runs_of(false); }

 private:
  std::vector<Extent> runs_of(bool kept) const;

  std::uint64_t size_;
  std::vector<bool> kept_;
};

struct StoreFile {
  // Every page is committed here, so that no later write can meet a full /dev/shm. It fails as soon
  // as the rest would leave less than `margin` of the memory, which others may be taking meanwhile.
  static Result<StoreFile> create(std::uint64_t size, std::uint64_t margin = 0);
  // What /dev/shm has free. Nothing if it has no limit.
  static std::optional<std::uint64_t> room();

  // The same file again. Empty, with errno, if it cannot be opened.
  Fd open_without_locks() const;
  // The same with a worker's locks. No two workers have the same `number`.
  Fd open_for_worker(std::uint64_t number) const;
  // The same without the lock on the pages, for that worker to map.
  Fd open_for_mapping(std::uint64_t number) const;
  // Whether any process still has one of those descriptors, or a mapping that was made with it.
  bool is_open_for_worker(std::uint64_t number) const;
  // What that worker gave lock_loan(), once no process can be reading anything else through it.
  std::optional<KeptPages> last_loan_of(std::uint64_t number, std::uint64_t lender) const;

  bool map_alias(Extent alias, std::span<const Extent> extents) const;
  void unmap_alias(Extent alias) const;

  // Both are safe on any thread, and pay the debt as they go. False if there are no pages to be
  // had.
  bool commit(Extent part, Debt* debt = nullptr) const;
  // The same for whatever is mapped there, on kernels since 5.14.
  bool populate(Extent part, Debt& debt) const;
  // Takes the pages out of the store, and is false if some are left. Either way they must not be
  // used until they have been committed again.
  bool remove_pages(Extent pages) const;

  Fd file;
  std::uint64_t size = 0;
  Mapping mapping;
  std::unique_ptr<Remapped> remapped = std::make_unique<Remapped>();
  std::unique_ptr<OwedMemory> owed = std::make_unique<OwedMemory>();

  // The file, and from first_alias() on, the addresses for aliases.
  MutableBytes bytes() const { return mapping.bytes(); }
  // It never touches the file's end, so no run of neighbouring objects lies partly in each.
  std::uint64_t first_alias() const { return round_up(size + kPage, kHugePage); }
};

// Narrows a worker's lock to what it still reads.
void unlock_except(int file, const KeptPages& kept);

// Makes the lock cover `kept` and no more. If false, it may cover less. Workers whose `lender` is
// the same merely keep each other's pages too.
bool lock_loan(int file, std::uint64_t lender, const KeptPages& kept);

bool is_node_alive(int file, std::uint64_t size);

// Frees the pages that neither `kept` nor any other worker needs. False if some worker has yet to
// narrow its lock. REQUIRES: the node serves no more.
bool free_pages_except(int file, const KeptPages& kept);

}  // namespace plasmid::os
