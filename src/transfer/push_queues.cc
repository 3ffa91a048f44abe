#include "transfer/push_queues.h"

#include <algorithm>

namespace plasmid {
namespace {

// A destination reserves room for what is offered, so no more is offered than keeps a link busy.
constexpr std::uint64_t kMostOfferedBytes = 32 * kMiB;

}  // namespace

void PushQueues::start(const std::shared_ptr<PushOrder>& order) {
  queued_ += order->items.size();
  for (std::size_t index = 0; index < order->items.size(); ++index) {
    const PeerId to = order->items[index].to;
    Queue& queue = find_or_make(queues_, to, to);
    queue.waiting.push_back({order, index});
    enlist(changed_, queue);
    if (queue.watch) continue;
    queue.watch.emplace(detector_, Party{to});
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
    Queue* queue = find_stable(queues_, to);
    if (queue == nullptr) continue;  // The order was never started.
    for (const Entry& entry : queue->offered) {
      if (entry.order.get() == &order) peers_.send(to, wire::Withdraw{entry.number});
    }
    queue->has_cancelled = true;
    enlist(changed_, *queue);
  }
}

void PushQueues::abandon(PushOrder& order) {
  order.abandoned = std::make_unique<wire::BacklogShare>(
      abandoned_bytes_, wire::backlog_of(order.items.size() * sizeof(Ref)));
}

bool PushQueues::is_clogged(PeerId to) const {
  const Queue* queue = has_too_many_abandoned() ? find_stable(queues_, to) : nullptr;
  return queue != nullptr && queue->waiting.size() >= context_.settings.long_push_queue;
}

void PushQueues::erase_void(Queue& queue) {
  queue.has_cancelled = false;
  queued_ -= std::erase_if(queue.waiting, std::mem_fn(&Entry::is_void));
  note_if_empty(queue);
}

bool PushQueues::on_stored(PeerId peer, const wire::Stored& stored) {
  Queue* queue = find_stable(queues_, peer);
  if (queue == nullptr || stored.offers > queue->offered.size()) return false;
  queue->window = std::clamp<std::size_t>(stored.window, 1, wire::kMostOffers);
  for (std::uint32_t i = 0; i < stored.offers; ++i) settle_offered(*queue, {});
  return true;
}

bool PushQueues::on_refused(PeerId peer, const wire::Refused& refused) {
  Queue* queue = find_stable(queues_, peer);
  if (queue == nullptr || queue->offered.empty() || !refused.failure) return false;
  // The destination shows nothing after a refusal until it has heard these, so the order holds.
  if (takes_us_for_dead(queue->offered.front(), refused.failure)) {
    for (const Entry& entry : queue->offered) peers_.send(peer, wire::Withdraw{entry.number});
    start_over(*queue);
  }
  if (refused.failure.code != ErrorCode::kCancelled) peers_.send(peer, wire::Noted{});
  settle_offered(*queue, refused.failure);
  return true;
}

// The destination gave up on this node during a pause or a partition. That is no reason for the
// push to fail.
bool PushQueues::takes_us_for_dead(const Entry& entry, const Failure& why) const {
  if (entry.is_void() || why.node != context_.settings.self || !why.is_silence()) return false;
  const Pin& staged = entry.item().staged;
  return why.code == ErrorCode::kObjectLost || (staged && !staged->is_dropped());
}

// What is on offer will be offered again, in the same order.
void PushQueues::start_over(Queue& queue) {
  queue.waiting.insert(queue.waiting.begin(), queue.offered.begin(), queue.offered.end());
  queued_ += queue.offered.size();
  for (Entry& entry : queue.offered) entry.is_closed = true;
  if (queue.restarts.count(context_.ticks)) fail_if(queue, [](Time /*since*/) { return true; });
  enlist(changed_, queue);
  erase_void(queue);
}

void PushQueues::on_full(PeerId peer, const wire::Full& full) {
  Queue* queue = find_stable(queues_, peer);
  if (queue == nullptr) return;
  const Failure failure{ErrorCode::kStoreFull, Cause::kNoRoom, peers_.address(peer)};
  const auto must_not_wait = [](const Entry& entry) {
    return !entry.is_void() && entry.order->keep != wire::Keep::kCache;
  };
  for (Entry& entry : queue->offered) {
    if (entry.number < full.offer || !must_not_wait(entry)) continue;
    peers_.send(peer, wire::Withdraw{entry.number});
    settle(entry, failure);
  }
  for (Entry& entry : queue->waiting) {
    if (must_not_wait(entry)) settle(entry, failure);
  }
  erase_void(*queue);
}

void PushQueues::settle_offered(Queue& queue, const Failure& failure) {
  Entry& entry = queue.offered.front();
  queue.offered_bytes -= entry.item().ref.size;
  if (!entry.is_closed) queue.restarts = {};
  settle(entry, failure);
  queue.offered.pop_front();
  --queued_;
  enlist(changed_, queue);
  note_if_empty(queue);
}

void PushQueues::settle(Entry& entry, const Failure& failure) {
  if (std::exchange(entry.is_closed, true)) return;
  entry.item().failure = failure;
  entry.item().staged = {};
  PushOrder& order = *entry.order;
  if (order.keep == wire::Keep::kCache) last_push_ended_ = context_.now;
  if (++order.settled == order.items.size() && !order.cancelled) order.on_done();
}

void PushQueues::note_if_empty(Queue& queue) {
  if (!queue.offered.empty() || !queue.waiting.empty()) return;
  queue.ListHook<Active>::unlink();
  queue.watch.reset();
  queue.window = kFirstWindow;
  queue.restarts = {};
}

void PushQueues::on_progress(PeerId peer) {
  if (Queue* queue = find_stable(queues_, peer)) queue->restarts = {};
}

void PushQueues::on_reset(PeerId peer) {
  Queue* queue = find_stable(queues_, peer);
  if (queue == nullptr) return;
  start_over(*queue);
  queued_ -= queue->offered.size();
  queue->offered.clear();
  queue->offered_bytes = queue->next_number = 0;
  queue->window = kFirstWindow;
  note_if_empty(*queue);
}

// A refused connection does not fail a push early, since a push to a node that restarts in time
// still succeeds.
std::vector<PeerId> PushQueues::tick() {
  std::vector<PeerId> silent;
  for (Queue& queue : active_) {
    const auto is_due = [&](Time since) { return detector_.has_timed_out(queue.peer, since); };
    if (is_due(Time::min()) && fail_if(queue, is_due)) silent.push_back(queue.peer);
  }
  return silent;
}

// Fails the pushes whose start time satisfies `is_due`. True if there were any.
template <class Predicate>
bool PushQueues::fail_if(Queue& queue, Predicate is_due) {
  const Failure failure = detector_.blame(ErrorCode::kNodeUnreachable, queue.peer);
  bool any = false;
  for (auto* entries : {&queue.offered, &queue.waiting}) {
    for (Entry& entry : *entries) {
      if (entry.is_closed || !is_due(entry.order->since)) continue;
      settle(entry, failure);
      any = true;
    }
  }
  return any;
}

void PushQueues::flush() {
  while (!changed_.empty()) offer_more(take_front(changed_));
}

void PushQueues::offer_more(Queue& queue) {
  if (queue.has_cancelled) erase_void(queue);
  while (!queue.waiting.empty() && queue.offered.size() < queue.window) {
    // Two are always allowed, so that the link does not rest between large objects.
    if (queue.offered.size() >= 2 && queue.offered_bytes >= kMostOfferedBytes) return;
    Entry& entry = queue.offered.emplace_back(std::move(queue.waiting.front()));
    queue.waiting.pop_front();
    entry.number = queue.next_number++;
    const PushOrder::Item& item = entry.item();
    queue.offered_bytes += item.ref.size;
    const Copy* copy = store_.find(item.ref.id);
    const bool held = copy != nullptr && copy->is_whole();
    peers_.send(queue.peer, wire::Offer{item.ref, held ? 1U : 0U, entry.order->keep});
  }
}

}  // namespace plasmid
