// Copies objects into their drafts and works out their checksums.
//
// Another thread may be changing the caller's bytes, so they are read only once, and it is the copy
// that is hashed. Each block is hashed while it is in the cache. Neighbouring objects share a
// system call, or a mapping of their own pages if they have many.
#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "client/store_memory.h"

namespace plasmid {

class ObjectWriter {
 public:
  explicit ObjectWriter(StoreMemory& memory) : memory_(memory) {}

  // Prefetches an object that will be added soon, since small ones are scattered over the heap.
  static void expect(Bytes object);

  // A hint: the objects that are added next fill all of `room`.
  void expect_to_fill(Extent room);

  // Returns the checksum for its ref. REQUIRES: the parts come to the length of `place`.
  std::uint64_t add(Extent place, std::span<const Bytes> parts);
  // Whether all that was added since the last call is in the store.
  Result<> finish();

 private:
  void map(Extent room);
  // Returns the checksum of what it will write.
  std::uint64_t write(std::uint64_t offset, Bytes bytes);
  void flush();

  StoreMemory& memory_;
  std::uint64_t pending_at_ = 0;
  Buffer pending_;
  std::uint64_t mapped_at_ = 0;
  os::Mapping mapped_;  // The whole pages of the room that is being filled, if they are many.
  Result<> result_;
};

}  // namespace plasmid
