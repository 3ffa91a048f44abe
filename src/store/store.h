// The table of this node's copies, and the memory under them.
//
// Memory is reused only when nothing pins it. What happens to a copy when its last pin goes
// depends on what it is: a primary stays, a visible one becomes cache, and any other is gone.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/map.h"
#include "store/allocator.h"
#include "store/copy.h"

namespace plasmid {

class Store;

// Memory that belongs to no object yet.
class Space {
 public:
  Space(Space&& other) noexcept
      : store_(std::exchange(other.store_, nullptr)), extent_(other.extent_) {}
  Space& operator=(Space&&) = delete;
  ~Space();

  Extent extent() const { return extent_; }

 private:
  friend class Store;
  Space(Store& store, Extent extent) : store_(&store), extent_(extent) {}

  Store* store_;
  Extent extent_;
};

// Keeps a copy's bytes where they are. Copying it takes another pin.
class Pin {
 public:
  Pin() = default;
  Pin(Store& store, Copy& copy);
  Pin(const Pin& other) : store_(other.store_), copy_(other.copy_) {
    if (copy_ != nullptr) ++copy_->pins;
  }
  Pin(Pin&& other) noexcept : store_(other.store_), copy_(std::exchange(other.copy_, nullptr)) {}
  Pin& operator=(Pin other) noexcept {
    std::swap(store_, other.store_);
    std::swap(copy_, other.copy_);
    return *this;
  }
  ~Pin();

  explicit operator bool() const { return copy_ != nullptr; }
  Copy& operator*() const { return *copy_; }
  Copy* operator->() const { return copy_; }

 private:
  Store* store_ = nullptr;
  Copy* copy_ = nullptr;
};

class Store {
 public:
  // The store only ever reads `memory`, and only to check it.
  explicit Store(Bytes memory) : memory_(memory), allocator_(memory.size()) {}
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;

  Copy* find(const ObjectId& id) const;
  Pin pin(const ObjectId& id);  // Empty if there is no copy.
  bool holds_any_of(OwnerId owner) const { return owners_.contains(owner); }

  // Room for an object of `size`, evicting cache if it must.
  std::optional<Space> reserve(std::uint64_t size, std::uint64_t alignment = kGranule);

  // Stops far beyond any capacity, rather than overflow.
  static std::uint64_t add_footprint(std::uint64_t bytes, std::uint64_t size,
                                     std::uint64_t alignment = kGranule) {
    return std::min(bytes + Layout(size).footprint(alignment), std::uint64_t{1} << 62);
  }

  // A new copy, arriving. REQUIRES: the store has none of this object.
  Pin add(const Ref& ref, Space space);
  // The copy that is here, or else a new one. Empty if there is no room.
  Pin pin_or_add(const Ref& ref);
  void make_primary(const Pin& copy);
  void make_cache(const Pin& copy);

  template <class Visit>
  void for_each_primary(Visit visit) const {
    for (const auto& [owner, copies] : owners_) {
      for (const auto& [number, copy] : copies) {
        if (copy->primary) visit(*copy);
      }
    }
  }

  // Takes copies out of the table at once, and out of memory when their pins have gone.
  void drop(Copy& copy, ErrorCode why);
  void drop_all_of(OwnerId owner, ErrorCode why);

  Bytes bytes(const Copy& copy) const { return copy.extent.of(memory_); }

  // The copies evicted since the last call, for their owners to be told.
  std::vector<ObjectId> take_evicted() { return std::exchange(evicted_, {}); }

  std::uint64_t capacity() const { return allocator_.capacity(); }
  std::uint64_t used() const { return allocator_.used(); }
  std::uint64_t primary_bytes() const { return primary_bytes_; }
  std::uint64_t cache_bytes() const { return cache_bytes_; }
  std::uint64_t obtainable() const { return capacity() - used() + cache_bytes_; }
  std::uint64_t objects() const { return objects_; }

  // Grows whenever memory is released or becomes evictable.
  std::uint64_t releases() const { return releases_; }

 private:
  friend class Space;
  friend class Pin;

  void on_first_pin(Copy& copy);
  void on_last_unpin(Copy& copy);
  void release(Extent extent);
  void retire(std::unique_ptr<Copy> copy, ErrorCode why);

  Bytes memory_;
  Allocator allocator_;
  // By owner first, so that one owner's end costs no more than its own objects.
  Map<OwnerId, StableMap<std::uint64_t, Copy>> owners_;
  List<Copy> cache_;  // Visible, unpinned and not primary; least recently used first.
  std::vector<ObjectId> evicted_;
  std::uint64_t objects_ = 0;
  std::uint64_t primary_bytes_ = 0;
  std::uint64_t cache_bytes_ = 0;
  std::uint64_t releases_ = 0;
};

inline Space::~Space() {
  if (store_ != nullptr) store_->release(extent_);
}

inline Pin::Pin(Store& store, Copy& copy) : store_(&store), copy_(&copy) {
  if (copy.pins++ == 0) store.on_first_pin(copy);
}

inline Pin::~Pin() {
  if (copy_ != nullptr && --copy_->pins == 0) store_->on_last_unpin(*copy_);
}

}  // namespace plasmid
