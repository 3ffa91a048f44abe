#include "transfer/push_queues.h"

#include <algorithm>

namespace plasmid {
namespace {

// A destination reserves room for what is offered, so no more is offered than keeps a link busy.
constexpr std::uint64_t kMostOfferedBytes = 32 * kMiB;
// Ends a push whose destination always answers and never stays connected for long enough.
constexpr std::uint32_t kMostResets = 100;

}  // namespace

void PushQueues::start(const std::shared_ptr<PushOrder>& order) {
  queued_ += order->items.size();
  for (std::size_t index = 0; index < order->items.size(); ++index) {
    const PeerId to = order->items[index].to;
    Queue& queue = find_or_make(queues_, to, to);
    queue.entries.push_back({order, index});
    enlist(changed_, queue);
    if (queue.wait) continue;
    queue.wait.emplace(peers_, to);
    active_.push_back(queue);
  }
}

void PushQueues::cancel(PushOrder& order) {
  if (order.settled == order.items.size() || std::exchange(order.cancelled, true)) return;
  Set<PeerId> destinations;
  for (PushOrder::Item& item : order.items) {
    item.staged = {};
    destinations.insert(item.to);
  }
  for (const PeerId to : destinations) {
    Queue& queue = *queues_.at(to);
    for (std::size_t i = 0; i < queue.offered; ++i) {
      if (queue.entries[i].order.get() != &order) continue;
      peers_.send(to, wire::Withdraw{queue.settled_on_link + i});
    }
    erase_void(queue);
  }
}

void PushQueues::erase_void(Queue& queue) {
  const auto unoffered = queue.entries.begin() + static_cast<std::ptrdiff_t>(queue.offered);
  const auto kept = std::remove_if(unoffered, queue.entries.end(), std::mem_fn(&Entry::is_void));
  queued_ -= queue.entries.end() - kept;
  queue.entries.erase(kept, queue.entries.end());
  note_if_empty(queue);
}

bool PushQueues::on_stored(PeerId peer, const wire::Stored& stored) {
  Queue* queue = find_stable(queues_, peer);
  if (queue == nullptr || stored.offers > queue->offered) return false;
  queue->window = std::clamp<std::size_t>(stored.window, 1, wire::kMostOffers);
  for (std::uint32_t i = 0; i < stored.offers; ++i) settle_offered(*queue, {});
  return true;
}

bool PushQueues::on_refused(PeerId peer, const wire::Refused& refused) {
  Queue* queue = find_stable(queues_, peer);
  if (queue == nullptr || queue->offered == 0 || !refused.failure) return false;
  // It gave up on this node during a pause or a cut, and should be offered everything afresh.
  const Failure& why = refused.failure;
  const Pin& staged = queue->entries.front().item().staged;
  const bool took_us_for_dead =
      why.node == context_.settings.self && why.is_silence() &&
      (why.code == ErrorCode::kObjectLost || (staged && !staged->is_dropped()));
  if (took_us_for_dead) return false;
  settle_offered(*queue, why);
  return true;
}

void PushQueues::on_full(PeerId peer, const wire::Full& full) {
  Queue* queue = find_stable(queues_, peer);
  if (queue == nullptr) return;
  const Failure failure{ErrorCode::kStoreFull, Cause::kNoRoom, peers_.address(peer)};
  for (std::size_t i = full.offer - queue->settled_on_link; i < queue->entries.size(); ++i) {
    if (queue->entries[i].is_void() || queue->entries[i].order->keep == wire::Keep::kCache)
      continue;
    if (i < queue->offered) peers_.send(peer, wire::Withdraw{queue->settled_on_link + i});
    settle(queue->entries[i], failure);
  }
  erase_void(*queue);
}

void PushQueues::settle_offered(Queue& queue, const Failure& failure) {
  --queue.offered;
  queue.offered_bytes -= queue.entries.front().item().ref.size;
  ++queue.settled_on_link;
  queue.resets = 0;
  settle(queue.entries.front(), failure);
  queue.entries.pop_front();
  --queued_;
  enlist(changed_, queue);
  note_if_empty(queue);
}

void PushQueues::settle(Entry& entry, const Failure& failure) {
  if (std::exchange(entry.is_settled, true)) return;
  entry.item().failure = failure;
  entry.item().staged = {};
  PushOrder& order = *entry.order;
  if (++order.settled == order.items.size() && !order.cancelled) order.on_done();
}

void PushQueues::note_if_empty(Queue& queue) {
  if (!queue.entries.empty()) return;
  queue.ListHook<Active>::unlink();
  queue.wait.reset();
  queue.window = kFirstWindow;
  queue.resets = 0;
}

// What was not settled is offered again, in the same order.
void PushQueues::on_reset(PeerId peer) {
  Queue* queue = find_stable(queues_, peer);
  if (queue == nullptr) return;
  queue->offered = queue->offered_bytes = queue->settled_on_link = 0;
  queue->window = kFirstWindow;
  if (++queue->resets == kMostResets) fail_older_than(*queue, 0);
  enlist(changed_, *queue);
  erase_void(*queue);
}

// Each push gets its full time, so one begun just after a heal is not failed for what went before.
std::vector<PeerId> PushQueues::tick() {
  std::vector<PeerId> silent;
  for (Queue& queue : active_) {
    if (peers_.is_given_up(queue.peer) && fail_older_than(queue, kGiveUpAfter)) {
      silent.push_back(queue.peer);
    }
  }
  return silent;
}

// True if there were any.
bool PushQueues::fail_older_than(Queue& queue, Ticks age) {
  const Failure failure = peers_.failure(ErrorCode::kNodeUnreachable, queue.peer);
  bool any = false;
  for (Entry& entry : queue.entries) {
    if (entry.is_settled || context_.ticks - entry.order->since < age) continue;
    settle(entry, failure);
    any = true;
  }
  return any;
}

void PushQueues::flush() {
  while (!changed_.empty()) offer_more(take_front(changed_));
}

void PushQueues::offer_more(Queue& queue) {
  const std::size_t most = std::min(queue.window, queue.entries.size());
  // Two are always allowed, so that the link does not rest between large objects.
  while (queue.offered < most && (queue.offered < 2 || queue.offered_bytes < kMostOfferedBytes)) {
    const Entry& entry = queue.entries[queue.offered++];
    const PushOrder::Item& item = entry.item();
    queue.offered_bytes += item.ref.size;
    const Copy* copy = store_.find(item.ref.id);
    const bool held = copy != nullptr && copy->is_whole();
    peers_.send(queue.peer, wire::Offer{item.ref, held ? 1U : 0U, entry.order->keep});
  }
}

}  // namespace plasmid
