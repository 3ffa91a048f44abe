// The table of this node's copies, and the memory under them.
//
// A Pin keeps a copy's bytes where they are: memory is reused or moved only when nothing pins it. A
// copy's state changes only while it is pinned. When its last pin goes, the store files it
// according to what it has become:
//
//                                 in memory    in memory and on disk    only on disk
//     a primary, or adopted from  idle         cache                    on disk
//     staged                      idle         cache                    on disk
//     any other that is visible   cache        cache                    gone
//     the rest                    gone
//
// A cache copy's memory can be taken at once. That of an idle copy can be had only by spilling it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/containers.h"
#include "base/number_map.h"
#include "base/number_set.h"
#include "base/prefetch.h"
#include "plasmid/job.h"
#include "store/allocator.h"
#include "store/copy.h"
#include "store/eviction_order.h"
#include "store/handles.h"
#include "store/heap_budget.h"
#include "store/pager.h"
#include "store/proof.h"
#include "store/tombstones.h"

namespace plasmid {

class Store {
 public:
  // Tells Admission whether a wait is getting anywhere. Each field is the oldest epoch in which
  // some memory was taken: memory that has since been released, a primary's that has since lost its
  // last pin, and memory whose transfer has since moved a block.
  struct News {
    static constexpr Epoch kNone = std::numeric_limits<Epoch>::max();
    Epoch released = kNone;
    Epoch unpinned = kNone;
    Epoch progressed = kNone;
  };

  // The memory that was taken in the epoch `since` or later.
  struct Tally : ListHook<Tally> {
    Epoch since = 0;
    std::uint64_t bytes = 0;       // That are pinned now, or staged.
    std::uint64_t idle_bytes = 0;  // Of primaries that are not.
  };

  // The heap that a copy takes: the Copy itself, then its place in the table and a hole beside it.
  static constexpr std::uint64_t kCopyBytes = sizeof(Copy);
  static constexpr std::uint64_t kIndexBytes = 48;

  // A larger copy never moves, since that would pause the node.
  static constexpr std::uint64_t kLargestMovable = 8 * kMiB;

  // A `quota` of zero is none.
  explicit Store(MutableBytes memory, std::uint64_t quota = 0, HeapBudget* heap = nullptr)
      : memory_(memory), quota_(quota), heap_(heap), allocator_(memory.size()) {}
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;

  void allow_paging(const Pager::Space& space) {
    pager_.open(space);
    memory_ = space.memory;
  }

  Copy* find(const ObjectId& id) const;
  Pin pin(const ObjectId& id);  // Empty if there is no copy.
  void note_freed(const ObjectId& id) { tombstones_.add(id); }
  bool was_lately_freed(const ObjectId& id) const { return tombstones_.contains(id); }
  bool holds_any_of(OwnerId owner) const { return owners_.contains(owner); }

  // Reserves an extent for an object of `size`, evicting cache if it must. It may be an alias.
  std::optional<Reservation> reserve(std::uint64_t size, std::uint64_t alignment = kGranule);
  // Only a hole will do. It is for several objects: see Reservation::take_front().
  std::optional<Reservation> reserve_hole(std::uint64_t bytes);
  // Whether there is heap for `count` more copies, and `beside` bytes for what fills them. Evicts
  // cache for its entries if it must.
  bool make_entries(std::uint64_t count, HeapBudget::Use use, std::uint64_t beside = 0);
  // Whether a few more copies are sure to get their entries without evicting.
  bool has_ample_heap() const { return heap_ == nullptr || heap_->is_ample(); }
  // Whether a copy for that use could get its entry, if need be by evicting.
  bool may_have_heap_for(HeapBudget::Use use) const {
    return heap_ == nullptr || can_evict() || pool_.growth_for(1) == 0 || heap_->has_room_for(use);
  }
  // Takes heap to watch an object for its loss, on a node that has so many `fetches`. It evicts
  // nothing. The first few are in the part of --heap that is for what cannot be refused.
  bool take_heap_to_monitor(std::size_t fetches) {
    const std::uint64_t bytes = HeapBudget::kFetchBytes + HeapBudget::kSearchBytes;
    return heap_ == nullptr || fetches < std::max(256 * kKiB, heap_->limit() / 64) / bytes ||
           heap_->take(bytes, HeapBudget::Use::kSaving);
  }
  // Whether the last reserve() or make_entries() stopped only to keep the node's pause short, or
  // because it had sheltered copies.
  bool has_more_to_evict() const { return has_more_to_evict_; }
  // Counts the reservation in staged_bytes() until it is released, or until the copy that is made
  // of it has neither a pin nor a Staging.
  void mark_staged(Reservation& reservation);

