// What keeps a copy, or room for one, in the Store. store.h defines their inline methods.
#pragma once

#include <cstdint>
#include <utility>

#include "store/copy.h"

namespace plasmid {

class Store;

// An extent that belongs to no object yet. It is released when the Reservation is destroyed.
class Reservation {
 public:
  Reservation(Reservation&& other) noexcept
      : store_(std::exchange(other.store_, nullptr)),
        extent_(other.extent_),
        held_since_(other.held_since_),
        staged_(other.staged_) {}
  Reservation& operator=(Reservation&&) = delete;
  ~Reservation();

  Extent extent() const { return extent_; }
  // REQUIRES: it is neither staged nor an alias.
  Reservation take_front(std::uint64_t bytes);
  // Tells Admission that work has been done after which it will be released.
  void note_progress() const;

 private:
  friend class Store;
  Reservation(Store& store, Extent extent, Epoch epoch)
      : store_(&store), extent_(extent), held_since_(epoch) {}

  Store* store_;
  Extent extent_;
  Epoch held_since_;
  bool staged_ = false;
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
  friend class Store;
  friend class Staging;
  // For the store's own changes to a copy, which read none of its bytes.
  struct NoUse {};
  Pin(Store& store, Copy& copy, NoUse /*tag*/);

  Store* store_ = nullptr;
  Copy* copy_ = nullptr;
};

// Keeps a staged copy in the store. Unlike a Pin it lets the copy be moved or spilled, since the
// copy may wait for a destination that in turn waits for this node's room.
class Staging {
 public:
  Staging() = default;
  Staging(Store& store, const Pin& copy);
  Staging(Staging&& other) noexcept
      : store_(other.store_), copy_(std::exchange(other.copy_, nullptr)) {}
  Staging& operator=(Staging other) noexcept {
    std::swap(store_, other.store_);
    std::swap(copy_, other.copy_);
    return *this;
  }
  ~Staging();

  explicit operator bool() const { return copy_ != nullptr; }
  const Copy* operator->() const { return copy_; }

 private:
  Store* store_ = nullptr;
  Copy* copy_ = nullptr;
};

// A primary that has its room, but is still being written or fetched. The spill file must keep room
// for it as for the others, so it counts in Store::large_primaries().
class ExpectedPrimary {
 public:
  ExpectedPrimary(Store& store, std::uint64_t footprint);
  ExpectedPrimary(const ExpectedPrimary&) = delete;
  ExpectedPrimary& operator=(const ExpectedPrimary&) = delete;
  ~ExpectedPrimary();

 private:
  Store& store_;
  std::uint64_t footprint_;
};

}  // namespace plasmid
