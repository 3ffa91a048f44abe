#pragma once

#include <bit>
#include <cstdint>
#include <memory>

#include "base/bitmap.h"
#include "base/bytes.h"
#include "base/layout.h"
#include "base/list.h"
#include "base/time.h"
#include "plasmid/ref.h"
#include "wire/failure.h"

namespace plasmid {

// This node's copy of an object. The hook is its place in the order of eviction.
struct Copy : ListHook<Copy> {
  enum class Stage : std::uint8_t {
    kArriving,  // Served to peers as far as `landed` goes.
    kWhole,     // Checked, but not for workers: it waits for its turn in a push, or is staged.
    kVisible,
  };

  ObjectId id;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  Extent extent;
  std::unique_ptr<Bitmap> landed;  // The checked blocks of a large object that is arriving.
  Time vouched = Time::min();      // When the object was last known to be live.
  std::uint32_t pins = 0;
  Stage stage = Stage::kArriving;
  bool primary = false;   // Never evicted.
  bool recorded = false;  // The owner knows of it, and will say when it is freed.
  ErrorCode dropped{};    // Why it is out of the table. Pins alone keep its bytes.

  Layout layout() const { return Layout(size); }
  bool is_whole() const { return stage != Stage::kArriving; }
  bool is_visible() const { return stage == Stage::kVisible; }
  bool is_dropped() const { return dropped != ErrorCode{}; }
  bool matches(const Ref& ref) const { return size == ref.size && checksum == ref.checksum; }

  bool has(std::uint64_t block) const {
    if (block >= layout().all_blocks()) return false;
    return is_whole() || (landed && landed->test(static_cast<std::uint32_t>(block)));
  }

  std::uint64_t arrived_bytes() const {
    if (!landed) return is_whole() ? size : 0;
    std::uint64_t blocks = 0;
    for (const std::uint64_t word : landed->words()) blocks += std::popcount(word);
    return std::min(blocks * layout().block_size(), size);
  }

  // Where a block lies in the store.
  Extent extent_of(std::uint32_t block) const {
    const Extent within = layout().extent(block);
    return {extent.offset + within.offset, within.length};
  }
};

// For whoever was counting on a copy that has been dropped from the node `here`.
inline Failure why_dropped(const Copy& copy, const Ref& ref, const Address& here) {
  if (copy.dropped == ErrorCode::kOwnerDied) return {copy.dropped, Cause::kEnded, ref.owner_node};
  if (copy.dropped == ErrorCode::kObjectFreed) return {copy.dropped, Cause::kNone, ref.owner_node};
  return {copy.dropped, Cause::kNoCopy, here};
}

}  // namespace plasmid