  // Adds an object's footprint to `bytes`. The sum stops far beyond any capacity, and never
  // overflows.
  static std::uint64_t add_footprint(std::uint64_t bytes, std::uint64_t size,
                                     std::uint64_t alignment = kGranule) {
    return std::min(bytes + Layout(size).footprint(alignment), kFarBeyondCapacity);
  }

  // These two make a new copy. An added one is arriving. An adopted one is whole, since it shares
  // the bytes of `source`.
  // REQUIRES: the store has no copy of this object.
  Pin add(const Ref& ref, Reservation reservation);
  Pin adopt(const Ref& ref, const Pin& source);
  // A new copy of a small object, made from `bytes`. Empty if there is no room.
  Pin add_whole(const Ref& ref, Bytes bytes);
  // The copy that is here, or else a new one. Empty if there is no room.
  Pin pin_or_add(const Ref& ref);
  void make_primary(const Pin& copy);
  // Does nothing unless the store has a primary of this object.
  void make_cache(const ObjectId& id);
  // The same in two steps, between which the copy is retained. The first is false if there is no
  // primary, and the second does nothing unless the copy is retained.
  bool demote(const ObjectId& id);
  void let_go(const ObjectId& id);
  // Keeps a cached copy from eviction, until let_go().
  void retain(const ObjectId& id);

  // From a sign of a loss, each cached copy is *in doubt*: it may be its object's last. An eviction
  // that comes to one *shelters* it instead. It is then kept as a primary is, and may be spilled,
  // until its doubt ends. That ends for all of an owner's copies, all but some, or some.
  void note_loss() { ++losses_; }
  std::uint32_t losses() const { return losses_; }
  bool is_in_doubt(const Copy& copy) const;
  // REQUIRES: it is cache.
  bool shelter_if_in_doubt(const Pin& copy);
  void end_doubt(OwnerId owner);
  void end_doubt_but_for(OwnerId owner, std::span<const NumberSet::Run> runs);
  void end_doubt(OwnerId owner, std::span<const std::uint64_t> numbers);
  // After the first two, sheltered copies become cache again in so many of these steps.
  void review_shelters(std::size_t& steps);
  // The next owner that has come to have a sheltered copy.
  std::optional<OwnerId> take_newly_sheltered();
  bool has_newly_sheltered() const { return !newly_sheltered_.empty(); }
  bool has_shelter_work() const { return has_newly_sheltered() || !in_review_.empty(); }
  bool shelters_any_of(OwnerId owner) const;
  std::uint64_t sheltered_bytes() const { return sheltered_bytes_; }
  // Whether any cache was to be evicted since the last call.
  bool take_has_wanted_room() { return std::exchange(has_wanted_room_, false); }
  // Another node may have let go of that owner's cache for this one's.
  void note_relied_on_for(OwnerId owner) { owners_.at(owner).is_relied_on = true; }
  bool is_relied_on_for(OwnerId owner) const {
    return holds_any_of(owner) && owners_.at(owner).is_relied_on;
  }

  // For tests, since it walks them all.
  template <class Visit>
  void for_each_copy(Visit visit) const {
    for (const auto& [owner, holdings] : owners_)
      holdings.copies.for_each([&](std::uint64_t /*number*/, const Copy& copy) { visit(copy); });
  }

  // A step of a pass over an owner's copies, as NumberMap::for_some().
  template <class Visit>
  std::optional<std::uint64_t> for_some_copies_of(OwnerId owner, std::uint64_t from,
                                                  std::size_t count, Visit visit) {
    Holdings* holdings = find_in(owners_, owner);
    if (holdings == nullptr) return std::nullopt;
    return holdings->copies.for_some(from, count,
                                     [&](std::uint64_t /*number*/, Copy& copy) { visit(copy); });
  }

