#include "transfer/durability/takers.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "base/layout.h"

namespace plasmid {
namespace {

// After this many have refused, the rest are assumed to refuse too, except on the hardest terms.
constexpr std::size_t kMostRefusals = 64;
// In a rolling restart, a node that has had its turn will not have to pass the copy on. To give it
// everything would only leave it with more than its own next drain can move.
constexpr std::uint64_t kShareOfRestarted = 3;
constexpr Duration kLatelyRestarted = std::chrono::hours(1);

}  // namespace

std::optional<PeerId> Takers::choose(Tried& tried, std::uint64_t size) {
  while (true) {
    const bool is_last_chance = tried.terms == wire::Keep::kReplica;
    if (is_last_chance || tried.refused.size() < kMostRefusals) {
      if (const std::optional<PeerId> taker = best(tried)) {
        given_[*taker] += Layout(size).footprint();
        return taker;
      }
    }
    if (is_last_chance) return std::nullopt;
    tried.terms =
        tried.terms == wire::Keep::kIfRoomy ? wire::Keep::kIfItFits : wire::Keep::kReplica;
    tried.refused.clear();
  }
}

// Among the partners of a copy that stays, so that few pairs of nodes come to share any object.
std::optional<PeerId> Takers::best(const Tried& tried) {
  const Ring& ring = roster_.ring();
  std::optional<std::tuple<bool, bool, std::uint64_t, PeerId>> found;
  std::size_t good = 0;
  const PeerId anchor = tried.counted.empty() ? kSelf : tried.counted.front();
  ring.walk(peers_.address(anchor), 0, [&](Ring::Place place) {
    const wire::RosterEntry& entry = ring.members()[place];
    if (entry.health > wire::Health::kSuspect) return false;
    const PeerId node = peers_.id_of(entry.address);
    if (node == kSelf || std::ranges::count(tried.counted, node) > 0 ||
        std::ranges::count(tried.refused, node) > 0) {
      return false;
    }
    const bool shares_rack = std::ranges::any_of(tried.counted, [&](PeerId holder) {
      const wire::RosterEntry* other = ring.find(peers_.address(holder));
      if (other == nullptr || other->rack == wire::Rack{}) return false;
      return other->rack == entry.rack || entry.rack == wire::Rack{};  // Not yet heard of.
    });
    const membership::Member* member = roster_.view().find(entry.address);
    const bool is_old = member == nullptr || member->restarted_at < context_.now - kLatelyRestarted;
    const bool is_poor = is_last_resort(node);
    const std::tuple rank{is_poor, shares_rack, given_[node] * (is_old ? kShareOfRestarted : 1),
                          node};
    if (!found || rank < *found) found = rank;
    return !is_poor && ++good == Ring::kPartners;
  });
  return found ? std::optional(std::get<PeerId>(*found)) : std::nullopt;
}

bool Takers::is_last_resort(PeerId node) const {
  const wire::RosterEntry* entry = roster_.ring().find(peers_.address(node));
  if (entry != nullptr && entry->health != wire::Health::kUp) return true;
  const auto stalled = stalled_at_.find(node);
  return stalled != stalled_at_.end() &&
         stalled->second > context_.now - 2 * context_.settings.timeout;
}

std::size_t Takers::count() const {
  using membership::Record;
  const auto may_take = [this](const membership::Member& member) {
    return member.record.address != context_.settings.self &&
           !member.record.has(Record::kDraining | Record::kGone);
  };
  return std::ranges::count_if(std::views::values(roster_.view().members()), may_take);
}

}  // namespace plasmid
