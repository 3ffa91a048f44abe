// The memory files that stand in for parts of the store's file: see store/files.h.
//
// They are sealed memfds. No holder of one can change its size, so none can give the node a SIGBUS,
// and once it has been given to a reader not even root can write to it.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "os/fd.h"

namespace plasmid::os {

// locate() is safe on any thread, beside one that calls the rest.
class OwnFiles {
 public:
  // The file that has a byte of the store, and the offset of that byte in it.
  struct Place {
    int file;
    std::uint64_t offset;
  };

  OwnFiles(int store_file, MutableBytes memory) : store_file_(store_file), memory_(memory) {}

  Place locate(std::uint64_t offset) const;

  // These are false, with errno, if nothing was done.
  bool make(std::uint64_t offset, std::uint64_t size);
  bool move(std::uint64_t from, std::uint64_t to);

  // Forgets the file at `offset`, if any. It stays mapped until map_store() is called for its room.
  Fd take(std::uint64_t offset);
  // Safe on any thread. The pages are not committed.
  void map_store(Extent room) const;

  // REQUIRES of both: there is a file at `offset`.
  int for_writer(std::uint64_t offset) const { return files_.at(offset).fd.get(); }
  int for_reader(std::uint64_t offset) const;

 private:
  struct File {
    Fd fd;
    std::uint64_t size;
  };

  void map(int file, std::uint64_t in_file, Extent at) const;
  void place(File file, std::uint64_t offset);

  int store_file_;
  MutableBytes memory_;
  mutable std::mutex changing_;
  std::map<std::uint64_t, File> files_;
};

}  // namespace plasmid::os