  // Takes a copy out of the table at once, and out of memory when its last pin has gone.
  // REQUIRES: a proof, if it is a primary.
  void drop(Copy& copy, ErrorCode why, Proof proof = Proof::kNone);
  // Drops an owner's oldest copies first, which keeps the holes few. True if any are left.
  bool drop_up_to(std::size_t count, OwnerId owner, ErrorCode why, Proof proof = Proof::kNone);
  // It is told of each primary that is dropped.
  using Auditor = std::function<void(const ObjectId&, Proof)>;
  void set_auditor(Auditor auditor) { auditor_ = std::move(auditor); }

  // Least recently used first.
  const List<Copy>& idle_copies() const { return idle_.copies(); }
  // The next primary to spill, if any: the one least recently used. One with a footprint of over
  // `longest` is passed over, if a shorter one is not far behind.
  Pin pin_idlest(std::uint64_t longest);
  // Gives a copy that is only on disk an extent to be read into. False if none is free.
  bool find_room_for(const Pin& copy);
  // REQUIRES: the copy is spilled, and nothing reads its memory.
  void unload(Copy& copy);
  // Gives up the bytes on disk, if any, so that the copy is written anew before it is unloaded.
  // REQUIRES: the copy is pinned, and in memory.
  void unspill(Copy& copy);
  // For a spilled copy that is damaged in memory. Views may be reading that memory, so it is never
  // read into again: the copy is dropped as corrupt, and a new one takes over its bytes on disk.
  void fall_back_on_disk(Copy& copy);
  // Replaces a spilled copy with one that takes over its bytes on disk. That is also in a dataset's
  // `room`, which has been read into, or else only on disk. Pins of the old copy keep its memory.
  Pin rehouse(const Pin& copy, const Pin& room);
  // Replaces a copy that the disk fails to read with a new one, which is arriving. The disk may
  // recover, so the old copy comes back if the new one fails. Empty if there is no room.
  // It takes over the old one's room, if any, unless that `is_being_read` into or is shared.
  Pin fetch_anew(const Pin& unreadable, bool is_being_read = false);
  // The same in a dataset's `room`.
  Pin fetch_anew_into(const Pin& room, const Pin& unreadable);
  bool is_fetched_anew(const Copy& copy) const {
    return !copy.is_visible() && fallbacks_.contains(&copy);
  }

  const Allocator& allocator() const { return allocator_; }
  Pager& pager() { return pager_; }
  const Pager& pager() const { return pager_; }
  // A bound on the free bytes that no object can have: the ends of pages, beside what cannot move.
  std::uint64_t slivers() const {
    return 2 * pager_.page() * (pager_.mappings() + (used() / kLargestMovable));
  }
  // These three are for the Compactor. `to` is the start of a hole that fits or ends at the copy.
  bool is_movable(const Copy& copy) const;
  void move(Copy& copy, std::uint64_t to);
  void note_holes_are_joined() { are_holes_joined_ = true; }
  Bytes bytes(const Copy& copy) const { return copy.storage().extent.of(memory_); }
  MutableBytes room_of(const Copy& copy) { return copy.storage().extent.of(memory_); }

  // Since the last call: the copies evicted, for their owners to be told, and the ranges of the
  // spill file that have lost their objects.
  std::vector<ObjectId> take_evicted() { return std::exchange(evicted_, {}); }
  std::vector<Extent> take_freed_spill_ranges() { return std::exchange(freed_spill_ranges_, {}); }
  // The copies of datasets that were dropped or spilled, or have changed their role.
  std::vector<ObjectId> take_changed_images() { return std::exchange(changed_images_, {}); }
  void note_change(const Copy& copy) {
    if (copy.is_in_dataset()) changed_images_.push_back(copy.id);
  }
  bool has_freed_spill_ranges() const { return !freed_spill_ranges_.empty(); }

