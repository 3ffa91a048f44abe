#include "ownership/directory/ring.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include "base/bytes.h"

namespace plasmid {

Ring::Ring(std::span<const wire::RosterEntry> in_order)
    : members_(in_order.begin(), in_order.end()) {
  places_.reserve(members_.size());
  Set<wire::Rack> open;
  for (Place place = 0; const wire::RosterEntry& member : members_) {
    places_[member.address] = place++;
    if (member.health == wire::Health::kAbsent) absent_.push_back(member.address);
    if (member.health == wire::Health::kUp && member.is_unheard == 0) open.insert(member.rack);
  }
  open_racks_ = open.size();
}

// Each rack's members are spaced evenly round the ring, in the order of their hashes. So neighbours
// by address, which often share a switch or are restarted one after another, are seldom partners.
// Where all are partners they stand in order of address, which an operator can follow.
Ring Ring::of(std::vector<wire::RosterEntry> members) {
  std::map<wire::Rack, std::map<std::pair<std::uint64_t, Address>, wire::RosterEntry>> racks;
  for (const wire::RosterEntry& member : members) {
    const bool is_hashed = members.size() > kPartners + 1;
    racks[member.rack][{is_hashed ? checksum_of(bytes_of(member.address)) : 0, member.address}] =
        member;
  }
  std::multimap<std::uint64_t, wire::RosterEntry> by_angle;
  for (std::uint64_t phase = 0; const auto& [rack, mates] : racks) {
    for (std::uint64_t slot = phase++; const auto& [hash, member] : mates) {
      by_angle.emplace((slot << 32U) / (mates.size() * racks.size()), member);
      slot += racks.size();
    }
  }
  members.clear();
  for (const auto& [angle, member] : by_angle) members.push_back(member);
  return Ring(members);
}

const wire::RosterEntry* Ring::find(const Address& node) const {
  const auto found = places_.find(node);
  return found == places_.end() ? nullptr : &members_[found->second];
}

Ring::Place Ring::place_of(const Address& node) const {
  const auto found = places_.find(node);
  if (found != places_.end()) return found->second;
  return static_cast<Place>(checksum_of(bytes_of(node)) % members_.size());
}

std::span<const Ring::Place> Ring::partners_of(const Address& node) const {
  if (members_.empty()) return {};
  const auto [entry, is_new] = partners_.try_emplace(node);
  std::vector<Place>& partners = entry->second;
  if (!is_new) return partners;
  const Place origin = place_of(node);
  const auto collect_outside = [&](wire::Rack rack) {
    std::array<std::size_t, 2> on_side{};
    for (std::size_t step = 0; step < members_.size() && partners.size() < kPartners; ++step) {
      const Place place = step_from(origin, step);
      const wire::RosterEntry& other = members_[place];
      if (other.address == node || (rack != wire::Rack{} && other.rack == rack)) continue;
      if (on_side[step % 2]++ < kPartners / 2) partners.push_back(place);
    }
  };
  if (const wire::RosterEntry* member = find(node)) collect_outside(member->rack);
  if (partners.empty()) collect_outside(wire::Rack{});
  std::ranges::sort(partners, {}, [&](Place place) { return place - origin; });  // It wraps.
  return partners;
}

std::vector<Address> Ring::line(const Address& node, std::uint64_t turn, std::size_t count) const {
  std::vector<Address> line;
  for (const wire::Health health :
       {wire::Health::kUp, wire::Health::kSuspect, wire::Health::kSilent}) {
    walk(node, turn, [&](Place place) {
      if (line.size() == count) return true;
      if (members_[place].health == health) line.push_back(members_[place].address);
      return false;
    });
  }
  return line;
}

}  // namespace plasmid
