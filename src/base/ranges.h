// What the worker, its node and a holder must agree on when ranges of an object are read. See
// journal/ranges.md.
#pragma once

#include <array>

#include "base/layout.h"

namespace plasmid {

// Lays ranges side by side in a room. Each keeps the alignment that it has in its object.
class RangePacker {
 public:
  std::uint64_t place(Extent range) {
    const std::uint64_t offset = size_ + ((range.offset - size_) % kGranule);
    size_ = offset + range.length;
    return offset;
  }
  std::uint64_t size() const { return size_; }

 private:
  std::uint64_t size_ = 0;
};

// Mixed into the checksum of a slice, so that it matches only if the holder has the reader's
// object.
inline std::uint64_t slice_salt(std::uint64_t size, std::uint64_t checksum) {
  return checksum_of(bytes_of(std::array{size, checksum}));
}

}  // namespace plasmid
