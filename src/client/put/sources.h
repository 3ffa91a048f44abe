// The bytes of one call's objects: a buffer for each, or the parts of each.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/layout.h"
#include "client/put/object_writer.h"
#include "wire/worker_messages.h"

namespace plasmid {

inline Result<> check_one_node_each(std::size_t buffers, std::size_t nodes) {
  if (buffers == nodes) return {};
  return fail(
      ErrorCode::kInvalidArgument,
      fmt::format("scatter takes a node for each buffer, and got {} for {}", nodes, buffers));
}

class Sources {
 public:
  using Parts = std::span<const Bytes>;

  static Sources each_of(std::span<const Bytes> buffers) { return {buffers, {}, {}}; }
  static Sources joined(Parts parts) { return {{}, parts, {}}; }
  static Sources each_joined(std::span<const Parts> objects) { return {{}, {}, objects}; }

  Parts parts_of(std::size_t index) const {
    if (!buffers_.empty()) return buffers_.subspan(index, 1);
    return objects_.empty() ? only_ : objects_[index];
  }
  std::uint64_t size(std::size_t index) const {
    std::uint64_t sum = 0;
    for (const Bytes part : parts_of(index)) sum += part.size();
    return sum;
  }
  std::uint64_t footprint(std::size_t index) const { return Layout(size(index)).footprint(); }
  // Copies each of these objects to its offset, and gives its ref the checksum.
  Result<> write(std::span<const std::size_t> indexes, std::span<const wire::Outcome> offsets,
                 std::span<Ref> refs, ObjectWriter& writer) const {
    for (std::size_t next = 0, end = 0; next < indexes.size();) {
      Extent room{offsets[next].value, 0};
      for (; end < indexes.size() && offsets[end].value == room.end(); ++end) {
        room.length += Layout(refs[end].size).footprint();
      }
      for (writer.expect_to_fill(room); next < end; ++next) {
        if (!buffers_.empty() && next + 2 < indexes.size())
          ObjectWriter::expect(buffers_[indexes[next + 2]]);
        refs[next].checksum =
            writer.add({offsets[next].value, refs[next].size}, parts_of(indexes[next]));
      }
    }
    return writer.finish();
  }

 private:
  Sources(std::span<const Bytes> buffers, Parts only, std::span<const Parts> objects)
      : buffers_(buffers), only_(only), objects_(objects) {}

  // At most one of these is not empty.
  std::span<const Bytes> buffers_;
  Parts only_;
  std::span<const Parts> objects_;
};

}  // namespace plasmid