  std::uint64_t capacity() const { return allocator_.capacity(); }
  std::uint64_t used() const { return allocator_.used() - pager_.prepared_bytes(); }
  std::uint64_t cache_bytes() const { return cache_bytes_; }
  std::uint64_t idle_bytes() const { return idle_bytes_; }  // Could be spilled or moved.
  std::uint64_t pinned_bytes() const { return used() - idle_bytes() - cache_bytes(); }
  std::uint64_t staged_bytes() const { return staged_bytes_; }
  // The bytes that are free, or could be had without spilling.
  std::uint64_t obtainable() const { return capacity() - used() + cache_bytes_; }
  std::uint64_t objects() const { return objects_; }

  // These count each id, whether its bytes are in memory, on disk or shared.
  std::uint64_t primary_bytes() const { return primary_bytes_; }
  // The footprint of the largest, or zero if that is under a sixteenth of the store.
  std::uint64_t largest_primary() const {
    return large_primaries_.empty() ? 0 : large_primaries_.rbegin()->first;
  }
  // How many have each such footprint, and a bound on the footprints of the rest.
  const std::map<std::uint64_t, std::int64_t>& large_primaries() const { return large_primaries_; }
  std::uint64_t small_primaries_bound() const { return small_primaries_bound_; }
  std::uint64_t primary_bytes_of(OwnerId owner) const;
  struct Share {
    OwnerId owner;
    std::uint64_t objects;
    std::uint64_t bytes;
    std::uint64_t primary_bytes;
  };
  std::vector<Share> shares() const;
  // All shares of a job count together, against the lower of its quota and the node's.
  void set_job(OwnerId share, JobId job, std::uint64_t quota);
  void forget_job_of(OwnerId share);
  struct Quota {
    std::uint64_t limit;  // Zero: none.
    std::uint64_t used;
  };
  Quota quota_of(OwnerId owner) const;
  bool is_within_quota(OwnerId owner, std::uint64_t more) const {
    const auto [limit, used] = quota_of(owner);
    return limit == 0 || used + more <= limit;
  }

  // Grows whenever memory is released, loses its last pin, or is moved.
  std::uint64_t releases() const { return releases_; }

  // Whether the read of an idle primary makes its memory count as taken anew.
  void set_reads_renew(bool renew) { reads_renew_ = renew; }
  Epoch begin_epoch() { return ++epoch_; }
  // Begins an epoch, and keeps the tally from then on, until it is unlinked.
  void start(Tally& tally);
  News take_news() { return std::exchange(news_, {}); }
  // Tells Admission that a block of this copy was transferred. Serving a copy that is visible and
  // in memory does not count, since that can go on for ever without releasing anything.
  void note_progress(const Copy& copy) {
    if (copy.is_visible() && (copy.is_in_memory() || !copy.storage().has_room())) return;
    news_.progressed = std::min(news_.progressed, copy.storage().held_since);
  }

 private:
  friend class ExpectedPrimary;
  friend class Reservation;
  friend class Pin;
  friend class Staging;

  static constexpr std::uint64_t kFarBeyondCapacity = std::uint64_t{1} << 62;

  // Of an owner that has had a copy sheltered.
  struct Doubt {
    std::uint32_t as_of = 0;  // The loss since which the next two have been learnt.
    NumberSet saved_elsewhere;
    std::optional<NumberSet> unsaved;  // By the owner's word, only these may be the last.
    // Coldest first. Some are no longer sheltered, and `count` are.
    std::vector<std::uint64_t> sheltered;
    std::size_t count = 0;
    // A review has looked at so many, and has moved those that stay to the front.
    std::size_t reviewed = 0;
    std::size_t kept = 0;
    bool is_in_review = false;
  };

  struct Holdings {
    OwnerId owner{};
    NumberMap<Copy, Pool<Copy>::Deleter> copies;
    std::uint64_t bytes = 0;
    std::uint64_t primary_bytes = 0;
    std::unique_ptr<Doubt> doubt;
    std::uint32_t checked = 0;  // No copy is in doubt until there is a later loss than this.
    bool is_relied_on = false;
  };

  struct JobAccount {
    std::uint64_t quota = 0;
    std::uint64_t primary_bytes = 0;
    std::size_t shares = 0;
  };

