#include "transfer/holdup.h"

#include "transfer/fetch.h"

namespace plasmid {
namespace {

using enum Holdup::Kind;

// Windows keep queues far shorter than this, however slow the link.
constexpr Duration kLongWaitForPiece = std::chrono::seconds(1);

Holdup holdup_at(const Source& source, const Peers& peers, Time now) {
  const PeerId peer = source.peer();
  if (peers.is_doubted(peer)) return {kHolder, peer};
  if (source.state == Source::State::kAsked) return {kLink, peer};
  if (!source.granted().empty()) {
    const bool is_late = now - source.granted().front().charge.since() > kLongWaitForPiece;
    return {is_late ? kHolder : kLink, peer};
  }
  return source.ListHook<Want>::is_linked() ? Holdup{kBudget} : Holdup{kRelays, peer};
}

}  // namespace

Holdup FetchWaiter::holdup() const { return fetch_->holdup(); }

// While any source delivers, the others are not what the fetch waits for.
Holdup Fetch::holdup() const {
  Holdup worst;
  for (const Source& source : sources_) {
    const Holdup holdup = holdup_at(source, tools_.peers, tools_.context.now);
    if (holdup.kind == kLink) return holdup;
    worst.consider(holdup);
  }
  if (!search_) return worst;
  const PeerId owner_node = tools_.leases.node_of(ref_.id.owner);
  if (search_->unanswered_for() > 0) return {kOwner, owner_node};
  return worst ? worst : Holdup{kHolder, tools_.peers.id_of(loss_.node)};
}

}  // namespace plasmid
