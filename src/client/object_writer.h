#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <vector>

#include "client/store_memory.h"

namespace plasmid {

// Copies objects into their drafts and works out their checksums. Neighbouring objects share a
// system call, and each block is hashed just before it is copied, so it is read from memory once.
class ObjectWriter {
 public:
  explicit ObjectWriter(StoreMemory& memory) : memory_(memory) {}

  // Starts to load an object that will be added soon. Small ones lie all over the heap.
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