  bool can_evict() const { return cache_bytes_ > 0; }
  Reservation hold(Extent extent);
  void evict_coldest();
  Doubt& doubt_of(Holdings& holdings);
  void shelter(Copy& copy);
  void begin_review(Holdings& holdings);
  void return_to_cache(Copy& copy);
  void end_shelter(Copy& copy);
  void set_retained(Copy& copy, bool is_retained);
  Copy& add_to_table(const Ref& ref);
  Pin add_replacement(const Copy& old, const Pin& source);
  void let_go_of_fallback(Copy& copy);
  std::vector<Pin> pin_sharers(Copy& host);
  void remove_from_table(Copy& copy, ErrorCode why);
  void evict(Copy& copy);
  void give_room(Copy& copy, Reservation reservation);
  void count_footprint(const Copy& primary, int change);
  void count_footprint(std::uint64_t footprint, int change);
  void count_primary(Holdings& holdings, std::int64_t bytes);
  void count_pinned(Epoch held_since, std::int64_t bytes);
  void count_idle(const Copy& copy, std::int64_t bytes);
  void set_staged(Copy& copy, bool staged);
  void on_first_pin(Copy& copy, bool is_use);
  void on_last_unpin(Copy& copy);
  void remove_if_useless(Copy& copy);
  void add_to_lru(Copy& copy);
  void destroy(Copy& copy);
  void release(Extent extent, Epoch held_since);
  void release(const Reservation& reservation);

  MutableBytes memory_;
  std::uint64_t quota_;
  HeapBudget* heap_;
  Allocator allocator_;
  Pager pager_{allocator_};
  bool are_holes_joined_ = false;  // As far as they can be, since a large object last got room.
  Pool<Copy> pool_;
  bool has_more_to_evict_ = false;
  bool has_wanted_room_ = false;
  std::uint32_t losses_ = 0;
  std::deque<OwnerId> newly_sheltered_;
  std::deque<OwnerId> in_review_;
  // Keyed by owner first, so that dropping one owner's copies costs nothing for the others'.
  Map<OwnerId, Holdings> owners_;
  Map<OwnerId, JobId> job_of_;
  Map<JobId, JobAccount> jobs_;
  // Each unpinned copy that has storage of its own is in one of these.
  EvictionOrder cache_{capacity()};
  LruList idle_;
  LruList on_disk_;
  // Maps each copy that fetch_anew() made to the unreadable copy that it replaces. The new copy
  // counts as an adopter of the old, which keeps the old one alive.
  Map<const Copy*, Copy*> fallbacks_;
  Auditor auditor_;
  Tombstones tombstones_;
  std::vector<ObjectId> evicted_;
  std::vector<ObjectId> changed_images_;
  std::vector<Extent> freed_spill_ranges_;
  std::uint64_t objects_ = 0;
  std::uint64_t primary_bytes_ = 0;
  std::map<std::uint64_t, std::int64_t> large_primaries_;
  std::uint64_t small_primaries_bound_ = 0;
  std::uint64_t sheltered_bytes_ = 0;
  std::uint64_t cache_bytes_ = 0;
  std::uint64_t idle_bytes_ = 0;
  std::uint64_t staged_bytes_ = 0;
  std::uint64_t releases_ = 0;
  Epoch epoch_ = 0;
  bool reads_renew_ = true;
  News news_;
  List<Tally> tallies_;
};

inline Reservation::~Reservation() {
  if (store_ != nullptr && extent_.length > 0) store_->release(*this);
}

inline void Reservation::note_progress() const {
  store_->news_.progressed = std::min(store_->news_.progressed, held_since_);
}

inline Pin::Pin(Store& store, Copy& copy) : store_(&store), copy_(&copy) {
  if (copy.pins++ == 0) store.on_first_pin(copy, true);
}

inline Pin::Pin(Store& store, Copy& copy, NoUse /*tag*/) : store_(&store), copy_(&copy) {
  if (copy.pins++ == 0) store.on_first_pin(copy, false);
}

inline Pin::~Pin() {
  if (copy_ != nullptr && --copy_->pins == 0) store_->on_last_unpin(*copy_);
}

}  // namespace plasmid
