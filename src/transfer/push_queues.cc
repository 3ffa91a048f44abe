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
    queue.active_since = context_.ticks;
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
    const auto unoffered = queue.entries.begin() + static_cast<std::ptrdiff_t>(queue.offered);
    const auto kept = std::remove_if(unoffered, queue.entries.end(),
                                     [](const Entry& entry) { return entry.order->cancelled; });
    queued_ -= queue.entries.end() - kept;
    queue.entries.erase(kept, queue.entries.end());
    note_if_empty(queue);
  }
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
  const bool took_us_for_dead =
      why.node == context_.settings.self && why.is_silence() &&
      (why.code == ErrorCode::kObjectLost || queue->entries.front().item().staged);
  if (took_us_for_dead) return false;
  settle_offered(*queue, why);
  return true;
}

void PushQueues::settle_offered(Queue& queue, const Failure& failure) {
  --queue.offered;
  queue.offered_bytes -= queue.entries.front().item().ref.size;
  ++queue.settled_on_link;
  queue.resets = 0;
  settle(queue.entries.front(), failure);
  queue.entries.pop_front();
  enlist(changed_, queue);
  note_if_empty(queue);
}

void PushQueues::settle(const Entry& entry, const Failure& failure) {
  --queued_;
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
  queued_ -=
      std::erase_if(queue->entries, [](const Entry& entry) { return entry.order->cancelled; });
  if (++queue->resets == kMostResets) fail_all(*queue);
  enlist(changed_, *queue);
  note_if_empty(*queue);
}

std::vector<PeerId> PushQueues::tick() {
  std::vector<PeerId> silent;
  for (Queue& queue : active_) {
    const Ticks waited = context_.ticks - queue.active_since;
    if (std::min(peers_.silence(queue.peer), waited) < kGiveUpAfter) continue;
    fail_all(queue);
    silent.push_back(queue.peer);
  }
  return silent;
}

void PushQueues::fail_all(Queue& queue) {
  const Failure failure = peers_.failure(ErrorCode::kNodeUnreachable, queue.peer);
  for (const Entry& entry : std::exchange(queue.entries, {})) settle(entry, failure);
  queue.offered = 0;
}

void PushQueues::flush() {
  while (!changed_.empty()) offer_more(take_front(changed_));
}

void PushQueues::offer_more(Queue& queue) {
  const std::size_t most = std::min(queue.window, queue.entries.size());
  // Two are always allowed, so that the link does not rest between large objects.
  while (queue.offered < most && (queue.offered < 2 || queue.offered_bytes < kMostOfferedBytes)) {
    const PushOrder::Item& item = queue.entries[queue.offered++].item();
    queue.offered_bytes += item.ref.size;
    const Copy* copy = store_.find(item.ref.id);
    const bool held = copy != nullptr && copy->is_whole();
    peers_.send(queue.peer, wire::Offer{item.ref, held ? 1U : 0U, item.staged ? 1U : 0U});
  }
}

}  // namespace plasmid
