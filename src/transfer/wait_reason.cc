#include "transfer/wait_reason.h"

#include "transfer/fetch.h"

namespace plasmid {
namespace {

using enum WaitReason::Kind;

// Windows keep queues far shorter than this, however slow the link.
constexpr Duration kLongWaitForPiece = std::chrono::seconds(1);

WaitReason reason_at(const Source& source, const Peers& peers, Time now) {
  const PeerId peer = source.peer();
  if (peers.is_doubted(peer)) return {kHolder, peer};
  if (source.state == Source::State::kAsked) return {kLink, peer};
  if (!source.granted().empty()) {
    const bool is_late = now - source.granted().front().charge.since() > kLongWaitForPiece;
    return {is_late ? kHolder : kLink, peer};
  }
  return source.ListHook<Want>::is_linked() ? WaitReason{kBudget} : WaitReason{kRelays, peer};
}

}  // namespace

WaitReason FetchWaiter::wait_reason() const { return fetch_->wait_reason(); }

// While any source delivers, the others are not what the fetch waits for.
WaitReason Fetch::wait_reason() const {
  WaitReason worst;
  for (const Source& source : sources_) {
    const WaitReason reason = reason_at(source, tools_.peers, tools_.context.now);
    if (reason.kind == kLink) return reason;
    worst.consider(reason);
  }
  if (!search_) return worst;
  const PeerId owner_node = tools_.leases.node_of(ref_.id.owner);
  if (search_->unanswered_for() > 0) return {kOwner, owner_node};
  return worst ? worst : WaitReason{kHolder, tools_.peers.id_of(loss_.node)};
}

}  // namespace plasmid
