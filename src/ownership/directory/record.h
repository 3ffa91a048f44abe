// What an owner remembers about one object: its size and checksum, and each node that may hold a
// copy.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/containers.h"
#include "base/dense_map.h"
#include "plasmid/ref.h"

namespace plasmid {

using HolderIndex = std::uint32_t;

// What an owner knows of one node's copy. Only kKept counts as saved, and only the holder's own
// confirmation gives it. Every role is told of a free, so a wrong guess never leaks a copy.
enum class Role : std::uint8_t {
  kKept,    // A primary.
  kSpare,   // Perhaps a primary: its holder is leaving, was taken for dead, or has yet to confirm.
  kCached,  // It may be evicted.
  kUnsure,  // As kSpare, but there may be no copy at all.
  kAbsent,  // There was none when the holder last said.
};

class Location {
 public:
  Location(HolderIndex holder, Role as) : packed_((holder << kFlagBits) | kInUse) { set(as); }

  HolderIndex holder() const { return packed_ >> kFlagBits; }
  Role role() const { return static_cast<Role>((packed_ & kRoleMask) >> 1); }
  void set(Role role) {
    packed_ = (packed_ & ~kRoleMask) | (static_cast<std::uint32_t>(role) << 1);
    packed_ &= ~kWitness;
    if (role == Role::kSpare) return;
    set_known_primary(role == Role::kKept);
    set_refused_promotion(false);
    if (role == Role::kKept) set_demoted(false);
  }

  // It is a forwarded put's primary, which its holder has logged. So it needs no commit.
  bool is_witness() const { return (packed_ & kWitness) != 0; }
  void make_witness() { packed_ |= kWitness; }

  // Its holder has said that it has a primary. A spare may instead have been only asked to keep
  // one.
  bool is_known_primary() const { return (packed_ & kKnownPrimary) != 0; }
  void set_known_primary(bool is) {
    packed_ = is ? packed_ | kKnownPrimary : packed_ & ~kKnownPrimary;
  }

  // Its holder has refused to promote the copy that it has now, and so retains it. No other
  // refusal keeps a copy from eviction.
  bool has_refused_promotion() const { return (packed_ & kRefusedPromotion) != 0; }
  void set_refused_promotion(bool has) {
    packed_ = has ? packed_ | kRefusedPromotion : packed_ & ~kRefusedPromotion;
  }

  // Its holder has been sent a Demote, and has not shown that it got it.
  bool is_demoted() const { return (packed_ & kDemoted) != 0; }
  void set_demoted(bool is) { packed_ = is ? packed_ | kDemoted : packed_ & ~kDemoted; }
  // Its holder may have a primary after all.
  void doubt() { set(has_copy() ? Role::kSpare : Role::kUnsure); }

  // The node where it was first saved, until that node itself says that it cannot keep it. Silence
  // never costs the home its primary: whatever stands in meanwhile is demoted when it is back.
  bool is_home() const { return (packed_ & kHome) != 0; }
  void set_home(bool home) { packed_ = home ? packed_ | kHome : packed_ & ~kHome; }
  // Its holder's last report was that its disk does not give the copy back.
  bool is_unreadable() const { return (packed_ & kUnreadable) != 0; }
  void set_unreadable(bool is) { packed_ = is ? packed_ | kUnreadable : packed_ & ~kUnreadable; }
  // Its holder says that it has a copy.
  void note_copy() {
    if (!has_copy()) set(role() == Role::kUnsure ? Role::kSpare : Role::kCached);
  }
  // Its holder wants to be replaced.
  void step_down(bool is_primary) {
    set(Role::kSpare);
    set_known_primary(is_primary);
    set_refused_promotion(false);
    set_home(false);
  }

  bool may_be_primary() const { return role() <= Role::kSpare; }
  bool has_copy() const { return role() <= Role::kCached; }
  bool may_be_surplus() const { return role() == Role::kSpare || role() == Role::kUnsure; }

 private:
  friend class Locations;
  Location() = default;

  static constexpr std::uint32_t kInUse = 0b1;
  static constexpr std::uint32_t kRoleMask = 0b1110;
  static constexpr std::uint32_t kHome = 0b10000;
  static constexpr std::uint32_t kUnreadable = 0b100000;
  static constexpr std::uint32_t kKnownPrimary = 0b1000000;
  static constexpr std::uint32_t kRefusedPromotion = 0b10000000;
  static constexpr std::uint32_t kDemoted = 0b100000000;
  static constexpr std::uint32_t kWitness = 0b1000000000;
  static constexpr std::uint32_t kFlagBits = 10;

  std::uint32_t packed_ = 0;
};

// One object's locations, in 16 bytes. Those hold up to four, or else the address of a vector. An
// address is even, so it never looks like a first Location that is in use.
class Locations {
 public:
  static constexpr std::size_t kWideBytes = 64;

