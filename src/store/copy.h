// What a node knows about its copy of one object, and the lists in which unpinned copies age. The
// Store owns every Copy.
#pragma once

#include <bit>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/containers.h"
#include "base/layout.h"
#include "base/time.h"
#include "plasmid/ref.h"
#include "wire/failure.h"

namespace plasmid {

// A count that goes up each time that a request begins to wait, or a line closes. It tells the
// memory that was taken before a request began to wait from the memory that was taken afterwards.
using Epoch = std::uint64_t;

class Copy;

// Where an object's bytes are. Several ids share one after an adoption.
struct Storage {
  Extent extent;  // Empty while they are only on disk.
  std::uint64_t spilled_at = kNotSpilled;
  union {
    Epoch held_since = 0;
    Copy* adopted_from;  // Instead, for a copy that has no bytes of its own.
  };

  static constexpr std::uint64_t kNotSpilled = ~std::uint64_t{0};

  bool has_room() const { return extent.length > 0; }
  bool is_spilled() const { return spilled_at != kNotSpilled; }
};

// This node's copy of an object. The hook is its place in an LruList.
//
// Only src/store writes the public fields, which say where the bytes are and what keeps them there.
// Transfers and leases record their progress through the methods.
class Copy : public ListHook<Copy> {
 public:
  static constexpr std::uint64_t kSizeMask = (std::uint64_t{1} << 44) - 1;  // More than any store.

  ObjectId id;
  std::uint64_t checksum = 0;
  Storage own;  // Empty if it was adopted.
  std::uint32_t pins = 0;
  std::uint32_t adopters : 30 = 0;
  bool sheltered : 1 = false;            // Cache that may be the last copy. See Store::note_loss().
  bool is_homed_with_owner : 1 = false;  // Its home is its worker's node. Leases sets this.
  std::uint64_t size : 44 = 0;
  bool primary : 1 = false;   // Never evicted.
  bool retained : 1 = false;  // No primary, but not evicted until that is known to be safe.
  bool staged : 1 = false;    // Only passing through, on its way to its home.
  bool unloaded : 1 = false;  // Its bytes are on disk, and not or not yet in the room that it has.
  ErrorCode dropped : 4 {};   // Why it is out of the table. Pins and adopters alone keep its bytes.

  // The copy whose bytes it has adopted, which lasts while it has adopters. Null if there is none.
  Copy* adopted_from() const { return is_adopted_ ? own.adopted_from : nullptr; }
  // REQUIRES: it is new.
  void adopt(Copy& host) {
    mark_whole();
    is_adopted_ = true;
    own.adopted_from = &host;
    ++host.adopters;
  }

  // A copy is first arriving, and is served to peers as far as its blocks have landed. It is then
  // whole: checked, but hidden from workers while it waits for its turn in a push or is staged.
  // Last it is visible. REQUIRES of these calls: the copy is pinned.
  void begin_arrival() {
    stage_ = Stage::kArriving;
    has_begun_ = true;
    if (!layout().is_small()) blocks_ = std::make_unique<Blocks>(layout().all_blocks());
  }
  // The block was hashed in its place, no earlier than `asked_at`.
  void mark_landed(std::uint32_t block, Time asked_at = Time::min()) {
    if (!blocks_) return;
    blocks_->landed.set(block);
    blocks_->hashed_at[block] = asked_at;
  }
  void mark_damaged(std::uint32_t block) { blocks_->landed.reset(block); }
  void abandon_arrival() { blocks_.reset(); }
  void mark_whole() { stage_ = Stage::kWhole; }
  void mark_visible() { stage_ = Stage::kVisible; }
  // The checked blocks of a large object that is arriving, and otherwise null.
  const Bitmap* landed() const { return blocks_ && !is_whole() ? &blocks_->landed : nullptr; }
  // None of its bytes has been asked for yet.
  bool is_blank() const { return !is_whole() && !has_begun_; }

  // For each block, a time since which it has been hashed in its place and found sound. The times
  // go with the last pin, since the bytes may then move. REQUIRES: it is pinned, and is not small.
  const std::vector<Time>& hashed_at() { return blocks().hashed_at; }
  void mark_hashed(std::uint32_t block, Time since) {
    blocks().hashed_at[block] = std::max(blocks().hashed_at[block], since);
  }
  void forget_hashes() {
    if (is_whole()) blocks_.reset();
  }

