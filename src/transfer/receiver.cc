#include "transfer/receiver.h"

#include <ranges>

#include "wire/peer_messages.h"

namespace plasmid {

constexpr int kLatencySamples = 10;  // About as many as the average remembers.

void Granted::revoke() {
  links.finish_reading(want->peer());
  want = nullptr;
}

Receiver::Receiver(const Context& context, Peers& peers, Budget& budget, Rests& rests)
    : context_(context),
      peers_(peers),
      rests_(rests),
      windows_{Window(context, budget, Direction::kReceiving),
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

Receiver::Landed Receiver::land(PeerId peer, const wire::Piece& piece) {
  Inlet& inlet = *inlets_.at(peer);
  Granted& grant = *inlet.granted.front();
  const Landed landed{grant.want, grant.block, grant.charge.since()};
  if (grant.want != nullptr) --grant.want->granted_count_;
  rests_.note_tempo(piece.tempo, landed.granted_at);
  if (!piece.is_missing()) {
    grant.charge.note_delivery(inlet.distance);
    received_bytes_ += piece.length;
    ++inlet.to_acknowledge;
    enlist(to_acknowledge_, inlet);
  }
  Queue& queue = inlet.queues[static_cast<std::size_t>(grant.lane)];
  queue.owed_bytes -= grant.place.length;
  const Duration latency = context_.now - landed.granted_at;
  queue.latency += (latency - queue.latency) / (queue.latency == Duration{} ? 1 : kLatencySamples);
  queue.wants.splice(queue.wants.begin(), queue.at_share);
  inlet.granted.pop_front();
  inlet.has_delivered = true;
  if (inlet.granted.empty()) inlet.exchange.reset();
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    if (!inlet.queues[lane].wants.empty()) turns_[lane].join(inlet.queues[lane]);
  }
  return landed;
}

void Receiver::flush() {
  while (!to_acknowledge_.empty()) {
    Inlet& inlet = take_front(to_acknowledge_);
    peers_.send(inlet.peer, wire::Ack{std::exchange(inlet.to_acknowledge, 0)});
  }
  for (Window& window : windows_) window.expire();
  // When the ceiling is what binds, the lane that met it is first next time, and then last.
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

Step Receiver::grant_next(Queue& queue, Window& window) {
  Inlet& inlet = *queue.inlet;
  const std::size_t granted = inlet.granted.size();
  if (granted == wire::kMostGrants) return {Step::Kind::kIdle};
  const bool stalled =
      granted > 0 && is_stalled(inlet.granted.front()->charge, granted, inlet.has_delivered);
  while (!queue.wants.empty()) {
    Want& want = queue.wants.front();
    // A lone read would not wait behind what is overdue, unless that is another of its kind.
    if (stalled && (want.lane_ != Lane::kLoneReads || queue.owed_bytes > 0)) break;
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
    // Large reads from one peer share it. Pushes keep their order.
    if (want.lane_ == Lane::kLargeReads) queue.wants.push_back(take_front(queue.wants));
    grant(queue, want, *range, window);
    return {Step::Kind::kMoved, range->place.length};
  }
  return {Step::Kind::kIdle};
}

void Receiver::grant(Queue& queue, Want& want, const Range& range, Window& window) {
  Inlet& inlet = *queue.inlet;
  const bool opens_exchange = want.lane_ == Lane::kSmallReads && queue.owed_bytes == 0;
  const std::uint64_t surcharge = opens_exchange ? window.cost_of_exchange() : 0;
  queue.owed_bytes += range.place.length;
  if (!inlet.exchange) inlet.exchange.emplace(peers_, inlet.peer);
  want.granted_.push_back(*inlet.granted.emplace_back(
      pool_.make(want, want.lane_, range, window, surcharge, peers_.links())));
  ++want.granted_count_;
  inlet.has_delivered = false;
  const auto length = static_cast<std::uint32_t>(range.place.length);
  const bool express = want.lane_ == Lane::kLoneReads;
  if (express) window.note_lone_read();
  peers_.send(inlet.peer, wire::Grant{range.object, range.block, length, express ? 1U : 0U,
                                      range.is_referable ? 1U : 0U});
  want.on_granted(range.block);
}

Time Receiver::deadline() const {
  return std::ranges::min(windows_ | std::views::transform(&Window::deadline));
}

}  // namespace plasmid