  Locations() = default;
  Locations(Locations&& other) noexcept { std::swap(few_, other.few_); }
  Locations& operator=(Locations&& other) noexcept {
    std::swap(few_, other.few_);
    return *this;
  }
  ~Locations() { delete many(); }

  std::size_t size() const {
    return many() != nullptr ? many()->size()
                             : is_in_use(0) + is_in_use(1) + is_in_use(2) + is_in_use(3);
  }
  bool empty() const { return size() == 0; }
  bool is_wide() const { return many() != nullptr; }
  Location* begin() { return many() != nullptr ? many()->data() : few_.data(); }
  Location* end() { return begin() + size(); }
  const Location* begin() const { return many() != nullptr ? many()->data() : few_.data(); }
  const Location* end() const { return begin() + size(); }
  const Location& front() const { return *begin(); }
  const Location& operator[](std::size_t index) const { return begin()[index]; }

  // About how much heap the next add() would take.
  std::size_t growth() const {
    const bool has_room = size() < (many() != nullptr ? many()->capacity() : few_.size());
    return has_room ? 0 : kWideBytes + (2 * size() * sizeof(Location));
  }

  Location& add(const Location& location) {
    if (many() == nullptr && size() < few_.size()) return few_[size()] = location;
    widen();
    return many()->emplace_back(location);
  }

  // Takes kWideBytes now, so that the next few add() take nothing.
  void widen() {
    if (many() != nullptr) return;
    auto all = std::make_unique<Many>();
    all->reserve(kWide);
    all->assign(begin(), end());
    few_ = std::bit_cast<Few>(Pointers{all.release()});
  }

  void erase(Location* location) {
    std::copy(location + 1, end(), location);
    if (many() == nullptr) return static_cast<void>(few_[size() - 1] = Location());
    many()->pop_back();
  }

  void shrink() {
    if (many() == nullptr || size() > few_.size()) return;
    const std::unique_ptr<Many> all(many());
    few_ = none();
    std::ranges::copy(*all, few_.begin());
  }

 private:
  static constexpr std::size_t kWide = 6;  // They fit in the least that malloc gives.

  using Few = std::array<Location, 4>;
  using Many = std::vector<Location>;
  using Pointers = std::array<Many*, 2>;
  static_assert(std::endian::native == std::endian::little);

  std::size_t is_in_use(std::size_t index) const { return few_[index].packed_ & Location::kInUse; }
  Many* many() const { return is_in_use(0) != 0 ? nullptr : std::bit_cast<Pointers>(few_)[0]; }
  static Few none() { return {Location(), Location(), Location(), Location()}; }

  Few few_ = none();
};

// See LackCounts.
enum class Lack : std::uint8_t { kNone, kSomeCopies, kAllCopies };

// One object. There may be millions, so it is packed.
struct Record {
  static constexpr std::uint8_t kMostHistories = 63;
  static constexpr std::uint64_t kSizeMask = (std::uint64_t{1} << 44) - 1;

  Locations locations;
  std::uint64_t checksum = 0;
  std::uint64_t size : 44 = 0;
  bool is_forwarded : 1 = false;  // Its home has yet to name all its copies.
  Lack lack : 2 = Lack::kNone;
  bool is_being_put : 1 = false;  // A call waits for it to have all its copies for the first time.
  std::uint8_t copies = 1;        // The primaries that it should have.
  bool damaged : 1 = false;       // It has had no primary since a copy failed its checksum.
  bool is_parked : 1 = false;     // It waits for its turn in Placements, which takes no Task.
  // If it is parked so: which of the histories that Repairs shares is its own, counting from 1.
  std::uint8_t history : 6 = 0;

  Location* find(HolderIndex holder) {
    Location* found = std::ranges::find(locations, holder, &Location::holder);
    return found == locations.end() ? nullptr : found;
  }

  Location& find_or_add(HolderIndex holder) {
    Location* known = find(holder);
    return known != nullptr ? *known : locations.add({holder, Role::kAbsent});
  }

  bool has_copy_on(HolderIndex holder) const {
    const Location* found = std::ranges::find(locations, holder, &Location::holder);
    return found != locations.end() && found->has_copy();
  }

  void forget(HolderIndex holder) {
    if (Location* found = find(holder)) locations.erase(found);
    if (copies == 1) locations.shrink();  // Otherwise a repair may need the room.
  }

  std::ptrdiff_t kept() const {
    return std::ranges::count(locations, Role::kKept, &Location::role);
  }
  bool is_saved() const { return kept() >= copies; }
};

// With a Copy, it must fit the size that docs/memory.md gives for an object.
static_assert(sizeof(Record) <= 32);

using Records = DenseMap<Record>;

}  // namespace plasmid