  // The latest time at which the object is known to have been live.
  Time live_at() const { return live_at_; }
  void mark_live_at(Time time) { live_at_ = std::max(live_at_, time); }
  // Whether the owner knows of this copy, and so will say when the object is freed.
  bool is_recorded() const { return recorded_; }
  void set_recorded(bool recorded) { recorded_ = recorded; }
  // How many views of it workers have been given, up to two.
  unsigned reads() const { return reads_; }
  void count_read() { reads_ = reads_ == 0 ? 1 : 2; }
  // It is the primary that its put saved. An heir learns of an object's home only from this.
  bool is_at_home() const { return is_at_home_; }
  void set_at_home(bool is) { is_at_home_ = is; }
  bool was_pushed() const { return was_pushed_; }
  void mark_pushed() { was_pushed_ = true; }
  // Whether any peer has been sent a block of it.
  bool was_sent() const { return was_sent_; }
  void mark_sent() { was_sent_ = true; }
  // Whether the disk has failed to give its bytes, and has not given them all since.
  bool is_unreadable() const { return host().unreadable_; }
  void set_unreadable(bool unreadable) { host().unreadable_ = unreadable; }
  // Whether its bytes are in a dataset's room, or were spilled from one. Only the dataset's Image
  // has them spilled or read back.
  bool is_in_dataset() const { return host().is_dataset_room_; }
  // REQUIRES: it has no adopters yet.
  void mark_dataset_room() { is_dataset_room_ = true; }

  // The copy whose storage this one uses.
  Copy& host() { return is_adopted_ ? *own.adopted_from : *this; }
  const Copy& host() const { return is_adopted_ ? *own.adopted_from : *this; }
  const Storage& storage() const { return host().own; }

  Layout layout() const { return Layout(size); }
  bool is_whole() const { return stage_ != Stage::kArriving; }
  bool is_visible() const { return stage_ == Stage::kVisible; }
  bool is_dropped() const { return dropped != ErrorCode{}; }
  bool is_in_memory() const { return !host().unloaded; }
  // A sheltered one is, since it may give up its room at any moment.
  bool is_cache() const { return (!(primary || retained) || is_dropped()) && adopters == 0; }
  bool must_be_kept() const { return !is_cache() || (sheltered && !is_dropped()); }
  // Once it is unpinned, its memory can be had only by spilling or moving it.
  bool is_idle() const { return must_be_kept() && !own.is_spilled(); }
  bool matches(const Ref& ref) const { return size == ref.size && checksum == ref.checksum; }

  bool has(std::uint64_t block) const {
    if (block >= layout().all_blocks()) return false;
    return is_whole() || (blocks_ && blocks_->landed.test(static_cast<std::uint32_t>(block)));
  }

  std::uint64_t arrived_bytes() const {
    if (landed() == nullptr) return is_whole() ? size : 0;
    std::uint64_t blocks = 0;
    for (const std::uint64_t word : landed()->words()) blocks += std::popcount(word);
    return std::min<std::uint64_t>(blocks * layout().block_size(), size);
  }

  // Where a block lies in the store.
  Extent extent_of(std::uint32_t block) const {
    const Extent within = layout().extent(block);
    return {storage().extent.offset + within.offset, within.length};
  }

 private:
  enum class Stage : std::uint8_t { kArriving, kWhole, kVisible };

  struct Blocks {
    explicit Blocks(std::uint32_t count) : landed(count), hashed_at(count, Time::min()) {}

    Bitmap landed;
    std::vector<Time> hashed_at;
  };

  Blocks& blocks() {
    if (!blocks_) blocks_ = std::make_unique<Blocks>(layout().all_blocks());
    return *blocks_;
  }

  Stage stage_ : 2 = Stage::kArriving;
  std::uint8_t reads_ : 2 = 0;
  bool recorded_ : 1 = false;
  bool is_at_home_ : 1 = false;
  bool was_pushed_ : 1 = false;
  bool was_sent_ : 1 = false;
  bool unreadable_ : 1 = false;
  bool is_adopted_ : 1 = false;
  bool is_dataset_room_ : 1 = false;
  bool has_begun_ : 1 = false;
  std::unique_ptr<Blocks> blocks_;
  Time live_at_ = Time::min();
};

// With its owner's Record, it must fit the size that docs/memory.md gives for an object.
static_assert(sizeof(Copy) <= 104);

// The failure to give a caller that was counting on a copy which the node `here` has dropped.
inline Failure why_dropped(const Copy& copy, const Ref& ref, const Address& here) {
  if (copy.dropped == ErrorCode::kOwnerDied) return {copy.dropped, Cause::kEnded, ref.owner_node};
  if (copy.dropped == ErrorCode::kObjectFreed) return {copy.dropped, Cause::kNone, ref.owner_node};
  return {copy.dropped, Cause::kNoCopy, here};
}

// A list of unpinned copies, least recently used first.
class LruList {
 public:
  LruList() = default;
  LruList(const LruList&) = delete;
  LruList& operator=(const LruList&) = delete;
  // A dropped copy that still has adopters belongs to its list.
  ~LruList();

  // A copy leaves by unlinking itself.
  void add(Copy& copy) { copies_.push_back(copy); }
  const List<Copy>& copies() const { return copies_; }
  Copy* oldest() { return copies_.empty() ? nullptr : &copies_.front(); }
  // The oldest whose footprint is at most `bytes`. Null if none of the first `most` is.
  Copy* oldest_within(std::uint64_t bytes, std::size_t most);

 private:
  List<Copy> copies_;
};

}  // namespace plasmid
