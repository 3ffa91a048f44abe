#include "transfer/receiver.h"

#include <ranges>

#include "wire/peer_messages.h"

namespace plasmid {
namespace {

using std::chrono::milliseconds;

constexpr int kLatencySamples = 10;  // Of the moving averages.
// Shorter hiccups are common on a busy machine, and over before another peer could help.
constexpr Duration kShortestStall = milliseconds(150);
constexpr int kRoundTripsToStall = 3;

}  // namespace

Receiver::Receiver(const Context& context, Peers& peers, Detector& detector, Budget& budget)
    : context_(context),
      peers_(peers),
      detector_(detector),
      budget_(budget),
      congestion_(context, peers.links()),
      windows_{Window(context, budget, Direction::kReceiving),
               Window(context, budget, Direction::kReceiving),
               Window(context, budget, Direction::kReceiving),
               Window(context, budget, Direction::kReceiving),
               Window(context, budget, Direction::kReceiving)} {}

void Receiver::queue(Want& want) {
  const auto lane = static_cast<std::size_t>(want.lane_);
  Queue& queue = find_or_make(inlets_, want.peer_, want.peer_).queues[lane];
  enlist(queue.wants, want);
  turns_[lane].join(queue);
}

Duration Receiver::latency_of(const Want& want) const {
  const Inlet* inlet = find_stable(inlets_, want.peer_);
  return inlet == nullptr ? Duration{}
                          : inlet->queues[static_cast<std::size_t>(want.lane_)].latency;
}

bool Receiver::match(PeerId peer, std::span<const wire::Piece> pieces) {
  if (pieces.empty()) return true;
  Inlet* inlet = find_stable(inlets_, peer);
  if (inlet == nullptr) return false;
  auto next = inlet->granted.begin();
  for (const wire::Piece& piece : pieces) {
    if (std::cmp_greater_equal(piece.overtakes, inlet->granted.end() - next)) return false;
    const auto answered = next + static_cast<std::ptrdiff_t>(piece.overtakes);
    std::rotate(next, answered, answered + 1);
    if (!piece.is_missing() && piece.length != (*next)->place.length) return false;
    ++next;
  }
  return true;
}

std::optional<Extent> Receiver::place_of(PeerId peer, std::size_t index) const {
  const Granted& grant = *inlets_.at(peer)->granted[index];
  return grant.want == nullptr ? std::nullopt : std::optional(grant.place);
}

void Receiver::on_payload(PeerId peer) {
  if (Inlet* inlet = find_stable(inlets_, peer)) inlet->last_progress = context_.now;
}

void Receiver::land(PeerId peer, const wire::Piece& piece, std::uint64_t checksum) {
  Inlet& inlet = *inlets_.at(peer);
  Granted& grant = *inlet.granted.front();
  Want* const want = grant.want;
  Landed landed{grant.block, grant.unit, grant.charge.since(), {}, checksum, Time::min()};
  if (want != nullptr) --want->granted_count_;
  if (piece.is_missing()) {
    landed.missing = piece.holds;
  } else {
    grant.charge.note_delivery(inlet.distance);
    received_bytes_ += piece.length;
    ++inlet.to_acknowledge;
    enlist(to_acknowledge_, inlet);
  }
  // The sender measured the lease's age after `granted_at`, so this errs on the safe side.
  if (piece.lease_age_ms != wire::Piece::kAncient) {
    landed.vouched = landed.granted_at - milliseconds(piece.lease_age_ms);
  }
  detector_.on_proof({peer}, landed.granted_at);

  Queue& queue = inlet.queues[static_cast<std::size_t>(grant.lane)];
  queue.owed_bytes -= grant.place.length;
  --queue.owed_pieces;
  note_latency(queue, context_.now - landed.granted_at);
  queue.wants.splice(queue.wants.begin(), queue.at_share);
  inlet.granted.pop_front();
  inlet.has_delivered = true;
  inlet.is_stalled = false;
  inlet.last_progress = context_.now;
  if (inlet.granted.empty()) {
    inlet.in_flight.reset();
    inlet.ListHook<Owing>::unlink();
  }
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    if (!inlet.queues[lane].wants.empty()) turns_[lane].join(inlet.queues[lane]);
  }
  if (want != nullptr) want->on_piece(landed);
}

void Receiver::note_latency(Queue& queue, Duration latency) {
  queue.latency += (latency - queue.latency) / (queue.latency == Duration{} ? 1 : kLatencySamples);
  mean_latency_ += (latency - mean_latency_) / kLatencySamples;
  Duration& longest = queue.inlet->longest_latency;
  longest = std::max(latency, longest - longest / kLatencySamples);
}

Receiver::Yield Receiver::yield_of(PeerId peer) const {
  const Inlet* inlet = find_stable(inlets_, peer);
  if (inlet == nullptr) return {};
  const auto has_wants = [](const Queue& queue) { return !queue.wants.empty(); };
  const bool owes = !inlet->granted.empty();
  return {inlet->sound_bytes, !owes && std::ranges::any_of(inlet->queues, has_wants),
          owes ? detector_.stalled_for(peer) : 0};
}

// A higher limit takes effect when the next piece lands.
void Receiver::on_limit(PeerId peer, std::uint64_t grants) {
  if (Inlet* inlet = find_stable(inlets_, peer))
    inlet->most_grants = std::min<std::uint64_t>(grants, wire::kMostGrants);
}

