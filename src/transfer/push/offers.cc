// How many of a queue's objects are offered at once, and whether their bytes go with them.
#include "transfer/flow/sender.h"
#include "transfer/push/push_queues.h"

namespace plasmid {
namespace {

// A destination reserves room for what is offered, so no more is offered than keeps a link busy.
constexpr std::uint64_t kMostOfferedBytes = 32 * kMiB;
// What the queues to one destination share until it has said how many offers it can take.
constexpr std::size_t kFirstWindow = 64;

// The destination of any other offer may well have the object, or may take long to find room.
bool is_new_there(const PushOrder& order) {
  using enum wire::Keep;
  return order.keep == kScattered ||
         (order.occasion.is_for_put && order.keep != kPromoted && order.keep != kVouch);
}

}  // namespace

// Bytes go with their offers only if all that wait can, since one grant costs the same frames as
// many.
std::uint32_t PushQueues::plan_offers(const Queue& queue) const {
  if (queue.waiting.empty() || queue.waiting.size() * wire::credit_for(0) > wire::kMostCredit)
    return wire::Offer::kHeld;
  const Ref& first = queue.waiting.front().item().ref;
  // A put's own node still has it staged.
  if (queue.key.keep != wire::Keep::kScattered && first.owner_node == peers_.address(queue.to.peer))
    return wire::Offer::kHeld;
  std::uint64_t credit = 0;
  for (const Entry& entry : queue.waiting) {
    const std::uint64_t size = entry.item().ref.size;
    credit += wire::credit_for(size);
    if (!is_new_there(*entry.order) || entry.was_offered || !Layout(size).is_small() ||
        credit > wire::kMostCredit) {
      return wire::Offer::kHeld;
    }
  }
  return sender_.plan_offers(queue.to.peer, credit, !first.is_of_job());
}

// A queue takes at most half of the offers that the others leave, so those that are stuck leave
// some for the rest.
void PushQueues::offer_more(Queue& queue) {
  if (defer(queue)) return;
  Destination& to = queue.to;
  const std::uint32_t held = plan_offers(queue);
  const std::size_t first_window =
      held == wire::Offer::kWithBytes
          ? wire::kMostOffers
          : std::max(kFirstWindow / to.queue_count, wire::kFewestOffersOfQueue);
  const std::size_t window = queue.window.value_or(first_window);
  while (!queue.waiting.empty() && queue.offered.size() < window) {
    if (queue.waiting.front().is_closed) {
      queue.waiting.pop_front();
      --queued_;
      continue;
    }
    if (!queue.offered.empty() && to.offered >= wire::kMostLastingOffers) return;
    if (to.offered + queue.offered.size() >= wire::kMostOffers) {
      if (queue.offered.empty()) enlist(to.starved, queue);
      return;
    }
    // Two are always allowed, so that the link does not rest between large objects.
    if (queue.offered.size() >= 2 && queue.offered_bytes >= kMostOfferedBytes) return;
    if (queue.offered.empty()) queue.offered_at = context_.now;
    Entry& entry = queue.offered.push_back(std::move(queue.waiting.front()));
    queue.waiting.pop_front();
    entry.number = queue.next_number++;
    entry.is_lent = to.offered - to.lent >= wire::kMostLastingOffers;
    if (entry.is_lent) ++to.lent;
    ++to.offered;
    const PushOrder::Item& item = entry.item();
    queue.offered_bytes += item.ref.size;
    if (queue.key.keep == wire::Keep::kScattered) {
      to.scattered_bytes += item.ref.size;
      peers_.note_scatter(kSelf);
    }
    const wire::Offer offer{item.ref,
                            holds(item.ref) ? held : 0U,
                            entry.order->keep,
                            queue.id,
                            entry.number,
                            age_ms(*entry.order),
                            std::exchange(entry.was_offered, true),
                            entry.order->occasion.follows_loss,
                            entry.order->occasion.is_for_put,
                            entry.order->occasion.is_chained,
                            entry.order->is_handover,
                            entry.order->resort,
                            entry.order->occasion.call};
    offer.held == wire::Offer::kWithBytes ? sender_.offer_with_bytes(to.peer, offer)
                                          : peers_.send(to.peer, offer);
  }
}

}  // namespace plasmid
