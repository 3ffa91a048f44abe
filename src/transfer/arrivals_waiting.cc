// The part of Arrivals that tells senders which of their primaries are waiting for room.
#include "transfer/arrivals.h"

namespace plasmid {

// At every tick, since only the sender knows what has joined the queue beyond its offers.
void Arrivals::tell_of_wait(OfferQueue& queue) {
  if (!queue.waits_for_room() || queue.id == wire::QueueId::kPushes) return;
  const wire::Offer& offer = queue.offers[queue.started].offer;
  const bool is_short_of_offers = senders_.at(queue.peer)->offers > wire::kMostLastingOffers;
  if (!wire::is_placement(offer.keep) && !is_short_of_offers) return;
  if (std::exchange(queue.waited, offer.number) == offer.number) send_waiting(queue);
}

void Arrivals::tell_of_stall() {
  const Duration stalled = admission_.stalled_for(Admission::Rank::kPush, store_.capacity());
  if (stalled < context_.settings.full_timeout / 8) return;
  for (auto& [peer, sender] : senders_) {
    for (auto& [id, queue] : sender->queues) {
      if (queue.waits_for_room() && id != wire::QueueId::kPushes) send_waiting(queue);
    }
  }
}

bool Arrivals::has_calls_waiting_for_room() const {
  for (const auto& [peer, sender] : senders_) {
    for (const auto& [id, queue] : sender->queues) {
      if (queue.waits_for_room() && queue.offers[queue.started].may_be_for_a_call()) return true;
    }
  }
  return false;
}

void Arrivals::send_waiting(const OfferQueue& queue) {
  peers_.send(queue.peer, wire::Waiting{queue.offers[queue.started].offer.number, queue.id,
                                        admission_.obtainable_by_spilling()});
}

}  // namespace plasmid
