// How a push that is too far down its queue to be offered hears of a loss.
//
// A push ends only when each of its objects has arrived or failed, so one that can still arrive is
// reason enough to wait. The destination therefore monitors only the last object of each. If that
// fails, it is given those before it, a batch at a time, until it finds one that does not.
//
// It also monitors one object for each other owner and home that the push needs. The Detector there
// then counts all their silences together, and they cost the push one timeout.
#include <algorithm>

#include "transfer/push/monitors.h"
#include "transfer/push/push_queues.h"

namespace plasmid {
namespace {

constexpr std::size_t kFewestForDestination = 16;

}  // namespace

PushQueues::Entries::iterator PushQueues::first_from(Queue& queue, std::uint64_t serial) {
  return std::ranges::lower_bound(queue.waiting, serial, {}, &Entry::serial);
}

PushQueues::Entry* PushQueues::find_waiting(Queue& queue, std::uint64_t serial) {
  const auto found = first_from(queue, serial);
  const bool is_found = found != queue.waiting.end() && found->serial() == serial;
  return is_found && !found->is_void() ? &*found : nullptr;
}

void PushQueues::monitor_more(Queue& queue) {
  queue.wants_monitors = false;
  const std::size_t most = std::max(Monitors::kMost / destinations_.size(), kFewestForDestination);
  auto next = queue.waiting.begin();
  for (std::size_t seen = 0; seen < most && next != queue.waiting.end(); ++seen) {
    PushOrder& order = *next->order;
    // Most pushes are over within half a tick.
    if (queue.monitored.size() >= most || order.since + (context_.length_of(1) / 2) > context_.now)
      return;
    const std::uint64_t end = order.first_serial + order.size();
    next = first_from(queue, end);
    const auto open = queue.monitored.lower_bound(order.first_serial);
    if (order.cancelled || order.intake || (open != queue.monitored.end() && *open < end)) continue;
    const std::size_t count = (most - queue.monitored.size() + 1) / 2;
    order.monitored == 0 ? monitor_parties(queue, order, count)
                         : monitor_batch(queue, order, count);
  }
}

void PushQueues::monitor_parties(Queue& queue, PushOrder& order, std::size_t count) {
  Set<OwnerId> owners;
  Set<Address> homes;
  auto entry = first_from(queue, order.first_serial + order.size());
  while (count > 0 && entry != queue.waiting.begin() && (--entry)->order.get() == &order) {
    if (entry->is_closed) continue;
    const Ref& ref = entry->item().ref;
    const bool needs_home =
        !homes.contains(ref.home) && ref.home != context_.settings.self && !holds(ref);
    if (needs_home) homes.insert(ref.home);
    if (!owners.insert(ref.id.owner).second && !needs_home) continue;
    if (order.monitored == 0) order.monitored = order.size() - entry->index;
    --count;
    queue.monitored.insert(entry->serial());
    send_monitor(queue, *entry);
  }
}

void PushQueues::monitor_batch(Queue& queue, PushOrder& order, std::size_t count) {
  auto entry = first_from(queue, order.first_serial + order.size() - order.monitored);
  while (count > 0 && entry != queue.waiting.begin() && (--entry)->order.get() == &order) {
    order.monitored = order.size() - entry->index;
    if (entry->is_closed) continue;
    --count;
    queue.monitored.insert(entry->serial());
    send_monitor(queue, *entry);
  }
}

// No more than a timeout of a call's age can matter.
std::uint32_t PushQueues::age_ms(const PushOrder& order) const {
  const Duration age = std::min(context_.now - order.since, context_.settings.timeout);
  return static_cast<std::uint32_t>(age / std::chrono::milliseconds(1));
}

void PushQueues::send_monitor(const Queue& queue, const Entry& entry) {
  const Ref& ref = entry.item().ref;
  peers_.send(queue.to.peer, wire::Monitor{ref, entry.serial(), age_ms(*entry.order), holds(ref)});
}

void PushQueues::tick_monitors(Queue& queue) {
  if (queue.repeat_monitors_at <= context_.now) {
    queue.repeat_monitors_at = kNever;
    for (const std::uint64_t serial : queue.monitored) {
      if (const Entry* entry = find_waiting(queue, serial)) send_monitor(queue, *entry);
    }
  }
  monitor_more(queue);
}

void PushQueues::stop_monitoring(PeerId peer, std::uint64_t first, std::size_t count) {
  Queue* queue = find_queue(peer, wire::QueueId::kPushes);
  if (queue == nullptr) return;
  auto& monitored = queue->monitored;
  for (auto next = monitored.lower_bound(first); next != monitored.end() && *next < first + count;
       next = monitored.erase(next)) {
    peers_.send(peer, wire::Monitor{.number = *next, .is_over = 1});
  }
}

// An object that has been offered since is left to the answer to that offer.
void PushQueues::on_monitor_failed(PeerId peer, const wire::MonitorFailed& failed) {
  Queue* queue = find_queue(peer, wire::QueueId::kPushes);
  if (queue == nullptr || !failed.failure || !queue->monitored.contains(failed.number)) return;
  Entry* entry = find_waiting(*queue, failed.number);
  if (entry == nullptr) return;
  if (failed.failure.code == ErrorCode::kCancelled) {
    // The destination has no place for it. Places are soon free again while objects are failing.
    const Duration timeout = context_.settings.timeout;
    const Duration rest =
        queue->last_monitor_failed > context_.now - timeout ? Duration() : timeout;
    queue->repeat_monitors_at = std::min(queue->repeat_monitors_at, context_.now + rest);
    return;
  }
  if (takes_us_for_dead(*entry, failed.failure)) {
    queue->repeat_monitors_at = context_.now;
    return;
  }
  queue->last_monitor_failed = context_.now;
  settle(*entry, failed.failure);
  // To erase entries takes a pass over the queue, so that waits for the last of the order.
  if (entry->order->settled == entry->order->size()) queue->has_cancelled = true;
  queue->wants_monitors = true;
  enlist(changed_, *queue);
}

}  // namespace plasmid
