// Where further copies go. The members stand on a ring along which the racks take turns, and a
// node's *partners* are the four nearest on each side that are in other racks.
//
// Eight partners let eight links repair a loss, while few pairs of nodes share any object, so few
// double failures lose one. journal/placement.md has the race.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/containers.h"
#include "wire/roster.h"

namespace plasmid {

class Ring {
 public:
  static constexpr std::size_t kPartners = 8;
  using Place = std::uint32_t;  // An index of members().

  Ring() = default;
  // For members that are in the order of another ring's members().
  explicit Ring(std::span<const wire::RosterEntry> in_order);
  // The order depends only on the addresses and racks, so a member that is down keeps its place.
  static Ring of(std::vector<wire::RosterEntry> members);

  std::span<const wire::RosterEntry> members() const { return members_; }
  const wire::RosterEntry* find(const Address& node) const;
  std::span<const Address> absent() const { return absent_; }
  // Those that have a member which is up.
  std::size_t open_racks() const { return open_racks_; }

  // In order round the ring, whatever their health. A node that is no member has partners too.
  std::span<const Place> partners_of(const Address& node) const;

  // Visits the *line* of a node, until `visit` returns true: its partners, beginning with number
  // `turn` modulo their count, and then every other member, nearest first.
  template <class Visit>
  void walk(const Address& node, std::uint64_t turn, Visit visit) const;
  // The first `count` in that line that are up, and then suspects if those are too few.
  std::vector<Address> line(const Address& node, std::uint64_t turn, std::size_t count) const;

 private:
  Place place_of(const Address& node) const;
  // Steps 0, 1, 2, 3 and so on lead to the place itself, the next, the previous, the second next.
  Place step_from(Place place, std::size_t step) const {
    const std::size_t offset = step % 2 == 1 ? (step + 1) / 2 : members_.size() - (step / 2);
    return static_cast<Place>((place + offset) % members_.size());
  }

  std::vector<wire::RosterEntry> members_;
  Map<Address, Place> places_;
  std::vector<Address> absent_;
  std::size_t open_racks_ = 0;
  mutable Map<Address, std::vector<Place>> partners_;  // Of the nodes that have been asked about.
};

template <class Visit>
void Ring::walk(const Address& node, std::uint64_t turn, Visit visit) const {
  if (members_.empty()) return;
  const std::span<const Place> partners = partners_of(node);
  for (std::size_t i = 0; i < partners.size(); ++i) {
    if (visit(partners[((turn % partners.size()) + i) % partners.size()])) return;
  }
  const Place origin = place_of(node);
  for (std::size_t step = 0; step < members_.size(); ++step) {
    const Place place = step_from(origin, step);
    if (members_[place].address == node || std::ranges::count(partners, place) > 0) continue;
    if (visit(place)) return;
  }
}

}  // namespace plasmid
