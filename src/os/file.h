// Writing a file, and taking and giving back the space under a range of one.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include "base/bytes.h"

namespace plasmid::os {

// Gives the range its blocks or pages, so that no write to it can fail for want of them. On failure
// it is false, and errno says why.
inline bool allocate_range(int file, Extent range) {
  return fallocate(file, 0, static_cast<off_t>(range.offset), static_cast<off_t>(range.length)) ==
         0;
}

// Gives back the range's blocks or pages, if the file system can. The file keeps its size.
inline void punch_hole(int file, Extent range) {
  fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(range.offset),
            static_cast<off_t>(range.length));
}

// Writes at the file's position. On failure it is false, and errno says why.
inline bool write_all(int file, Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t count = write(file, bytes.data(), bytes.size());
    if (count < 0 && errno != EINTR) return false;
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
  return true;
}

}  // namespace plasmid::os
