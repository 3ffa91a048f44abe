#include "transfer/push/push_queues.h"

#include <algorithm>
#include <ranges>

#include "transfer/flow/sender.h"
#include "wire/repair_messages.h"

namespace plasmid {

PushQueues::Key PushQueues::key_of(const PushOrder& order, const PushOrder::Item& item) {
  const auto& [ref, to, staged, failure] = item;
  if (order.keep == wire::Keep::kCache) return {to};
  if (order.keep == wire::Keep::kScattered)
    return {.to = to,
            .keep = order.keep,
            .owner = ref.id.owner,
            .scatter = order.scatter,
            .due = order.due};
  const int size_class = wire::size_class(order.keep, ref.size);
  if (order.occasion.is_chained) return {to, order.keep, {}, 0, {}, size_class};
  return {to, order.keep, ref.id.owner, 0, ref.home, size_class};
}

PushQueues::Queue& PushQueues::queue_for(const Key& key) {
  std::unique_ptr<Queue>& queue = queues_[key];
  if (queue) return *queue;
  Destination& to = find_or_make(destinations_, key.to, detector_, key.to);
  const auto id = key == Key{key.to} ? wire::QueueId::kPushes : wire::QueueId{++last_queue_id_};
  queue = std::make_unique<Queue>(to, key, id);
  by_id_.emplace(std::pair(key.to, id), queue.get());
  to.queues.push_back(*queue);
  if (key.keep == wire::Keep::kScattered) to.scatters.push_back(*queue);
  ++to.queue_count;
  if (id == wire::QueueId::kPushes) of_pushes_.push_back(*queue);
  return *queue;
}

PushQueues::Queue* PushQueues::find_queue(PeerId peer, wire::QueueId id) const {
  const auto found = by_id_.find({peer, id});
  return found == by_id_.end() ? nullptr : found->second;
}

// Null if it has been settled.
PushQueues::Entry* PushQueues::find_offer(Queue& queue, std::uint64_t number) {
  if (queue.offered.empty()) return nullptr;
  const std::uint64_t index = number - queue.offered.front().number;
  if (index >= queue.offered.size() || queue.offered[index].is_void()) return nullptr;
  return &queue.offered[index];
}

// The queue of each object that is being scattered to the peer.
Map<ObjectId, PushQueues::Queue*> PushQueues::scatters_to(PeerId peer) const {
  Map<ObjectId, Queue*> queues;
  Destination* to = find_stable(destinations_, peer);
  if (to == nullptr) return queues;
  for (Queue& queue : to->scatters) {
    for_each_open(queue, [&](Entry& entry, bool) { queues.emplace(entry.item().ref.id, &queue); });
  }
  return queues;
}

void PushQueues::start(const std::shared_ptr<PushOrder>& order) {
  const PeerId to = order->items.front().to;
  if (order->keep == wire::Keep::kCache) {
    order->first_serial = std::exchange(next_serial_, next_serial_ + order->size());
  }
  const bool must_wait = order->keep == wire::Keep::kCache && entering_.contains(to);
  order->intake || must_wait ? entering_[to].push_back(order) : enter(order);
}

Time PushQueues::deadline() const {
  if (entering_.empty()) return review_deferred_at_;
  return std::max(context_.now, last_step_ + Duration(1));
}

// The destinations share one step.
void PushQueues::enter_some() {
  last_step_ = context_.now;
  const std::size_t share = (context_.settings.objects_in_step() / entering_.size()) + 1;
  for (auto& [to, orders] : entering_) {
    for (std::size_t left = share; left > 0 && !orders.empty();) {
      PushOrder& order = *orders.front();
      if (order.intake && !order.cancelled) {
        const auto rest = order.intake->refs.items().subspan(order.items.size());
        for (const Ref& ref : rest | std::views::take(left)) order.items.push_back({ref, to});
        if (order.items.size() == order.size()) order.intake.reset();
      }
      left -= std::min(left, order.items.size() - order.entered);
      if (!order.cancelled) enter(orders.front());
      if (!order.intake || order.cancelled) orders.pop_front();
    }
  }
  std::erase_if(entering_, [](const auto& entry) { return entry.second.empty(); });
}

// An owner may ask a home to confirm an object that is still being scattered there. That question
// goes behind the object, or the owner would conclude that the home has no copy.
void PushQueues::enter(const std::shared_ptr<PushOrder>& order) {
  const bool confirms = order->keep == wire::Keep::kPromoted;
  auto scatters = confirms ? scatters_to(order->items.front().to) : Map<ObjectId, Queue*>();
  Queue* last = nullptr;
  for (std::size_t index = order->entered; index < order->items.size(); ++index) {
    const PushOrder::Item& item = order->items[index];
    const Key key = key_of(*order, item);
    Queue** scatter = confirms ? find_in(scatters, item.ref.id) : nullptr;
    Queue* queue = scatter != nullptr ? *scatter : last;
    if (scatter == nullptr && (last == nullptr || last->key != key)) queue = &queue_for(key);
    queue->waiting.push_back({order, index});
    if (std::exchange(last, queue) == queue) continue;
    if (order->may_pass_over()) watch_for_lateness(*queue);
    enlist(changed_, *queue);
    order->queues.emplace_back(item.to, queue->id);
  }
  std::ranges::sort(order->queues);
  order->queues.erase(std::ranges::unique(order->queues).begin(), order->queues.end());
  queued_ += order->items.size() - order->entered;
  order->entered = order->items.size();
}

void PushQueues::cancel(PushOrder& order) {
  if (order.settled == order.size() || std::exchange(order.cancelled, true)) return;
  if (order.keep != wire::Keep::kCache) {
    for (PushOrder::Item& item : order.items) item.staged = {};
  } else {
    stop_monitoring(order.items.front().to, order.first_serial, order.size());
  }
  for (const auto& [peer, id] : order.queues) {
    Queue* queue = find_queue(peer, id);
    if (queue == nullptr) continue;
    for (const Entry& entry : queue->offered) {
      if (entry.order.get() == &order) withdraw(*queue, entry);
    }
    queue->has_cancelled = true;
    enlist(changed_, *queue);
  }
}

void PushQueues::withdraw(const Queue& queue, const Entry& entry) {
  peers_.send(queue.to.peer, wire::Withdraw{entry.number, queue.id});
}

void PushQueues::abandon(PushOrder& order) {
  order.abandoned = std::make_unique<wire::BacklogShare>(
      abandoned_bytes_, wire::backlog_of(order.size() * sizeof(Ref)));
}

bool PushQueues::is_clogged(PeerId to) const {
  const Queue* queue = has_too_many_abandoned() ? find_queue(to, wire::QueueId::kPushes) : nullptr;
  return queue != nullptr && queue->waiting.size() >= context_.settings.long_push_queue;
}

Time PushQueues::last_push_ended(PeerId to) const {
  const Destination* destination = find_stable(destinations_, to);
  return destination == nullptr ? Time() : destination->last_push_ended;
}

void PushQueues::erase_void(Queue& queue) {
  queue.has_cancelled = false;
  queued_ -= std::erase_if(queue.waiting, std::mem_fn(&Entry::is_void));
  enlist(changed_, queue);
}

void PushQueues::erase_if_empty(Queue& queue) {
  if (!queue.offered.empty() || !queue.waiting.empty()) return;
  Destination& to = queue.to;
  by_id_.erase({to.peer, queue.id});
  queues_.erase(Key(queue.key));
  if (--to.queue_count == 0) destinations_.erase(PeerId{to.peer});
}

bool PushQueues::on_stored(PeerId peer, const wire::Stored& stored) {
  Queue* queue = find_queue(peer, stored.queue);
  if (queue == nullptr || stored.offers > queue->offered.size()) return false;
  // Its pieces may have needed no Ack. A slow answer may have waited for room, and not on its way.
  if (context_.now - queue->offered_at < context_.length_of(1) / 2)
    detector_.on_proof({peer}, queue->offered_at);
  queue->window = std::max<std::size_t>(stored.window, 1);
  for (std::uint32_t i = 0; i < stored.offers; ++i) settle_offered(*queue, {});
  return true;
}

bool PushQueues::on_refused(PeerId peer, const wire::Refused& refused) {
  Queue* queue = find_queue(peer, refused.queue);
  if (queue == nullptr || queue->offered.empty() || !refused.failure) return false;
  if (refused.window != 0) queue->window = refused.window;
  // The destination shows no push after a refusal until it has heard these, so the order holds.
  if (takes_us_for_dead(queue->offered.front(), refused.failure)) {
    for (const Entry& entry : queue->offered) withdraw(*queue, entry);
    start_over(*queue, queue->restarts.count(context_.ticks));
  }
  if (queue->id == wire::QueueId::kPushes && refused.failure.code != ErrorCode::kCancelled) {
    peers_.send(peer, wire::Noted{});
  }
  settle_offered(*queue, refused.failure);
  return true;
}

// The destination gave up on this node during a pause or a partition. That is no reason for the
// push to fail.
bool PushQueues::takes_us_for_dead(const Entry& entry, const Failure& why) const {
  if (entry.is_void() || why.node != context_.settings.self || !why.is_silence()) return false;
  const Staging& staged = entry.item().staged;
  return why.code == ErrorCode::kObjectLost || (staged && !staged->is_dropped());
}

// What is on offer will be offered again, in the same order.
void PushQueues::start_over(Queue& queue, bool gives_up) {
  queue.waiting.insert(queue.waiting.begin(), queue.offered.begin(), queue.offered.end());
  queued_ += queue.offered.size();
  for (Entry& entry : queue.offered) entry.is_closed = true;
  if (gives_up) fail_if(queue, [](const PushOrder& /*order*/) { return true; });
  erase_void(queue);
}

// The objects that fit in the room that is left go on. The others fail now, since each could
// otherwise cost a --full-timeout of its own.
void PushQueues::on_full(PeerId peer, const wire::Full& full) {
  Queue* queue = find_queue(peer, full.queue);
  if (queue == nullptr || queue->id == wire::QueueId::kPushes) return;
  const Entry* first = find_offer(*queue, full.offer);
  if (first == nullptr) return;
  Failure failure{ErrorCode::kStoreFull, Cause::kNoRoom, peers_.address(peer)};
  if (queue->key.keep == wire::Keep::kScattered && full.room / kGranule < UINT32_MAX) {
    failure.too_large = static_cast<std::uint32_t>((full.room / kGranule) + 1);
  }
  const std::uint64_t too_large = first->footprint();
  std::uint64_t room = full.room;
  for_each_open(*queue, [&](Entry& entry, bool is_offered) {
    if (is_offered && entry.number < full.offer) return;
    const std::uint64_t bytes = entry.footprint();
    if (bytes < too_large && bytes <= room) return void(room -= bytes);
    if (is_offered) withdraw(*queue, entry);
    settle(entry, failure);
  });
  erase_void(*queue);
}

// The one that waits keeps its place in the destination's line for room, and its clock.
void PushQueues::on_waiting(PeerId peer, const wire::Waiting& waiting) {
  Queue* queue = find_queue(peer, waiting.queue);
  const Entry* first = queue == nullptr ? nullptr : find_offer(*queue, waiting.offer);
  if (first == nullptr) return;
  if (first->is_lent && first == &queue->offered.front() && !queue->to.starved.empty()) {
    return give_up_turn(*queue);
  }
  if (!wire::is_placement(queue->key.keep)) return;
  Key key = queue->key;
  ++key.passed;
  std::uint64_t room = waiting.room;
  for_each_open(*queue, [&, too_large = first->footprint()](Entry& entry, bool is_offered) {
    if (is_offered && entry.number <= waiting.offer) return;
    if (entry.footprint() >= too_large || entry.footprint() > room) return;
    room -= entry.footprint();
    move_to(queue_for(key), entry);
    if (is_offered) withdraw(*queue, entry);
  });
  erase_void(*queue);
}

void PushQueues::give_up_turn(Queue& queue) {
  for (const Entry& entry : queue.offered) withdraw(queue, entry);
  start_over(queue, false);
  enlist(queue.to.starved, queue);
}

void PushQueues::on_failed(PeerId peer, const wire::Failed& failed) {
  Queue* queue = find_queue(peer, wire::QueueId::kPushes);
  Entry* entry = queue == nullptr ? nullptr : find_offer(*queue, failed.offer);
  if (entry == nullptr || !failed.failure || takes_us_for_dead(*entry, failed.failure)) return;
  withdraw(*queue, *entry);
  settle(*entry, failed.failure);
}

void PushQueues::on_needs_disk(PeerId peer, const wire::NeedsDisk& needs) {
  Queue* queue = find_queue(peer, needs.queue);
  Entry* entry = queue == nullptr ? nullptr : find_offer(*queue, needs.offer);
  if (entry == nullptr || queue->key.needs_disk || !wire::is_placement(entry->order->keep)) return;
  Key key = key_of(*entry->order, entry->item());
  key.needs_disk = true;
  withdraw(*queue, *entry);
  move_to(queue_for(key), *entry);
}

void PushQueues::move_to(Queue& queue, Entry& entry) {
  queue.waiting.push_back(entry);
  entry.is_closed = true;
  ++queued_;
  enlist(changed_, queue);
  auto& queues = entry.order->queues;
  const std::pair place{queue.to.peer, queue.id};
  if (std::ranges::count(queues, place) == 0) queues.push_back(place);
}

void PushQueues::settle_offered(Queue& queue, const Failure& failure) {
  Entry& entry = queue.offered.front();
  queue.offered_bytes -= entry.item().ref.size;
  if (queue.key.keep == wire::Keep::kScattered) {
    queue.to.scattered_bytes -= entry.item().ref.size;
    queue.to.last_scattered = context_.now;
  }
  if (!entry.is_closed) queue.restarts = queue.to.restarts = {};
  settle(entry, failure);
  if (entry.is_lent) --queue.to.lent;
  queue.offered.pop_front();
  --queue.to.offered;
  --queued_;
  enlist(changed_, queue);
}

void PushQueues::settle(Entry& entry, const Failure& failure) {
  if (std::exchange(entry.is_closed, true)) return;
  PushOrder::Item& item = entry.item();
  item.failure = failure;
  // The destination may have forgotten the mismatch, or never have seen it. Its search for another
  // copy may also have met a caller that was paused.
  const bool found_none =
      failure.code == ErrorCode::kObjectLost || failure.code == ErrorCode::kOwnerDied;
  if (found_none && item.staged && item.staged->dropped == ErrorCode::kObjectCorrupt) {
    item.failure = {ErrorCode::kObjectCorrupt, Cause::kNone, context_.settings.self};
  }
  item.staged = {};
  PushOrder& order = *entry.order;
  if (failure && is_reason_to_pass_over(order, item)) item.failure.cause = Cause::kLate;
  if (order.keep == wire::Keep::kCache) destinations_.at(item.to)->last_push_ended = context_.now;
  if (order.monitored > 0) stop_monitoring(item.to, entry.serial(), 1);
  if (++order.settled < order.size() || order.cancelled) return;
  order.on_done();
}

// While some offers get through, only the queues whose objects do not are given up. Another may
// just be waiting for room. Only a push may do that for ever, so it alone outlasts the others if
// none gets through. They would each take their turn to fail, at five timeouts a turn.
void PushQueues::on_reset(PeerId peer) {
  Destination* to = find_stable(destinations_, peer);
  if (to == nullptr) return;
  const bool has_kept_up = detector_.has_carried(peer) && sender_.has_kept_up_with(peer);
  // If large packets got through, the path is slow or lossy at worst.
  const bool was_moving = peers_.links().has_passed_large_packets(peer);
  const auto excuse = [&](FruitlessTries& restarts) {
    if (has_kept_up) restarts = {};
    if (was_moving) restarts.forget_stalls();
  };
  const Set<ObjectId> owed = sender_.owed_to(peer);
  const Ticks stalled_for = was_moving ? 0 : sender_.stalled_for(peer);
  excuse(to->restarts);
  const bool is_hopeless = to->restarts.count(context_.ticks, stalled_for);
  const auto is_owed = [&](const Entry& entry) {
    return !entry.is_void() && owed.contains(entry.item().ref.id);
  };
  for (Queue& queue : to->queues) {
    excuse(queue.restarts);
    const bool is_cut_off = std::ranges::any_of(queue.offered, is_owed);
    if (!owed.empty()) queue.is_bystander = queue.id == wire::QueueId::kPushes && !is_cut_off;
    const bool is_choked = is_cut_off && queue.restarts.count(context_.ticks, stalled_for);
    start_over(queue, (is_hopeless && !std::exchange(queue.is_bystander, false)) || is_choked);
    queued_ -= queue.offered.size();
    queue.offered.clear();
    queue.offered_bytes = 0;
    queue.window.reset();
    queue.repeat_monitors_at = context_.now;
  }
  to->offered = to->lent = to->scattered_bytes = 0;
}

// A refused connection does not fail a push early, since a push to a node that restarts in time
// still succeeds.
std::vector<PeerId> PushQueues::tick() {
  std::vector<PeerId> silent;
  for (Queue& pushes : of_pushes_) tick_monitors(pushes);
  for (const PeerId peer : detector_.failing()) {
    Destination* to = find_stable(destinations_, peer);
    if (to == nullptr) continue;
    const auto is_due = [&](const PushOrder& order) {
      return detector_.has_timed_out(peer, order.since) ||
             (order.may_go_elsewhere() && detector_.has_left(peer));
    };
    bool any = false;
    for (Queue& queue : to->queues) any = fail_if(queue, is_due) || any;
    if (any) silent.push_back(peer);
  }
  return silent;
}

// Fails the orders that satisfy `is_due`. True if there were any.
template <class Predicate>
bool PushQueues::fail_if(Queue& queue, Predicate is_due) {
  const Failure failure = detector_.blame(ErrorCode::kNodeUnreachable, queue.to.peer);
  const PushOrder* due = nullptr;
  const auto fail_if_due = [&](Entry& entry) {
    if (entry.is_closed || (entry.order.get() != due && !is_due(*entry.order))) return;
    due = entry.order.get();
    settle(entry, failure);
  };
  std::ranges::for_each(queue.offered, fail_if_due);
  std::ranges::for_each(queue.waiting, fail_if_due);
  return due != nullptr;
}

void PushQueues::flush() {
  if (!entering_.empty() && last_step_ < context_.now) enter_some();
  if (review_deferred_at_ <= context_.now) review_deferred();
  while (!changed_.empty()) {
    Queue& queue = changed_.front();
    if (queue.may_pass_over && lateness_.is_late(queue.to.peer)) pass_over(queue);
    if (queue.has_cancelled) erase_void(queue);
    changed_.pop_front();
    if (!queue.ListHook<Starved>::is_linked()) offer_more(queue);
    if (queue.wants_monitors) monitor_more(queue);
    serve_starved(queue.to);
    serve_deferred(queue.to);
    erase_if_empty(queue);
  }
}

// One that has cancelled entries is yet to be flushed, and makes its offer then.
void PushQueues::serve_starved(Destination& to) {
  while (to.offered < wire::kMostOffers && !to.starved.empty()) {
    Queue& queue = take_front(to.starved);
    if (!queue.has_cancelled) offer_more(queue);
  }
}

}  // namespace plasmid
