// Views of bytes, ranges of memory, and small helpers for both.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

namespace plasmid {

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;
using Buffer = std::vector<std::byte>;

// A range of the store's memory, or of one object.
struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;

  std::uint64_t end() const { return offset + length; }

  template <class Byte>
  std::span<Byte> of(std::span<Byte> memory) const {
    return memory.subspan(offset, length);
  }
};

// Bytes of the store, and where they belong in the spill file.
struct FileSpan {
  std::uint64_t in_file;
  Extent in_memory;
};

constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t unit) {
  return (value + unit - 1) / unit * unit;
}

// Calls `visit` with each run of up to `most` items, in order.
template <class Items, class Visit>
void for_each_part(Items& items, std::size_t most, Visit visit) {
  for (std::span rest(items); !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), most));
    rest = rest.subspan(part.size());
    visit(part);
  }
}

// A type whose bytes are all it is: no padding, so nothing unset can leak or spoil a checksum.
template <class T>
concept Plain = std::has_unique_object_representations_v<T>;

template <Plain T>
Bytes bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

// REQUIRES: `bytes` holds at least a T.
template <Plain T>
T load(Bytes bytes) {
  T value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
  return value;
}

// With GCC 12, std::ranges::copy from one span to another moves a single byte at a time.
// REQUIRES: `to` is at least as long as `from`.
inline void copy_bytes(Bytes from, MutableBytes to) {
  if (!from.empty()) std::memmove(to.data(), from.data(), from.size());
}

inline void extend(Buffer& buffer, Bytes bytes) {
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
}

// Empties a buffer, and gives back its memory if one burst has made it large.
inline void recycle(Buffer& buffer, std::size_t keep) {
  if (buffer.capacity() > keep) buffer = Buffer();
  buffer.clear();
}

// XXH3, 64 bits. It catches accidents; it is no defence against a forger.
std::uint64_t checksum_of(Bytes bytes);

}  // namespace plasmid