void Receiver::on_reset(PeerId peer) {
  const Inlet* inlet = find_stable(inlets_, peer);
  if (inlet == nullptr) return;
  for (const auto& grant : inlet->granted) {
    if (grant->want != nullptr) grant->want->cancel();
  }
  inlets_.erase(peer);
}

bool Receiver::is_stalled(PeerId peer) const {
  const Inlet* inlet = find_stable(inlets_, peer);
  return inlet != nullptr && inlet->is_stalled;
}

// A piece that does come after a stall has a long latency, so its peer's next stall takes longer.
std::vector<PeerId> Receiver::find_stalled() {
  std::vector<PeerId> stalled;
  if (context_.now < next_look_) return stalled;
  next_look_ = owing_.empty() ? kNever : context_.now + kShortestStall / 3;
  for (Inlet& inlet : owing_) {
    const Duration round_trip = std::max(inlet.longest_latency, mean_latency_);
    const Duration quiet = context_.now - inlet.last_progress;
    inlet.is_stalled = quiet >= std::max(kShortestStall, kRoundTripsToStall * round_trip);
    if (inlet.is_stalled) stalled.push_back(inlet.peer);
  }
  return stalled;
}

void Receiver::on_pong(PeerId link, Time asked) {
  const bool may_have_queued = !is_probe_link(link) && peers_.is_exchanging(link);
  if (link == kSelf || may_have_queued || asked > context_.now) return;
  congestion_.on_pong(link, context_.now - asked);
}

void Receiver::flush() {
  while (!to_acknowledge_.empty()) {
    Inlet& inlet = take_front(to_acknowledge_);
    peers_.send(inlet.peer, wire::Ack{std::exchange(inlet.to_acknowledge, 0)});
  }
  for (Window& window : windows_) {
    window.set_limit(congestion_.limit());
    window.expire();
  }
  // A lane that the ceiling stops goes first next time, so that the others cannot starve it. If it
  // did grant something, it goes last.
  for (std::size_t i = 0; i < kLanes; ++i) {
    const std::size_t lane = (first_lane_ + i) % kLanes;
    Window& window = windows_[lane];
    bool moved = false;
    const bool under_ceiling = turns_[lane].run(window, [&](Queue& queue) {
      const Step step = grant_next(queue, window);
      moved = moved || step.kind == Step::Kind::kMoved;
      return step;
    });
    if (under_ceiling) continue;
    first_lane_ = moved ? lane + 1 : lane;
    return;
  }
}

// A lane that the peer owes nothing may always have one grant, so that no other lane can starve it.
// A peer that has stalled gets only a lone read, which overtakes the overdue pieces at the sender.
bool Receiver::must_hold_back(const Queue& queue, Lane lane) const {
  const Inlet& inlet = *queue.inlet;
  if (queue.owed_pieces == 0) return inlet.is_stalled && lane != Lane::kLoneReads;
  const std::size_t granted = inlet.granted.size();
  const std::size_t most = inlet.most_grants.value_or(context_.settings.first_grants);
  return inlet.is_stalled || granted + kLanes > most ||
         must_wait(inlet.granted.front()->charge, granted, inlet.has_delivered);
}

Step Receiver::grant_next(Queue& queue, Window& window) {
  while (!queue.wants.empty()) {
    Want& want = queue.wants.front();
    if (must_hold_back(queue, want.lane_)) break;
    if (queue.owed_bytes >= want.share()) {
      queue.at_share.push_back(take_front(queue.wants));
      continue;
    }
    const std::optional<Range> range = want.choose();
    if (!range) {
      queue.wants.pop_front();
      continue;
    }
    if (!window.is_under_ceiling(range->place.length)) return {Step::Kind::kAtCeiling};
    // Large reads from one peer take turns. The other lanes keep their order: a swarm that went to
    // the back there would get one piece for each pass through all the gathers that came after it.
    if (want.lane_ == Lane::kLargeReads) queue.wants.push_back(take_front(queue.wants));
    grant(queue, want, *range, window);
    return {Step::Kind::kMoved, range->place.length};
  }
  return {Step::Kind::kIdle};
}

void Receiver::grant(Queue& queue, Want& want, const Range& range, Window& window) {
  Inlet& inlet = *queue.inlet;
  const bool opens_exchange =
      want.lane_ == Lane::kSmallReads && !want.is_in_swarm() && queue.owed_bytes == 0;
  const std::uint64_t surcharge = opens_exchange ? window.cost_of_exchange() : 0;
  queue.owed_bytes += range.place.length;
  ++queue.owed_pieces;
  if (!inlet.in_flight) {
    inlet.in_flight.emplace(peers_, detector_, inlet.peer);
    inlet.last_progress = context_.now;
    owing_.push_back(inlet);
    next_look_ = std::min(next_look_, context_.now + kShortestStall);
  }
  want.granted_.push_back(
      *inlet.granted.emplace_back(pool_.make(want, want.lane_, range, window, surcharge)));
  ++want.granted_count_;
  inlet.has_delivered = false;
  const bool express = want.lane_ == Lane::kLoneReads;
  if (express) window.note_lone_read();
  peers_.send(inlet.peer,
              wire::Grant{range.object, range.block, static_cast<std::uint32_t>(range.place.length),
                          express, range.is_referable, range.unit, range.swarm});
  want.on_granted(range);
}

Time Receiver::deadline() const {
  return std::min(owing_.empty() ? kNever : next_look_,
                  std::ranges::min(windows_ | std::views::transform(&Window::deadline)));
}

}  // namespace plasmid
