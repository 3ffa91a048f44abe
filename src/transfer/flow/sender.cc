#include "transfer/flow/sender.h"

#include <algorithm>
#include <bit>

#include "base/ranges.h"
#include "ownership/holder/shares.h"

namespace plasmid {
namespace {

// The most that a peer which started late, or stalled, may catch up by: about one window.
constexpr std::int64_t kMostOwed = 2 * kMiB;

// A repair's bytes count so many times in the round robin. Its seven or so destinations then take a
// fifth of the link from one reader, and all of it if there is none.
constexpr std::uint64_t kCostOfRepair = 32;

// For one peer. Such pieces measure nothing and leave the budget late, so a stream of them fills
// it.
constexpr std::uint64_t kMostWithoutAck = 512 * kKiB;

// While the shared queue is full, this many of the peers that wait are pinged at a time.
constexpr std::size_t kPingedAtOnce = 8;
constexpr Duration kBeforeFirstPings = std::chrono::milliseconds(10);

bool can_serve(const Copy* copy, const wire::Grant& grant) {
  if (copy == nullptr || !copy->has(grant.block)) return false;
  const std::uint64_t length = copy->extent_of(grant.block).length;
  if (grant.slice.block_length == 0) return grant.slice.offset == 0 && grant.length == length;
  return grant.slice.block_length == length && copy->has(copy->layout().root()) &&
         std::uint64_t{grant.slice.offset} + grant.length <= length;
}

// One that is still arriving stays pinned whether it is served or not.
bool is_served_in_place(const Copy& copy) { return copy.is_visible() && copy.is_in_memory(); }

}  // namespace

void QueueLimit::on_acknowledged(const Flight& flight, Duration latency, Duration interval) {
  constexpr Duration kShortest = std::chrono::microseconds(100);  // Keeps the ratio finite.
  forget(flight);
  const double round_trips = std::chrono::duration<double>(interval) / std::max(latency, kShortest);
  const double deliverable = static_cast<double>(flight.all_bytes) * round_trips;
  limit_ = std::max(kLeast, static_cast<std::uint64_t>(deliverable));
}

void Sender::Outlet::pop_grant() {
  do {
    if (grants.front().stripe != 0) --striped_grants;
    if (grants.front().unit == kUnasked) --unasked_grants;
    if (grants.front().yields()) --yielding_grants;
    grants.pop_front();
    spilled.advance();
  } while (!grants.empty() && !has(grants.front().stripe));
}

void Sender::Outlet::skip_void_grants() {
  if (!grants.empty() && !has(grants.front().stripe)) pop_grant();
}

bool Sender::on_grant(PeerId link, const wire::Grant& grant, bool is_destination) {
  const PeerId peer = peer_at(link);
  Outlet& outlet = find_or_make(outlets_, peer, *this, peer);
  if (grant.stripe != stripe_of(link) || !outlet.has(grant.stripe)) return false;
  const std::size_t void_grants = outlet.stripes.none() ? outlet.striped_grants : 0;
  if (outlet.grants.size() - void_grants - outlet.unasked_grants == wire::kMostGrants) return false;
  share_out_grants(outlet);
  if (grant.express != 0 && link == peer && send_express(outlet, grant)) return true;
  const bool ends_yielding = !grant.yields() && outlet.yielding_grants > 0 && outlet.only_yields();
  if (ends_yielding) outlet.credit = std::max<std::int64_t>(outlet.credit, 0);
  if (grant.yields()) ++outlet.yielding_grants;
  outlet.grants.push_back(grant).unit = 0;
  if (link != peer) ++outlet.striped_grants;
  if (is_destination) leads_.join(peer);
  outlet.is_destination = outlet.is_destination || is_destination;
  turns_.join(outlet);
  if (shared_queue_.is_full() && last_sent_ + kBeforeFirstPings <= context_.now) ping(outlet);
  return true;
}

// A grant waits in this node's heap, and cannot be refused. So all peers that have read from here
// share a part of the heap, in case they all come back at once.
void Sender::share_out_grants(Outlet& asking) {
  constexpr std::uint64_t kHeapForGrant = 64 * sizeof(wire::Grant);  // They take 1/64 of it.
  constexpr std::uint64_t kFewestGrants = 16;
  const auto all =
      std::min<std::uint64_t>(heap_.limit() / kHeapForGrant, context_.settings.grants_from_all);
  const std::size_t share = std::bit_floor(
      std::clamp<std::uint64_t>(all / outlets_.size(), kFewestGrants, wire::kMostGrants));
  const auto told = [this](const Outlet& outlet) {
    return outlet.grant_limit.value_or(context_.settings.first_grants);
  };
  const auto tell = [&](Outlet& outlet) {
    outlet.grant_limit = share;
    peers_.send(outlet.peer, wire::GrantLimit{share});
  };
  if (share < std::exchange(grant_limit_, share)) {
    for (const auto& [peer, outlet] : outlets_) {
      if (told(*outlet) > share) tell(*outlet);
    }
  }
  // A peer that asks for little at a time need not hear that it may ask for more.
  const bool is_busy = asking.grants.size() + asking.unacknowledged.size() >= kFewestGrants / 2;
  if (told(asking) > share || (told(asking) < share && is_busy)) tell(asking);
}

bool Sender::send_express(Outlet& outlet, const wire::Grant& grant) {
  Copy* copy = store_.find(grant.object);
  const auto overtakes = static_cast<std::uint32_t>(outlet.grants.size() - outlet.striped_grants -
                                                    outlet.unasked_grants);
  if ((grant.marks & wire::Grant::kOnlyFromMemory) == 0) {
    express_.note_lone_read();
  } else if (can_serve(copy, grant) && !copy->is_in_memory()) {
    peers_.send_piece(outlet.peer, {.overtakes = overtakes, .holds = wire::Holds::kDelayed}, 0);
    return true;
  }
  // Express pieces leave room under the ceiling for one block, so that they cannot starve the
  // others.
  const bool fits = express_.is_under_ceiling(grant.length + (Budget::kSmallest / 2));
  if (!fits || !express_.has_room()) return false;
  if (grant.length > kPacketCost && (is_held_ || shared_queue_.is_full())) return false;
  if (!can_serve(copy, grant) || !copy->is_in_memory()) return false;
  if (refer(outlet.peer, grant, *copy)) {
    peers_.send_piece(outlet.peer, {.overtakes = overtakes, .holds = wire::Holds::kReferred}, 0);
  } else {
    send(outlet, grant, *copy, {grant.length, leases_.age_for_peer(*copy, false), overtakes},
         {copy->extent_of(grant.block).offset}, express_);
  }
  return true;
}

bool Sender::refer(PeerId reader, const wire::Grant& grant, const Copy& copy) {
  const auto relay =
      grant.referable != 0 ? referrals_.relay_for(reader, copy, window_.size()) : std::nullopt;
  if (!relay) return false;
  // It must arrive ahead of the piece.
  peers_.send(stripe_to(reader, grant.stripe),
              wire::Referral{grant.object, peers_.address(*relay)});
  return true;
}

// If the copy is damaged, the sum is one that the reader will find wrong.
std::uint64_t Sender::sum_of_slice(const wire::Grant& grant, const Copy& copy,
                                   const SpillBuffers::Block& place) {
  const std::optional<TiedBlock> block = copy.is_in_memory()
                                             ? slice_sums_.tie(copy, grant.block)
                                             : spill_buffers_.tied(place, grant.slice.block_length);
  const std::optional<std::uint64_t> sum =
      block ? slice_sums_.sum_of(*block, {grant.slice.offset, grant.length}) : std::nullopt;
  return sum ? *sum ^ slice_salt(copy.size, copy.checksum) : 0;
}

// Swarms, repairs and pushes fill links, and are paced by their acks. A piece that follows one
// which needs an Ack has it for free.
bool Sender::needs_ack(const Outlet& outlet, const wire::Grant& grant, const Copy& copy) const {
  return !outlet.unacknowledged.empty() || grant.stripe != 0 || grant.swarm != wire::SwarmKey{} ||
         grant.yields() || outlet.is_destination || !copy.is_in_memory() ||
         grant.length >= peers_.links().copies_below() ||
         outlet.copied.bytes() >= std::min(outlet.queue_limit.limit(), kMostWithoutAck) ||
         !shared_queue_.stays_short(grant.length, window_.size()) ||
         !window_.leaves_room_for_block(grant.length) || !copied_.trusts(outlet.peer);
}

Sender::Sent* Sender::send(Outlet& outlet, const wire::Grant& grant, Copy& copy, wire::Piece piece,
                           const SpillBuffers::Block& from, Window& window) {
  if (grant.slice.block_length != 0) piece.slice_sum = sum_of_slice(grant, copy, from);
  piece.needs_ack = needs_ack(outlet, grant, copy) ? 1 : 0;
  const SharedQueue::Place place = shared_queue_.on_sent(piece.length);
  last_sent_ = context_.now;
  store_.note_progress(copy);
  if (grant.referable != 0) copy.mark_sent();
  peers_.send_piece(stripe_to(outlet.peer, grant.stripe), piece,
                    from.offset.value() + grant.slice.offset);
  sent_bytes_ += piece.length;
  leases_.shares().count_sent(copy.id.owner, piece.length);
  if (piece.needs_ack == 0) {
    outlet.copied.add(Pin(store_, copy), piece.length, place);
    leads_.on_delivered(outlet.peer, piece.length);
    referrals_.on_delivered(outlet.peer, copy);
    return nullptr;
  }
  if (!outlet.in_flight) outlet.in_flight.emplace(peers_, detector_, outlet.peer);
  Sent& sent = *pool_.make(Pin(store_, copy), window, piece.length).release();
  outlet.unacknowledged.push_back(sent);
  sent.stripe = grant.stripe;
  sent.place = place;
  return &sent;
}

void Sender::on_copied(PeerId peer, std::size_t pieces) {
  if (Outlet* outlet = find_stable(outlets_, peer)) outlet->copied.on_copied(pieces);
  has_unpinned_ = true;
}

bool Sender::on_ack(PeerId link, const wire::Ack& ack) {
  Outlet* outlet = find_stable(outlets_, peer_at(link));
  if (outlet == nullptr) return false;
  if (link == outlet->peer && ack.pieces > 0) outlet->copied.settle();
  std::uint64_t left = ack.pieces;
  auto& all = outlet->unacknowledged;
  for (auto sent = all.begin(); left > 0 && sent != all.end();) {
    if (sent->stripe != stripe_of(link)) {
      ++sent;
      continue;
    }
    note_delivery(*outlet, *sent);
    sent = all.erase_and_dispose(sent, Pool<Sent>::Deleter());
    --left;
  }
  on_settled(*outlet);
  return left == 0;
}

void Sender::note_delivery(Outlet& outlet, Sent& sent) {
  const PeerId peer = outlet.peer;
  sent.charge.note_delivery(outlet.distance);
  const Duration latency = context_.now - sent.charge.since();
  const Duration interval = context_.length_of(Detector::kProbeAfter);
  if (sent.flight) outlet.queue_limit.on_acknowledged(*sent.flight, latency, interval);
  shared_queue_.on_acknowledged(sent.place, latency, context_.length_of(1));
  if (sent.stripe == 0) {  // Stripes that work must not hide a usual link that does not.
    detector_.on_proof({peer}, sent.charge.since());
    detector_.on_acknowledged(peer, sent.charge.bytes());
  }
  outlet.acknowledged_bytes += sent.charge.bytes();
  leads_.on_delivered(peer, sent.charge.bytes());
  referrals_.on_delivered(peer, *sent.copy);
  outlet.has_delivered = true;
}

void Sender::on_settled(Outlet& outlet) {
  if (outlet.unacknowledged.empty()) outlet.in_flight.reset();
  if (!outlet.grants.empty()) turns_.join(outlet);
  if (outlet.is_destination) drained_.push_back(outlet.peer);
}

void Sender::leave_leads_if_served(Outlet& outlet) {
  if (!outlet.unacknowledged.empty() || !outlet.grants.empty()) return;
  if (std::exchange(outlet.is_destination, false)) leads_.leave(outlet.peer);
}

// The answer goes on the usual link, which shows the reader that both lead to the same node.
bool Sender::on_stripe(PeerId link) {
  Outlet* outlet = find_stable(outlets_, peer_at(link));
  if (outlet == nullptr || (outlet->stripes.none() && outlet->striped_grants > 0)) return false;
  outlet->stripes.set(stripe_of(link));
  peers_.send(outlet->peer, wire::Stripe{stripe_of(link)});
  return true;
}

void Sender::on_stripe_reset(PeerId link) {
  const Outlet* outlet = find_stable(outlets_, peer_at(link));
  if (outlet != nullptr && outlet->has(stripe_of(link))) end_stripes(outlet->peer);
}

void Sender::end_stripes(PeerId peer) {
  Outlet* outlet = find_stable(outlets_, peer);
  if (outlet == nullptr) return;
  disconnect_stripes(*outlet);
  outlet->skip_void_grants();
  const auto forget_if_striped = [outlet](const Sent& sent) {
    if (sent.stripe != 0) outlet->queue_limit.forget(*sent.flight);
    return sent.stripe != 0;
  };
  outlet->unacknowledged.remove_and_dispose_if(forget_if_striped, Pool<Sent>::Deleter());
  on_settled(*outlet);
}

void Sender::disconnect_stripes(Outlet& outlet) {
  for (std::uint8_t stripe = 1; stripe <= wire::kMostStripes; ++stripe) {
    if (outlet.has(stripe)) peers_.links().disconnect(stripe_to(outlet.peer, stripe));
  }
  outlet.stripes.reset();
}

void Sender::on_reset(PeerId peer) {
  if (Outlet* outlet = find_stable(outlets_, peer)) {
    disconnect_stripes(*outlet);
    copied_.distrust(peer);
  }
  outlets_.erase(peer);
  leads_.on_reset(peer);
}

wire::Holds Sender::holds(const ObjectId& id) const {
  const Copy* copy = store_.find(id);
  if (copy != nullptr && copy->is_whole()) return wire::Holds::kWhole;
  if (leases_.is_reporting_damage(id)) return wire::Holds::kDamaged;
  return store_.was_lately_freed(id) ? wire::Holds::kFreed : wire::Holds::kNothing;
}

wire::Holds Sender::why_missing(const Copy* copy, const wire::Grant& grant) const {
  if (copy == nullptr || !copy->is_whole()) return holds(grant.object);
  if (!can_serve(copy, grant)) return wire::Holds::kOtherSize;
  if (spill_buffers_.has_stalled()) return wire::Holds::kDelayed;
  return copy->is_unreadable() ? wire::Holds::kUnreadable : wire::Holds::kNothing;
}

bool Sender::is_serving(PeerId peer) const {
  const Outlet* outlet = find_stable(outlets_, peer);
  return outlet != nullptr && (!outlet->unacknowledged.empty() || !outlet->grants.empty());
}

bool Sender::has_kept_up_with(PeerId peer) const {
  const Outlet* outlet = find_stable(outlets_, peer);
  return outlet == nullptr || std::ranges::all_of(outlet->unacknowledged, [&](const Sent& sent) {
           return sent.charge.bytes() <= outlet->acknowledged_bytes;
         });
}

Ticks Sender::stalled_for(PeerId peer) const {
  if (has_kept_up_with(peer) || !detector_.was_overtaken(peer)) return 0;
  const Time sent = outlets_.at(peer)->unacknowledged.front().charge.since();
  return context_.ticks - context_.tick_at(sent);
}

Set<ObjectId> Sender::owed_to(PeerId peer) const {
  Set<ObjectId> owed;
  const Outlet* outlet = find_stable(outlets_, peer);
  if (outlet == nullptr) return owed;
  for (const wire::Grant& grant : outlet->grants) owed.insert(grant.object);
  for (const Sent& sent : outlet->unacknowledged) owed.insert(sent.copy->id);
  return owed;
}

// A lull does not hold back express pieces, and does not wait for a peer that has stalled.
std::uint64_t Sender::bytes_in_service(bool with_primaries) const {
  Set<const Copy*> seen;
  std::uint64_t bytes = 0;
  for (const auto& [peer, outlet] : outlets_) {
    if (detector_.overdue(peer) > kAskAfter) continue;
    for (const Sent& sent : outlet->unacknowledged) {
      const Copy& host = sent.copy->host();
      if (!sent.flight || !is_served_in_place(*sent.copy) || !seen.insert(&host).second) continue;
      if (with_primaries || !host.is_idle()) bytes += host.own.extent.length;
    }
  }
  return bytes;
}

// Pieces are copied after a round has ended, and something may be waiting for their room.
Time Sender::deadline() const {
  if (has_unpinned_ && !admission_.idle()) return context_.now;
  return std::min({window_.deadline(), next_pings_, leads_.deadline(), copied_.deadline()});
}

void Sender::flush() {
  has_unpinned_ = false;
  copied_.flush();
  window_.expire(&detector_.own_link());
  express_.expire(&detector_.own_link());
  for (const PeerId peer : drained_) {
    if (Outlet* outlet = find_stable(outlets_, peer)) leave_leads_if_served(*outlet);
  }
  drained_.clear();
  for (const PeerId peer : std::exchange(in_lull_, {})) {
    if (Outlet* outlet = find_stable(outlets_, peer)) turns_.join(*outlet);
  }
  const bool was_held = std::exchange(is_held_, false);
  for (bool has_released = true; has_released;) {
    turns_.run(window_, [this](Outlet& outlet) { return send_next(outlet); }, kMostOwed);
    const std::vector<PeerId> released = leads_.release(window_.size(), window_.patience());
    for (const PeerId peer : released) turns_.join(*outlets_.at(peer));
    has_released = !released.empty();
  }
  slice_sums_.end_round();
  // The queue may have been full for long, while the window was too.
  if (is_held_ && !was_held) next_pings_ = last_sent_ + kBeforeFirstPings;
  if (is_held_ && next_pings_ <= context_.now) ping_those_held();
  const Duration pause =
      std::min(std::max(context_.now - last_sent_, kBeforeFirstPings), context_.length_of(1));
  next_pings_ = is_held_ ? std::min(next_pings_, context_.now + pause) : kNever;
}

// The queue may only seem full, because the peers that its pieces went to have stalled. A pong from
// a peer that has nothing on its way shows that.
void Sender::ping_those_held() {
  next_pings_ = kNever;
  std::size_t pinged = 0;
  for (const auto& [peer, outlet] : outlets_) {
    if (ping(*outlet) && ++pinged == kPingedAtOnce) return;
  }
}

// False if its pong would show nothing new.
bool Sender::ping(Outlet& outlet) {
  if (outlet.grants.empty() || outlet.in_flight || outlet.pinged != kNever) return false;
  outlet.pinged = context_.now;
  outlet.ping_place = shared_queue_.on_sent(0);
  peers_.send(outlet.peer, wire::NodePing{context_.now.time_since_epoch().count()});
  return true;
}

void Sender::on_pong(PeerId peer, Time asked) {
  Outlet* outlet = find_stable(outlets_, peer);
  if (outlet == nullptr || asked < outlet->pinged) return;
  outlet->pinged = kNever;
  shared_queue_.on_passed(outlet->ping_place);
}

// Any peer may stall with all that it has been sent. So it gets no second piece that would leave
// the others less of the budget than it holds itself.
bool Sender::has_its_share(const Outlet& outlet, std::uint64_t length) const {
  const std::uint64_t own = outlet.queue_limit.used();
  return own > 0 && !window_.is_under_ceiling(own + (2 * length));
}

// Where the bytes for the first grant are. Nothing while they are being read from disk.
std::optional<SpillBuffers::Block> Sender::locate(Outlet& outlet, const Copy* copy) const {
  const wire::Grant& grant = outlet.grants.front();
  if (!can_serve(copy, grant)) return SpillBuffers::Block{};
  if (copy->is_in_memory()) return SpillBuffers::Block{copy->extent_of(grant.block).offset};
  return spill_buffers_.has_stalled() ? SpillBuffers::Block{} : outlet.spilled.find(outlet.grants);
}

Step Sender::send_next(Outlet& outlet) {
  const auto& sent = outlet.unacknowledged;
  const bool is_striped = !sent.empty() && sent.front().stripe != 0;
  const std::size_t on_each = sent.size() / (is_striped ? outlet.stripes.count() : 1);
  // Express pieces alone hold back no other, or a run of them could do so for ever.
  const bool stalled = !outlet.queue_limit.is_unused() &&
                       must_wait(sent.front().charge, on_each, outlet.has_delivered);
  if (stalled || outlet.grants.empty() || outlet.queue_limit.is_reached()) {
    return {Step::Kind::kIdle};
  }

  const wire::Grant grant = outlet.grants.front();
  const std::uint8_t is_unasked = grant.unit == kUnasked ? 1 : 0;
  Copy* copy = store_.find(grant.object);
  if (copy != nullptr && is_served_in_place(*copy) && admission_.is_in_lull()) {
    in_lull_.push_back(outlet.peer);
    return {Step::Kind::kIdle};
  }
  std::optional<SpillBuffers::Block> bytes = locate(outlet, copy);
  if (!bytes) return {Step::Kind::kIdle};
  if (!bytes->offset || refer(outlet.peer, grant, *copy)) {
    const wire::Holds why = bytes->offset ? wire::Holds::kReferred : why_missing(copy, grant);
    outlet.pop_grant();
    peers_.send_piece(stripe_to(outlet.peer, grant.stripe),
                      {.holds = why, .is_unasked = is_unasked}, 0);
    leave_leads_if_served(outlet);
    return {Step::Kind::kMoved};
  }
  if (leads_.hold(outlet.peer, outlet.queue_limit.used())) return {Step::Kind::kIdle};
  // It keeps its turn for as long as its next acknowledgement is due.
  if (has_its_share(outlet, grant.length)) {
    return {sent.front().charge.is_overdue() ? Step::Kind::kIdle : Step::Kind::kAtCeiling};
  }
  is_held_ = shared_queue_.is_full();
  if (is_held_ || !window_.is_under_ceiling(grant.length)) return {Step::Kind::kAtCeiling};

  const std::uint64_t cost = outlet.only_yields() && !context_.draining ? kCostOfRepair : 1;
  outlet.has_delivered = false;
  outlet.pop_grant();
  const wire::Piece piece{
      .length = grant.length,
      .lease_age_ms = leases_.age_for_peer(*copy, grant.swarm != wire::SwarmKey{}),
      .is_unasked = is_unasked,
      .was_on_disk = static_cast<std::uint8_t>(!copy->is_in_memory())};
  if (Sent* block = send(outlet, grant, *copy, piece, *bytes, window_)) {
    block->buffer = std::move(bytes->hold);
    block->flight = outlet.queue_limit.on_sent(piece.length);
  }
  return {Step::Kind::kMoved, cost * grant.length};
}

}  // namespace plasmid
