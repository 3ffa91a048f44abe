// The part of PushQueues that orders the scatters to a busy destination. If they shared it evenly,
// calls that began together would all end at the very end, and none of their objects could be read
// meanwhile. So once enough is on offer to keep the link busy, further offers are deferred, and go
// earliest deadline first. See journal/scatter-turns.md.
//
// What is on offer may be stuck, so nothing is deferred unless the destination keeps storing.
#include <algorithm>
#include <ranges>

#include "transfer/push/push_queues.h"

namespace plasmid {
namespace {

constexpr Duration kStoredLately = std::chrono::milliseconds(100);
constexpr Ticks kLongestDeferral = 2;
// Destinations share the link, so each of several needs less on offer.
constexpr std::size_t kMostSharing = 5;

}  // namespace

bool PushQueues::must_wait_for_turn(const Queue& queue) const {
  const Destination& to = queue.to;
  if (queue.key.due == Time::min() || to.last_scattered <= context_.now - kStoredLately)
    return false;
  if (queue.ListHook<Deferred>::is_linked() &&
      queue.deferred_at + context_.length_of(kLongestDeferral) <= context_.now) {
    return false;
  }
  const std::uint64_t enough =
      context_.settings.inflight_bytes / std::min(destinations_.size(), kMostSharing);
  return to.scattered_bytes - queue.offered_bytes >= enough ||
         (!to.deferred.empty() && to.deferred.front().key.due < queue.key.due);
}

bool PushQueues::defer(Queue& queue) {
  if (queue.waiting.empty() || !must_wait_for_turn(queue)) {
    queue.ListHook<Deferred>::unlink();
    return false;
  }
  if (queue.ListHook<Deferred>::is_linked()) return true;
  auto& line = queue.to.deferred;
  const auto is_earlier = [&](const Queue& other) { return other.key.due <= queue.key.due; };
  line.insert(std::find_if(line.rbegin(), line.rend(), is_earlier).base(), queue);
  queue.deferred_at = context_.now;
  deferring_.insert(queue.to.peer);
  review_deferred_at_ = std::min(review_deferred_at_, context_.now + kStoredLately);
  return true;
}

// One that has cancelled entries, or is starved, makes its offer when that has passed.
void PushQueues::serve_deferred(Destination& to) {
  while (!to.deferred.empty() && !must_wait_for_turn(to.deferred.front())) {
    Queue& queue = to.deferred.front();
    const bool can_offer = !queue.has_cancelled && !queue.ListHook<Starved>::is_linked();
    can_offer ? offer_more(queue) : queue.ListHook<Deferred>::unlink();
  }
}

void PushQueues::review_deferred() {
  std::erase_if(deferring_, [this](PeerId peer) {
    Destination* to = find_stable(destinations_, peer);
    if (to == nullptr) return true;
    for (Queue& queue : to->deferred) {
      if (!must_wait_for_turn(queue)) enlist(changed_, queue);
    }
    return to->deferred.empty();
  });
  review_deferred_at_ = deferring_.empty() ? kNever : context_.now + kStoredLately;
}

}  // namespace plasmid
