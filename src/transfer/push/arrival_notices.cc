// The part of Arrivals that tells senders and owners how their offers fare.
#include <ranges>

#include "transfer/push/arrivals.h"

namespace plasmid {

// A drain gives up when nothing moves, and the draining node may have no part in the transfer.
void Arrivals::tell_of_progress(OfferQueue& queue) {
  if (queue.offers.empty()) return;
  const Arrival& front = queue.offers.front();
  const ObjectId& id = front.offer.ref.id;
  const Pin copy = front.image ? store_.pin(id) : front.copy;
  if (!wire::is_placement(front.offer.keep) || !copy) return;
  const std::uint64_t hashed = front.recheck ? front.recheck->checked_blocks() : 0;
  const std::pair progress{id, copy->arrived_bytes() + hashed * copy->layout().block_size()};
  if (std::exchange(queue.told, progress) == progress) return;
  if (front.offer.is_handover != 0) {
    return peers_.send(queue.peer, wire::Advanced{{id.owner}, id.number, progress.second});
  }
  peers_.send(
      queue.peer,
      wire::Advancing{{id.owner}, id.number, progress.second, is_over_quota(*copy) ? 1U : 0U});
}

// A last copy in memory must not wait behind these for its promotion, since it can be evicted.
// Spilled cache keeps its place, for the sake of its pin.
void Arrivals::tell_of_stalled_disk(OfferQueue& queue, std::size_t first) {
  if (!spill_buffers_.has_stalled()) return;
  for (Arrival& arrival : queue.offers | std::views::drop(first)) {
    const Pin& copy = arrival.copy;
    if (!wire::is_placement(arrival.offer.keep) || !copy || !copy->storage().is_spilled()) continue;
    if (!copy->host().must_be_kept() || std::exchange(arrival.needs_disk, true)) continue;
    peers_.send(queue.peer, wire::NeedsDisk{arrival.offer.number, queue.id});
  }
}

// Their turn to be refused may never come.
void Arrivals::tell_of_failures(const OfferQueue& queue) {
  if (!queue.waits_for_room() || queue.id != wire::QueueId::kPushes) return;
  for (const Arrival& arrival : queue.offers | std::views::drop(queue.started + 1)) {
    if (!arrival.outcome || arrival.outcome->code == ErrorCode::kCancelled) continue;
    peers_.send(queue.peer, wire::Failed{arrival.offer.number, *arrival.outcome});
  }
}

}  // namespace plasmid
