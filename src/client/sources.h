// The bytes of one call's objects: a buffer for each, or the parts of a single one.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/layout.h"
#include "client/object_writer.h"

namespace plasmid {

class Sources {
 public:
  static Sources each_of(std::span<const Bytes> buffers) { return {buffers, std::nullopt}; }
  static Sources joined(std::span<const Bytes> parts) {
    std::uint64_t size = 0;
    for (const Bytes part : parts) size += part.size();
    return {parts, size};
  }

  std::uint64_t size(std::size_t index) const {
    return joined_size_ ? *joined_size_ : buffers_[index].size();
  }
  std::uint64_t footprint(std::size_t index) const { return Layout(size(index)).footprint(); }
  void expect(std::size_t index) const { ObjectWriter::expect(buffers_[index]); }
  // Returns the checksum.
  std::uint64_t write(std::size_t index, ObjectWriter& writer, std::uint64_t offset) const {
    return joined_size_ ? writer.add_joined(offset, *joined_size_, buffers_)
                        : writer.add(offset, buffers_[index]);
  }

 private:
  Sources(std::span<const Bytes> buffers, std::optional<std::uint64_t> joined_size)
      : buffers_(buffers), joined_size_(joined_size) {}

  std::span<const Bytes> buffers_;
  std::optional<std::uint64_t> joined_size_;
};

}  // namespace plasmid
