// The blocks of an object that cover some of its bytes, and where they lie in the room that a node
// gives them: side by side, and then the object's list of checksums, if that must be fetched too.
#pragma once

#include "base/layout.h"

namespace plasmid {

struct BlockRange {
  std::uint32_t first = 0;
  std::uint32_t end = 0;

  // An empty range gets a block too, so that reading it fails as any read of that object would.
  // REQUIRES: `bytes` lie within the object.
  static BlockRange covering(const Layout& layout, Extent bytes) {
    if (layout.is_small()) return {0, 1};
    const auto block_at = [&](std::uint64_t offset) {
      return static_cast<std::uint32_t>(
          std::min<std::uint64_t>(offset / layout.block_size(), layout.data_blocks() - 1));
    };
    return {block_at(bytes.offset), block_at(bytes.end() - (bytes.length > 0 ? 1 : 0)) + 1};
  }

  std::uint32_t count() const { return end - first; }
  bool is_within(const Layout& layout) const { return first < end && end <= layout.data_blocks(); }
  bool is_all_of(const Layout& layout) const { return first == 0 && end >= layout.data_blocks(); }

  // These three REQUIRE is_within(). The first is relative to the start of the object.
  Extent bytes(const Layout& layout) const {
    const std::uint64_t offset = layout.extent(first).offset;
    return {offset, layout.extent(end - 1).end() - offset};
  }
  Extent place_of(const Layout& layout, std::uint32_t block) const {
    const Extent all = bytes(layout);
    const Extent one = layout.extent(block);
    return {block == layout.root() ? all.length : one.offset - all.offset, one.length};
  }
  std::uint64_t room(const Layout& layout, bool with_list) const {
    return place_of(layout, with_list ? layout.root() : end - 1).end();
  }
};

}  // namespace plasmid
