#include "replication/takers.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <tuple>

#include "base/layout.h"
#include "wire/dataset_names.h"

namespace plasmid {
namespace {

// After this many have refused, the terms get harder. Those that have not refused are asked next.
constexpr std::size_t kMostRefusals = 64;
// In a rolling restart, a node that has had its turn will not have to pass the copy on. To give it
// everything would only leave it with more than its own next drain can move.
constexpr std::uint64_t kShareOfRestarted = 3;
constexpr std::uint64_t kBytesInTurn = 256 * kKiB;
constexpr Duration kLatelyRestarted = std::chrono::hours(1);

}  // namespace

std::optional<PeerId> Takers::choose(Tried& tried, const Ref& ref, Need need) {
  while (true) {
    if (tried.refused.size() < (tried.is_last_try() ? 1 : kMostRefusals)) {
      if (const std::optional<PeerId> taker = best(tried, ref, need)) {
        if (turn_.owner != ref.id.owner || turn_.taker != *taker) turn_ = {ref.id.owner, *taker};
        turn_.bytes += Layout(ref.size).footprint();
        given_[*taker] += Layout(ref.size).footprint();
        return taker;
      }
    }
    if (tried.is_last_try()) return std::nullopt;
    tried.refused.clear();
    if (tried.terms == wire::Keep::kIfRoomy) {
      tried.terms = wire::Keep::kIfItFits;
    } else if (need == Need::kFurtherCopy || tried.resort == last_resort_) {
      tried.terms = wire::Keep::kReplica;
    } else {
      tried.resort = tried.resort == wire::Resort::kNone ? wire::Resort::kPastQuota
                                                         : wire::Resort::kPastHeadroom;
    }
  }
}

void Takers::on_refused(Tried& tried, PeerId node) {
  tried.counted.erase(std::ranges::find(tried.counted, node));
  tried.refused.push_back(node);
  if (tried.has_turn) refused_at_[node] = context_.now;
}

// Among the partners of a copy that stays, so that few pairs of nodes come to share any object.
// Nodes that leave together would each make a new copy of an object that only they have, in the
// room that other last copies need. So they all begin in an order that depends only on the object.
std::optional<PeerId> Takers::best(const Tried& tried, const Ref& ref, Need need) {
  const Ring& ring = roster_.ring();
  const bool is_common = need == Need::kLastCopy && tried.refused.size() < Ring::kPartners;
  std::optional<std::tuple<bool, bool, Time, std::uint64_t, PeerId>> found;
  std::size_t good = 0;
  const bool has_further_rack = ring.open_racks() > count_open_racks(tried);
  const auto is_enough_after = [&](const wire::RosterEntry& entry) {
    if (entry.health >= wire::Health::kDraining) return false;
    const PeerId node = peers_.id_of(entry.address);
    if (node == kSelf || std::ranges::count(tried.counted, node) > 0 ||
        std::ranges::count(tried.refused, node) > 0) {
      return false;
    }
    const Stuck* stuck = find_in(stuck_, node);
    const bool is_poor =
        is_last_resort(node) || (stuck != nullptr && stuck->comes_last_until > context_.now);
    const Time* refused = is_common ? nullptr : find_in(refused_at_, node);
    const bool has_refused =
        refused != nullptr && *refused > context_.now - context_.settings.timeout;
    const std::array<std::uint64_t, 3> draw{static_cast<std::uint64_t>(ref.id.owner), ref.id.number,
                                            wire::digest_of(entry.address)};
    const std::tuple rank{is_poor, shares_rack(tried, entry), has_refused ? *refused : Time::min(),
                          is_common ? checksum_of(bytes_of(draw)) : load_of(node, ref.id.owner),
                          node};
    if (!found || rank < *found) found = rank;
    return !is_poor && ++good >= Ring::kPartners && std::get<Time>(*found) == Time::min() &&
           !(std::get<1>(*found) && has_further_rack);
  };
  const Address anchor =
      is_common ? ref.owner_node
                : peers_.address(tried.counted.empty() ? kSelf : tried.counted.front());
  if (const wire::RosterEntry* entry = ring.find(anchor)) is_enough_after(*entry);
  ring.walk(anchor, 0, [&](Ring::Place place) { return is_enough_after(ring.members()[place]); });
  return found ? std::optional(std::get<PeerId>(*found)) : std::nullopt;
}

bool Takers::shares_rack(const Tried& tried, const wire::RosterEntry& entry) const {
  return std::ranges::any_of(tried.counted, [&](PeerId holder) {
    const wire::RosterEntry* other = roster_.ring().find(peers_.address(holder));
    if (other == nullptr || other->rack == wire::Rack{}) return false;
    return other->rack == entry.rack || entry.rack == wire::Rack{};  // Not yet heard of.
  });
}

std::size_t Takers::count_open_racks(const Tried& tried) const {
  boost::container::small_vector<wire::Rack, 4> racks;
  for (const PeerId holder : tried.counted) {
    const wire::RosterEntry* entry = roster_.ring().find(peers_.address(holder));
    if (entry != nullptr && entry->health == wire::Health::kUp &&
        std::ranges::count(racks, entry->rack) == 0) {
      racks.push_back(entry->rack);
    }
  }
  return racks.size();
}

bool Takers::wastes_a_rack(const Tried& tried, PeerId node) const {
  const wire::RosterEntry* entry = roster_.ring().find(peers_.address(node));
  if (entry == nullptr || !shares_rack(tried, *entry)) return false;
  return std::ranges::any_of(roster_.ring().members(), [&](const wire::RosterEntry& other) {
    return other.health == wire::Health::kUp && !shares_rack(tried, other);
  });
}

// Each node that takes any of an owner's objects must learn of that owner, and report to it. So its
// small objects stay together.
std::uint64_t Takers::load_of(PeerId node, OwnerId owner) {
  if (turn_.owner == owner && turn_.taker == node && turn_.bytes < kBytesInTurn) return 0;
  const membership::Member* member = roster_.view().find(peers_.address(node));
  const bool is_old = member == nullptr || member->restarted_at < context_.now - kLatelyRestarted;
  return given_[node] * (is_old ? kShareOfRestarted : 1);
}

void Takers::on_stuck(PeerId node) {
  constexpr Ticks kMostPatience = 64 * kTicksPerTimeout;
  const Ticks patience = std::min(2 * patience_with(node), kMostPatience);
  stuck_[node] = {context_.now + context_.length_of(8 * patience), patience};
}

Ticks Takers::patience_with(PeerId node) const {
  return stuck_.contains(node) ? stuck_.at(node).patience : kAskAfter + kBriefly;
}

bool Takers::is_last_resort(PeerId node) const {
  const wire::RosterEntry* entry = roster_.ring().find(peers_.address(node));
  if (entry != nullptr && entry->health != wire::Health::kUp) return true;
  const auto stalled = stalled_at_.find(node);
  return stalled != stalled_at_.end() &&
         stalled->second > context_.now - 2 * context_.settings.timeout;
}

}  // namespace plasmid
