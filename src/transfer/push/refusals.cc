// The reasons for which Arrivals does not take an object as a primary, or not yet.
#include "transfer/push/arrivals.h"

namespace plasmid {

// A founder that is its home's partner has the object staged, which is not yet room to keep it.
const Copy* Arrivals::copy_with_room(const Arrival& arrival) const {
  const Copy* copy = store_.find(arrival.offer.ref.id);
  return copy != nullptr && copy->staged && arrival.is_forwarded() ? nullptr : copy;
}

void Arrivals::take_booked_room(Arrival& arrival) {
  const wire::Offer& offer = arrival.offer;
  if (arrival.outcome || context_.draining || !arrival.may_be_for_a_call()) return;
  if (copy_with_room(arrival) != nullptr) return;
  const OwnerId owner = offer.ref.id.owner;
  const std::uint64_t bytes = Layout(offer.ref.size).footprint();
  const bool is_scattered = offer.keep == wire::Keep::kScattered;
  if (is_scattered && offer.call == 0) return;
  if (is_scattered ? bookings_.take(arrival.queue.peer, offer.call,
                                    bookings_.tenants().tenant_of(owner), bytes)
                   : bookings_.take_for_copy(owner, bytes)) {
    bookings_.charge(arrival.charge, bytes);
  } else if (is_scattered) {
    arrival.outcome = failure_here(ErrorCode::kStoreFull, Cause::kNotBooked);
  }
}

// A repair or a drain may take booked room, since it saves what exists already.
std::uint64_t Arrivals::overdraft(const Arrival& arrival) const {
  const Ref& ref = arrival.offer.ref;
  if (arrival.charge || !arrival.may_be_for_a_call() || store_.find(ref.id) != nullptr) return 0;
  return bookings_.overdraft(Layout(ref.size).footprint());
}

std::uint64_t Arrivals::room_for(const Arrival& arrival) const {
  const std::uint64_t bytes = Layout(arrival.offer.ref.size).footprint();
  const bool leaves_headroom =
      arrival.is_primary() && arrival.offer.resort != wire::Resort::kPastHeadroom;
  return leaves_headroom ? admission_.with_headroom(bytes) : bytes;
}

std::uint64_t Arrivals::lacking_for(const Arrival& arrival) const {
  const Ref& ref = arrival.offer.ref;
  if (store_.find(ref.id) != nullptr) return 0;
  if (const std::uint64_t lacking = overdraft(arrival)) return lacking;
  const std::uint64_t wanted = room_for(arrival);
  return wanted - std::min(wanted, store_.obtainable());
}

// A draining node asks the members in turn, and another may have room by now.
void Arrivals::end_wait_of_handover(OfferQueue& queue) {
  if (!queue.waits_for_room()) return;
  Arrival& first = queue.offers[queue.started];
  if (first.offer.is_handover == 0) return;
  const std::uint64_t bytes = room_for(first);
  const bool awaits_disk =
      bytes > store_.obtainable() && bytes <= admission_.obtainable_within_limit();
  if (++first.waited_for < (awaits_disk ? kTicksPerTimeout : kBriefly)) return;
  promotion_gate_.on_declined(bytes);
  queue.give_up();
}

// Cache that the offer had counted on is sheltered, and its owners are late. Only an offer that is
// meant to wait goes on waiting.
void Arrivals::end_wait_for_answers(OfferQueue& queue) {
  if (!queue.waits_for_room()) return;
  Arrival& first = queue.offers[queue.started];
  const wire::Keep keep = first.offer.keep;
  if (first.outcome || !wire::is_placement(keep) || keep == wire::Keep::kReplica) return;
  if (!promotion_gate_.is_doubt_in_the_way(room_for(first))) return;
  promotion_gate_.on_declined(room_for(first));
  first.on_fetched(failure_here(ErrorCode::kStoreFull, Cause::kCrowded));
}

// At every tick, since only the sender knows what has joined the queue beyond its offers.
void Arrivals::tell_of_wait(OfferQueue& queue) {
  if (!queue.waits_for_room() || queue.id == wire::QueueId::kPushes) return;
  const wire::Offer& offer = queue.offers[queue.started].offer;
  const bool is_short_of_offers = senders_.at(queue.peer)->offers > wire::kMostLastingOffers;
  if (!wire::is_placement(offer.keep) && !is_short_of_offers) return;
  if (std::exchange(queue.waited, offer.number) != offer.number) return;
  peers_.send(queue.peer,
              wire::Waiting{offer.number, queue.id, admission_.obtainable_by_spilling()});
}

// Why to refuse a primary at once, so that its owner places it elsewhere instead of waiting.
Failure Arrivals::decline(const Arrival& arrival) const {
  if (!arrival.is_primary()) return {};
  if (context_.draining) return failure_here(ErrorCode::kNodeUnreachable, Cause::kDraining);
  const Ref& ref = arrival.offer.ref;
  const Copy* copy = store_.find(ref.id);
  const wire::Keep keep = arrival.offer.keep;
  if ((keep == wire::Keep::kPromoted && copy == nullptr) ||
      (keep == wire::Keep::kVouch && (copy == nullptr || !copy->primary))) {
    return failure_here(ErrorCode::kObjectLost, Cause::kNoCopy);
  }
  if (copy != nullptr && store_.is_fetched_anew(*copy)) {
    return failure_here(ErrorCode::kObjectLost, Cause::kDiskFailed);
  }
  const bool may_go_elsewhere = keep == wire::Keep::kIfRoomy || keep == wire::Keep::kPromoted;
  if (may_go_elsewhere && relief_.is_giving_up(ref.id))
    return failure_here(ErrorCode::kStoreFull, Cause::kFull);
  return keep == wire::Keep::kVouch ? Failure{} : why_no_room(arrival, copy_with_room(arrival));
}

// A promotion may have been declined while it waited behind the scatter of its object. If the drain
// has been cancelled since, that refusal would cost the home its primary. False if it has no
// outcome.
bool Arrivals::reconsider_after_drain(Arrival& arrival) {
  if (context_.draining || arrival.outcome->cause != Cause::kDraining) return true;
  if (arrival.offer.keep != wire::Keep::kPromoted || decline(arrival)) return true;
  arrival.outcome.reset();
  try_start(arrival);
  return arrival.outcome.has_value();
}

// A scatter has no other node to go to, and a last copy is retained even if it is refused.
Failure Arrivals::why_no_room(const Arrival& arrival, const Copy* copy) const {
  const wire::Offer& offer = arrival.offer;
  if (offer.keep == wire::Keep::kScattered || offer.keep == wire::Keep::kPromoted) return {};
  const std::uint64_t bytes = Layout(offer.ref.size).footprint();
  if (offer.resort == wire::Resort::kNone && (copy == nullptr || !copy->primary) &&
      !store_.is_within_quota(offer.ref.id.owner, bytes)) {
    return failure_here(ErrorCode::kStoreFull, Cause::kOverQuota);
  }
  if (offer.keep == wire::Keep::kReplica || arrival.charge) return {};
  const std::uint64_t room = admission_.obtainable_within_limit() + admission_.awaited_cache();
  if (copy == nullptr && room < room_for(arrival)) {
    const bool is_in_use = offer.keep == wire::Keep::kIfItFits && admission_.fits_unpinned(bytes);
    context_.has_refused_for_room =
        context_.has_refused_for_room || !admission_.fits_unpinned(bytes);
    return failure_here(ErrorCode::kStoreFull, is_in_use ? Cause::kCrowded : Cause::kFull);
  }
  // It would wait for a whole --full-timeout, though another node may have heap to spare.
  const bool is_last_resort = offer.keep == wire::Keep::kIfItFits;
  if (copy == nullptr &&
      !store_.may_have_heap_for(is_last_resort ? arrival.heap_use() : HeapBudget::Use::kSaving)) {
    return failure_here(ErrorCode::kStoreFull, Cause::kFull);
  }
  if (copy == nullptr && arrival.may_be_for_a_call() &&
      bytes > bookings_.spare_for(bookings_.tenants().tenant_of(offer.ref.id.owner))) {
    return failure_here(ErrorCode::kStoreFull, Cause::kCrowded);
  }
  const bool takes_room = copy == nullptr || copy->host().is_cache();
  const bool is_crowded = takes_room && (room < bytes + admission_.readers_share() ||
                                         (offer.keep == wire::Keep::kIfRoomy &&
                                          room < bytes + (store_.capacity() / 2) &&
                                          relief_.is_small_beside_partners_of(offer.ref.home)));
  if (offer.keep == wire::Keep::kIfItFits || !is_crowded) return {};
  return failure_here(ErrorCode::kStoreFull, Cause::kCrowded);
}

// A cached copy may lie in the room that is kept for reading spilled objects back, or in the
// readers' share. A last copy is retained if it is refused, and is taken if it is offered again.
Failure Arrivals::why_not_primary(const Arrival& arrival) const {
  const Copy& copy = *arrival.copy;
  if (context_.draining) return failure_here(ErrorCode::kNodeUnreachable, Cause::kDraining);
  if (copy.is_unreadable()) return failure_here(ErrorCode::kObjectLost, Cause::kDiskFailed);
  if (arrival.offer.keep == wire::Keep::kVouch && !copy.primary) {
    return failure_here(ErrorCode::kObjectLost, Cause::kNoCopy);
  }
  if (arrival.offer.resort == wire::Resort::kNone && is_over_quota(copy)) {
    return failure_here(ErrorCode::kStoreFull, Cause::kOverQuota);
  }
  if (arrival.offer.resort == wire::Resort::kPastHeadroom) return {};
  const bool is_last = arrival.offer.keep == wire::Keep::kPromoted && copy.sheltered;
  const bool may_decline = wire::is_placement(arrival.offer.keep) && !is_last &&
                           (copy.is_visible() || arrival.has_joined) && copy.host().is_cache();
  const bool crowds_readers = arrival.offer.keep == wire::Keep::kPromoted &&
                              admission_.obtainable_by_spilling() < admission_.readers_share();
  if (!may_decline || (!crowds_readers && admission_.leaves_headroom(copy))) return {};
  return failure_here(ErrorCode::kStoreFull, Cause::kCrowded);
}

}  // namespace plasmid
