// What an owner remembers about one object: its size and checksum, and each node that may hold a
// copy.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>

#include "base/containers.h"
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
  Location(HolderIndex holder, Role as) : packed_(holder << kFlagBits) { set(as); }

  HolderIndex holder() const { return packed_ >> kFlagBits; }
  Role role() const { return static_cast<Role>(packed_ & kRoleMask); }
  void set(Role role) { packed_ = (packed_ & ~kRoleMask) | static_cast<std::uint32_t>(role); }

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
  void step_down() {
    set(Role::kSpare);
    set_home(false);
  }

  bool may_be_primary() const { return role() <= Role::kSpare; }
  bool has_copy() const { return role() <= Role::kCached; }
  bool may_be_surplus() const { return role() == Role::kSpare || role() == Role::kUnsure; }

 private:
  static constexpr std::uint32_t kRoleMask = 0b0111;
  static constexpr std::uint32_t kHome = 0b1000;
  static constexpr std::uint32_t kUnreadable = 0b10000;
  static constexpr std::uint32_t kFlagBits = 5;

  std::uint32_t packed_;
};

// One object. There may be millions, so it is packed.
struct Record {
  static constexpr std::uint64_t kSizeMask = (std::uint64_t{1} << 48) - 1;

  boost::container::small_vector<Location, 2> locations;
  std::uint64_t checksum = 0;
  std::uint64_t size : 48 = 0;
  std::uint8_t copies = 1;     // The primaries that it should have.
  bool damaged : 1 = false;    // A copy has failed its checksum, which explains a later loss.
  bool is_parked : 1 = false;  // It waits for its turn in Placements, which takes no Task.

  Location* find(HolderIndex holder) {
    const auto found = std::ranges::find(locations, holder, &Location::holder);
    return found == locations.end() ? nullptr : &*found;
  }

  Location& find_or_add(HolderIndex holder) {
    Location* known = find(holder);
    return known != nullptr ? *known : locations.emplace_back(holder, Role::kAbsent);
  }

  void forget(HolderIndex holder) {
    const auto found = std::ranges::find(locations, holder, &Location::holder);
    if (found != locations.end()) locations.erase(found);
  }

  std::ptrdiff_t kept() const {
    return std::ranges::count(locations, Role::kKept, &Location::role);
  }
  bool is_saved() const { return kept() >= copies; }
};

static_assert(sizeof(Record) <= 48);

using Records = NumberMap<Record>;

}  // namespace plasmid
