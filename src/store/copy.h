// What a node knows about its copy of one object. The Store owns every Copy.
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

// A count that goes up each time that a line of claims closes. It tells the memory that was taken
// before a claim began to wait from the memory that was taken afterwards.
using Era = std::uint64_t;

// Where an object's bytes are. Several ids share one after an adoption.
struct Storage {
  Extent extent;  // Empty while they are only on disk.
  std::uint64_t spilled_at = kNotSpilled;
  Era held_since = 0;

  static constexpr std::uint64_t kNotSpilled = ~std::uint64_t{0};

  bool has_room() const { return extent.length > 0; }
  bool is_spilled() const { return spilled_at != kNotSpilled; }
};

// This node's copy of an object. The hook is its place in an LruList.
struct Copy : ListHook<Copy> {
  enum class Stage : std::uint8_t {
    kArriving,  // Served to peers as far as `landed` goes.
    kWhole,     // Checked, but not for workers: it waits for its turn in a push, or is staged.
    kVisible,
  };

  ObjectId id;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  Storage own;                     // Unused if it was adopted.
  Copy* adopted_from = nullptr;    // That one lasts while it has adopters.
  std::unique_ptr<Bitmap> landed;  // The checked blocks of a large object that is arriving.
  Time vouched = Time::min();      // When the object was last known to be live.
  std::uint32_t pins = 0;
  std::uint32_t adopters = 0;
  Stage stage = Stage::kArriving;
  bool primary = false;       // Never evicted.
  bool recorded : 1 = false;  // The owner knows of it, and will say when it is freed.
  bool was_sent : 1 = false;  // To any peer.
  bool staged = false;        // Only passing through, on its way to its home.
  bool unloaded = false;      // Its bytes are on disk, and not or not yet in the room that it has.
  bool unreadable = false;    // The disk has failed to give them, and not given them all since.
  bool is_file = false;       // See store/files.h.
  ErrorCode dropped{};        // Why it is out of the table. Pins and adopters alone keep its bytes.

  // The copy whose storage this one uses.
  Copy& host() { return adopted_from != nullptr ? *adopted_from : *this; }
  const Copy& host() const { return adopted_from != nullptr ? *adopted_from : *this; }
  const Storage& storage() const { return host().own; }

  Layout layout() const { return Layout(size); }
  bool is_whole() const { return stage != Stage::kArriving; }
  bool is_visible() const { return stage == Stage::kVisible; }
  bool is_dropped() const { return dropped != ErrorCode{}; }
  bool is_in_memory() const { return !host().unloaded; }
  bool is_unreadable() const { return host().unreadable; }
  bool must_be_kept() const { return (primary && !is_dropped()) || adopters > 0; }
  // Once it is unpinned, its memory can be had only by spilling or moving it.
  bool is_idle() const { return must_be_kept() && !own.is_spilled(); }
  bool matches(const Ref& ref) const {
    return size == ref.size && checksum == ref.checksum && is_file == ref.is_file();
  }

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
    return {storage().extent.offset + within.offset, within.length};
  }
};

// The failure to give a caller that was counting on a copy which the node `here` has dropped.
inline Failure why_dropped(const Copy& copy, const Ref& ref, const Address& here) {
  if (copy.dropped == ErrorCode::kOwnerDied) return {copy.dropped, Cause::kEnded, ref.owner_node};
  if (copy.dropped == ErrorCode::kObjectFreed) return {copy.dropped, Cause::kNone, ref.owner_node};
  return {copy.dropped, Cause::kNoCopy, here};
}

}  // namespace plasmid
