#include "transfer/push/arrivals.h"

#include <algorithm>
#include <ranges>

#include "transfer/push/monitors.h"

namespace plasmid {
namespace {

// Shared among the queues, so that the memory for offers does not grow with their number.
constexpr std::size_t kOffersFromAll = 8192;
constexpr std::size_t kFewestOffersOfSender = 16;
// Bytes of one sender's cached copies that are checked in one flush.
constexpr std::uint64_t kMostHashedAtOnce = 4 * kMiB;

}  // namespace

void Arrivals::Arrival::stop() {
  withdraw();
  stop_waiting();
  Detector::Wait::unlink();
  expected.reset();
}

void Arrivals::Arrival::on_fetched(const Failure& failure) {
  // A drain must know how far this got, or a repeat that is sampled later would pass for progress.
  if (failure && offer.is_handover != 0 && queue.told.first == offer.ref.id) {
    queue.arrivals.tell_of_progress(queue);
  }
  stop();
  if (!failure && !copy) return;  // It only monitored another's fetch.
  outcome = failure;
  if (failure) copy = {};
  if (failure) charge.reset();
  if (failure) image.reset();
  recheck.reset();
  queue.note_change();
}

Allocated Arrivals::OfferQueue::try_allocate() {
  // Others may have taken the room while it was in line, or its copy may have been dropped.
  Arrival& first = offers[started];
  const wire::Keep keep = first.offer.keep;
  if ((keep == wire::Keep::kIfItFits || keep == wire::Keep::kVouch) && !first.outcome) {
    if (const Failure refusal = arrivals.decline(first)) first.outcome = refusal;
  }
  if (!arrivals.awaits_promotions(first)) {
    if (Allocated taken = arrivals.try_start(first); !taken) return taken;
    for (++started; started < offers.size(); ++started) {
      Arrival& next = offers[started];
      if (arrivals.decline(next) || arrivals.awaits_promotions(next)) break;
      if (!arrivals.try_start(next)) break;
    }
  } else if (const std::uint64_t lacking = arrivals.lacking_for(first)) {
    // To leave the line would start its time anew, and a bad link brings one doubt after another.
    return short_of_bytes(lacking);
  }
  note_change();
  return {};
}

// The offers stay in line. A push goes on waiting, and of other offers the sender withdraws those
// that will not fit.
bool Arrivals::OfferQueue::give_up() {
  if (id == wire::QueueId::kPushes) return false;
  const wire::Offer& offer = offers[started].offer;
  if (offer.keep == wire::Keep::kScattered) {
    out_of_time_until = arrivals.context_.ticks + kTicksPerTimeout;
  }
  arrivals.peers_.send(peer, wire::Full{offer.number, id, arrivals.store_.obtainable()});
  return false;
}

Arrivals::OfferQueue* Arrivals::find_queue(PeerId peer, wire::QueueId id) const {
  FromPeer* sender = find_stable(senders_, peer);
  if (sender == nullptr) return nullptr;
  const auto found = sender->queues.find(id);
  return found == sender->queues.end() ? nullptr : &found->second;
}

void Arrivals::erase_if_empty(const OfferQueue& queue) {
  if (!queue.offers.empty() || queue.watch) return;
  const PeerId peer = queue.peer;
  auto& queues = senders_.at(peer)->queues;
  queues_ -= queues.erase(wire::QueueId{queue.id});
  if (queues.empty()) senders_.erase(peer);
}

bool Arrivals::on_offer(PeerId peer, const wire::Offer& offer) {
  FromPeer& sender = find_or_make(senders_, peer);
  if (sender.offers == wire::kMostOffers) return false;
  ++sender.offers;
  const auto [entry, is_new] = sender.queues.try_emplace(offer.queue, *this, peer, offer.queue);
  if (is_new) ++queues_;
  OfferQueue& queue = entry->second;
  const std::chrono::milliseconds age(offer.age_ms);
  Arrival& arrival = queue.offers.emplace_back(queue, offer, context_.now - age);
  ++queue.unmonitored;
  if (offer.follows_loss != 0) promotion_gate_.on_loss(arrival.since);
  if (Layout(offer.ref.size).footprint() > store_.capacity()) {
    arrival.outcome = failure_here(ErrorCode::kStoreFull, Cause::kNeverFits);
  }
  take_booked_room(arrival);
  // It will be refused, but may be the last copy, which the owner has yet to save elsewhere.
  if (context_.draining && offer.keep == wire::Keep::kPromoted) {
    handovers_.retain_until_saved(offer.ref.id);
  }
  queue.note_change();
  return true;
}

void Arrivals::on_withdraw(PeerId peer, const wire::Withdraw& withdraw) {
  OfferQueue* queue = find_queue(peer, withdraw.queue);
  if (queue == nullptr || queue->offers.empty()) return;
  const std::uint64_t index = withdraw.offer - queue->offers.front().offer.number;
  if (index >= queue->offers.size()) return;
  if (index == queue->started) queue->ListHook<AllocationRequest>::unlink();
  queue->offers[index].on_fetched(failure_here(ErrorCode::kCancelled, Cause::kNone));
}

void Arrivals::on_noted(PeerId peer) {
  OfferQueue* queue = find_queue(peer, wire::QueueId::kPushes);
  if (queue == nullptr || !queue->watch || --queue->unnoted_refusals > 0) return;
  queue->watch.reset();
  queue->note_change();
}

void Arrivals::on_reset(PeerId peer) {
  const FromPeer* sender = find_stable(senders_, peer);
  if (sender == nullptr) return;
  for (const auto& [id, queue] : sender->queues) {
    for (const Arrival& arrival : queue.offers) interrupt(arrival);
  }
  queues_ -= sender->queues.size();
  senders_.erase(peer);
}

void Arrivals::interrupt(const Arrival& arrival) {
  if (arrival.image) arrival.image->is_interrupted = true;
  const Pin& copy = arrival.copy;
  if (!copy || copy->is_dropped() || copy->is_visible()) return;
  // A small object that its sender has yet to deliver has nothing to lose, nor to gain meanwhile.
  if (!copy->is_whole() && copy->layout().is_small() && arrival.offer.held != 0) return;
  Interrupted& interrupted = interrupted_[copy->id];
  interrupted.stop_waiting();
  interrupted.copy = copy;
  interrupted.since = context_.ticks;
  if (copy->is_whole()) return;
  fetch(arrival, interrupted);
}

// A sender that has not offered the object again within a timeout has given up.
void Arrivals::tick() {
  std::erase_if(interrupted_, [this](const auto& entry) {
    const Interrupted& interrupted = entry.second;
    return context_.ticks - interrupted.since > kTicksPerTimeout || interrupted.copy->is_dropped();
  });
  if (any_awaits_dial_) wake_all();
  relief_.tick();
  for (auto& [peer, sender] : senders_) {
    if (sender->dialer && answers_promptly(peer)) ++sender->undialed_for;
    for (auto& [id, queue] : sender->queues) {
      tell_of_progress(queue);
      tell_of_wait(queue);
      end_wait_of_handover(queue);
      end_wait_for_answers(queue);
      tell_of_stalled_disk(queue, 0);
      tell_of_failures(queue);
      monitor_waiting(queue, 0);  // Copies may have been evicted, and heap given back.
    }
  }
}

// Otherwise the request to dial back may still be waiting behind payload.
bool Arrivals::answers_promptly(PeerId peer) const {
  return !detector_.is_suspect(peer) && !detector_.was_overtaken(peer) &&
         !detector_.is_backed_up(peer);
}

void Arrivals::wake_all() {
  resume_at_ = kNever;
  any_awaits_dial_ = false;
  for (auto& [peer, sender] : senders_) {
    if (dialbacks_.has_proof()) sender->stop_awaiting_dial();
    for (auto& [id, queue] : sender->queues) queue.note_change();
  }
}

void Arrivals::flush() {
  if ((any_awaits_dial_ && dialbacks_.has_proof()) || resume_at_ <= context_.now) wake_all();
  changed_.splice(changed_.end(), checking_);
  while (!changed_.empty()) {
    OfferQueue& queue = changed_.front();
    start_more(queue);
    const std::size_t first_new = queue.offers.size() - std::exchange(queue.unmonitored, 0);
    monitor_waiting(queue, first_new);
    tell_of_stalled_disk(queue, first_new);
    start_more(queue);  // Some may have failed at once.
    const bool is_checking = !settle_front(queue);
    queue.ListHook<OfferQueue>::unlink();
    if (is_checking) checking_.push_back(queue);
    erase_if_empty(queue);
  }
}

// A primary is refused if its sender answers for a timeout, and yet cannot dial this node. So are
// the later offers of calls that had begun by then, or a large scatter would wait for each window.
bool Arrivals::awaits_dial(Arrival& arrival) {
  const PeerId peer = arrival.queue.peer;
  if (arrival.outcome || !arrival.is_primary() || dialbacks_.may_hold_for(peer)) return false;
  FromPeer& sender = *senders_.at(peer);
  const Time* refused = find_in(undialed_at_, peer);
  if (sender.undialed_for >= Detector::kPatience ||
      (refused != nullptr && arrival.since <= *refused)) {
    undialed_at_[peer] = context_.now;
    sender.stop_awaiting_dial();
    arrival.outcome = failure_here(ErrorCode::kNodeUnreachable, Cause::kWrongName);
    return false;
  }
  if (!sender.dialer) sender.dialer.emplace(detector_, Party{peer});
  any_awaits_dial_ = true;
  return true;
}

// A loss starts both new copies and promotions, and the room for a new copy may be that of a last
// one.
bool Arrivals::awaits_promotions(Arrival& arrival) {
  const wire::Offer& offer = arrival.offer;
  if (arrival.outcome || !wire::is_placement(offer.keep)) return false;
  if (store_.find(offer.ref.id) != nullptr) return false;
  const Time until =
      promotion_gate_.closed_until(Layout(offer.ref.size).footprint(), arrival.since);
  if (until <= context_.now) return false;
  resume_at_ = std::min(resume_at_, until);
  return true;
}

void Arrivals::start_more(OfferQueue& queue) {
  if (queue.waits_for_room() && queue.offers[queue.started].outcome) {
    queue.ListHook<AllocationRequest>::unlink();
  }
  while (queue.started < queue.offers.size() && !queue.waits_for_room()) {
    Arrival& next = queue.offers[queue.started];
    if (const Failure refusal = next.outcome ? Failure{} : decline(next)) next.outcome = refusal;
    if (next.outcome && next.outcome->code == ErrorCode::kStoreFull)
      promotion_gate_.on_declined(room_for(next));
    if (awaits_dial(next) || awaits_promotions(next)) return;
    const Copy* here = store_.find(next.offer.ref.id);
    if (next.outcome || is_for_image_maker(next) || here != nullptr) {
      try_start(queue.offers[queue.started++]);  // It needs no room.
    } else {
      admission_.submit(queue, Admission::Rank::kPush);
      if (queue.waits_for_room() && context_.ticks < queue.out_of_time_until) {
        admission_.expire_early(queue, Admission::Rank::kPush);
      }
    }
  }
}

Allocated Arrivals::try_start(Arrival& arrival) {
  if (!arrival.outcome && is_for_image_maker(arrival)) order_image(arrival);
  if (arrival.outcome || arrival.image) return {};
  const Ref& ref = arrival.offer.ref;
  const std::uint64_t bytes = Layout(ref.size).footprint();
  if (const std::uint64_t lacking = lacking_for(arrival)) return short_of_bytes(lacking);
  if (store_.find(ref.id) == nullptr &&
      !store_.make_entries(1, arrival.heap_use(), HeapBudget::kFetchBytes)) {
    if (!arrival.may_go_elsewhere() || store_.has_more_to_evict()) return short_of_heap();
    arrival.on_fetched(failure_here(ErrorCode::kStoreFull, Cause::kFull));
    return {};
  }
  arrival.has_joined = store_.find(ref.id) != nullptr && !interrupted_.contains(ref.id);
  arrival.copy = store_.pin_or_add(ref);
  if (!arrival.copy) return short_of_holes(bytes, bytes);
  arrival.stop();
  if (!arrival.copy->matches(ref)) {
    arrival.on_fetched(failure_here(ErrorCode::kInvalidArgument, Cause::kWrongRef));
  } else if (arrival.copy->is_whole()) {
    arrival.on_fetched({});
  } else {
    if (arrival.is_primary()) arrival.expected.emplace(store_, bytes);
    if (arrival.is_primary()) bookings_.charge(arrival.charge, bytes);
    start_fetch(arrival);
  }
  interrupted_.erase(ref.id);
  return {};
}

// An owner's silence fails no handover.
bool Arrivals::wait_for_owner(Arrival& arrival) {
  const Time since = arrival.offer.is_handover != 0 ? kNever : arrival.since;
  return plasmid::wait_for_owner(arrival, arrival.offer.ref, since, detector_, peers_);
}

// A scatter does not wait for its owner, since its sender would only begin again.
void Arrivals::start_fetch(Arrival& arrival) {
  if (arrival.offer.keep != wire::Keep::kScattered && !wait_for_owner(arrival)) return;
  if (arrival.offer.held == 0 ||
      !fetcher_.add_to_run(arrival, arrival.offer.ref, arrival.copy, arrival.queue.peer,
                           arrival.lane(), arrival.offer.held == wire::Offer::kWithBytes)) {
    fetch(arrival, arrival);
  }
}

// All of them, or each could cost a timeout of its own. Only the first does so without heap to
// spare.
void Arrivals::monitor_waiting(OfferQueue& queue, std::size_t first) {
  if (queue.id != wire::QueueId::kPushes) return;
  for (std::size_t i = std::max(first, queue.started); i < queue.offers.size(); ++i) {
    Arrival& arrival = queue.offers[i];
    if (arrival.outcome || arrival.Fetcher::Waiter::is_linked()) continue;
    const Ref& ref = arrival.offer.ref;
    const Copy* here = store_.find(ref.id);
    if (here != nullptr && here->is_whole()) continue;
    if (i > queue.started && !store_.take_heap_to_monitor(fetcher_.fetches())) return;
    if (wait_for_owner(arrival)) {
      fetcher_.monitor_push(ref, holder_for(arrival), arrival, arrival.since);
    }
  }
}

// What has landed is thrown away only once, so that a push ends however busy the readers are.
std::size_t Arrivals::first_to_give_way(const OfferQueue& queue) {
  std::size_t first = queue.started;
  for (; first > 0; --first) {
    const Arrival& arrival = queue.offers[first - 1];
    const bool has_landed = arrival.copy && arrival.copy->has(arrival.copy->layout().root());
    if (arrival.gave_way && has_landed) break;
  }
  return first;
}

void Arrivals::give_way(std::uint64_t bytes) {
  std::uint64_t held = 0;
  std::vector<OfferQueue*> yielding;
  for (auto& [peer, sender] : senders_) {
    for (auto& [id, queue] : sender->queues) {
      if (bytes > 0 && held >= bytes) break;
      const std::uint64_t before = held;
      for (std::size_t i = first_to_give_way(queue); i < queue.started; ++i) {
        const Pin& copy = queue.offers[i].copy;
        if (copy && !copy->is_visible()) held += copy->own.extent.length;
      }
      if (held > before) yielding.push_back(&queue);
    }
  }
  for (const auto& [id, interrupted] : interrupted_) held += interrupted.copy->own.extent.length;
  if (held < bytes) return;
  interrupted_.clear();
  for (OfferQueue* queue : yielding) {
    start_again_from(*queue, first_to_give_way(*queue));
    monitor_waiting(*queue, 0);  // At once, or a silence would be counted from the start again.
  }
  fetcher_.flush();
}

void Arrivals::start_again_from(OfferQueue& queue, std::size_t first) {
  while (queue.started > first) {
    Arrival& arrival = queue.offers[--queue.started];
    arrival.image.reset();
    if (!arrival.copy) continue;  // It has failed, and stays so.
    arrival.gave_way = arrival.gave_way || arrival.copy->has(arrival.copy->layout().root());
    arrival.stop();
    arrival.copy = {};
    arrival.outcome.reset();
    arrival.recheck.reset();
  }
  queue.ListHook<AllocationRequest>::unlink();
  admission_.queue(queue, Admission::Rank::kPush);
}

// A copy that was here already may have gone bad since it landed, and a sound primary may be given
// up for it. So it is hashed again first, even if it is a primary. False if there is more to hash.
bool Arrivals::check_cached(Arrival& arrival, std::uint64_t& allowance) {
  if (!arrival.is_primary() || !arrival.copy || !arrival.copy->is_visible()) return true;
  if (arrival.offer.keep == wire::Keep::kPromoted && arrival.copy->is_cache()) {
    promotion_gate_.on_loss(arrival.since);
  }
  if (!arrival.recheck) {
    arrival.recheck = std::make_unique<Recheck>(store_, leases_, spill_buffers_, restorer_,
                                                [&queue = arrival.queue] { queue.note_change(); });
  }
  return arrival.recheck->advance(*arrival.copy, allowance);
}

std::uint32_t Arrivals::window(PeerId peer) const {
  const std::size_t of_sender = kFewestOffersOfSender / senders_.at(peer)->queues.size();
  return static_cast<std::uint32_t>(
      std::max({kOffersFromAll / queues_, of_sender, wire::kFewestOffersOfQueue}));
}

// False if it stopped only so as not to hash too much at once.
bool Arrivals::settle_front(OfferQueue& queue) {
  std::uint64_t allowance = kMostHashedAtOnce;
  std::size_t& unsettled = senders_.at(queue.peer)->offers;
  wire::Stored stored{0, window(queue.peer), context_.settings.incarnation, queue.id};
  const auto send_stored = [&] {
    if (stored.offers > 0) answer(queue, stored);
    stored.offers = 0;
  };
  for (; queue.started > 0 && queue.offers.front().outcome; --queue.started) {
    if (queue.watch && queue.offers.front().copy) break;
    if (!reconsider_after_drain(queue.offers.front())) break;
    if (!check_cached(queue.offers.front(), allowance)) break;
    // It was dropped while it waited for its turn. Those behind it may have the room for another.
    if (queue.offers.front().must_start_again()) {
      start_again_from(queue, 0);
      break;
    }
    if (const Failure failure = make_visible(queue.offers.front())) {
      send_stored();
      refuse(queue, failure);
    } else {
      ++stored.offers;
    }
    queue.offers.pop_front();
    --unsettled;
  }
  send_stored();
  return allowance > 0;
}

void Arrivals::refuse(OfferQueue& queue, const Failure& failure) {
  answer(queue, wire::Refused{failure, queue.id, window(queue.peer)});
  if (failure.code == ErrorCode::kCancelled) return;  // The sender knows.
  if (queue.id != wire::QueueId::kPushes) return;
  if (queue.unnoted_refusals++ == 0) queue.watch.emplace(detector_, Party{queue.peer});
}

Failure Arrivals::make_visible(Arrival& arrival) {
  const Ref& ref = arrival.offer.ref;
  if (!arrival.copy) return arrival.outcome.value_or(Failure{});
  if (arrival.copy->is_dropped()) return why_dropped(*arrival.copy, ref, context_.settings.self);
  if (const Failure refusal = arrival.is_primary() ? why_not_primary(arrival) : Failure{}) {
    if (refusal.code == ErrorCode::kStoreFull && arrival.offer.keep == wire::Keep::kPromoted) {
      handovers_.retain_until_saved(ref.id);
    }
    return refusal;
  }
  Shares& shares = leases_.shares();
  shares.learn(ref);  // It may have ended and been forgotten since the offer.
  const bool is_scattered = arrival.offer.keep == wire::Keep::kScattered;
  const bool is_chained = arrival.offer.is_chained != 0 && chain_ != nullptr && ref.is_of_job();
  if (arrival.is_forwarded() && !(is_chained && chain_->take_forwarded(ref)))
    return failure_here(ErrorCode::kNodeUnreachable, Cause::kUnlisted);
  // A scatter with one copy is over once it is stored.
  const bool has_commit =
      !is_chained && (is_scattered ? copies_of(ref.id.owner) > 1 : arrival.offer.is_for_put != 0);
  const bool is_provisional =
      has_commit && (!arrival.copy->is_visible() || shares.is_provisional(ref.id));
  if (!is_provisional) shares.commit(ref.id);
  // A holder that confirms its primary has no news. A report could overtake the answer and void it,
  // and the steward would then ask for ever.
  const bool is_confirming =
      arrival.offer.keep == wire::Keep::kPromoted && !is_provisional &&
      (shares.stays_at_home(*arrival.copy) ||
       (ref.is_of_job() && arrival.copy->primary && arrival.copy->is_visible()));
  if (arrival.offer.keep == wire::Keep::kVouch || is_confirming) return {};
  // publish() does not report a primary. The owner has recorded a scattered object already, but
  // must be told of a placed one. So it must of a repeat, since it may have heard by now that the
  // first copy is gone.
  if ((is_scattered || arrival.is_forwarded()) && arrival.offer.is_repeat == 0)
    store_.make_primary(arrival.copy);
  if (!arrival.is_primary()) arrival.copy->mark_pushed();
  if (arrival.offer.is_handover != 0 && arrival.copy->is_visible())
    leases_.report_handed_over(ref.id);
  // The ref of a placement names its source instead of its home.
  leases_.publish(arrival.copy, ref.owner_node,
                  arrival.is_primary() ? context_.settings.self : ref.home);
  if (arrival.is_primary()) store_.make_primary(arrival.copy);
  if (is_scattered) arrival.copy->set_at_home(true);
  if (is_provisional) shares.await_commit(ref.id);
  if (is_scattered && is_chained) chain_->forward(arrival.queue.peer, arrival.queue.id, ref);
  return {};
}

}  // namespace plasmid
