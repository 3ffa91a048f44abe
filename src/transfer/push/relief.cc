#include "transfer/push/relief.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "ownership/holder/shares.h"

namespace plasmid {

bool Relief::is_small_beside_partners_of(const Address& source) const {
  const Ring& ring = roster_.ring();
  return std::ranges::any_of(ring.partners_of(source), [&](Ring::Place at) {
    const membership::Member* member = roster_.view().find(ring.members()[at].address);
    return member != nullptr && member->state() == membership::State::kUp &&
           member->room() > store_.capacity();
  });
}

void Relief::tick() {
  constexpr std::size_t kMostLookedAt = 16'384;
  if (context_.now < until_) return;
  asked_ = Set<ObjectId>();
  const std::uint64_t lacking = admission_.lacking_for_read(context_.settings.full_timeout / 16);
  if (lacking <= store_.pinned_bytes() || context_.draining) return;
  // The view rounds each member's room down to a power of two.
  const auto has_room = [&](const membership::Member& member) {
    return member.state() == membership::State::kUp &&
           member.record.address != context_.settings.self &&
           2 * member.room() > lacking + admission_.readers_share();
  };
  if (std::ranges::none_of(std::views::values(roster_.view().members()), has_room)) return;
  until_ = context_.now + context_.settings.timeout;
  std::map<OwnerId, std::vector<std::uint64_t>> chosen;
  std::uint64_t bytes = 0;
  Shares& shares = leases_.shares();
  for (const Copy& copy : store_.idle_copies() | std::views::take(kMostLookedAt)) {
    if (!copy.primary || copy.is_at_home() || copy.adopters > 0 || copy.is_dropped()) continue;
    if (shares.is_provisional(copy.id)) continue;
    chosen[copy.id.owner].push_back(copy.id.number);
    if ((bytes += copy.layout().footprint()) >= lacking) break;
  }
  if (bytes < lacking) return;
  for (const auto& [owner, numbers] : chosen) {
    const Share* share = shares.find(owner);
    const auto node = share != nullptr ? shares.steward_of(owner) : leases_.node_of(owner);
    if (!node) continue;
    const wire::Leaving leaving{.route = share != nullptr ? share->route() : wire::Route{owner},
                                .is_in_service = 1};
    for_each_part(numbers, wire::kMostItems, [&](auto part) { peers_.send(*node, leaving, part); });
    for (const std::uint64_t number : numbers) asked_.insert({owner, number});
  }
}

}  // namespace plasmid
