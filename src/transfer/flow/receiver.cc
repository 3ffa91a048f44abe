#include "transfer/flow/receiver.h"

#include <ranges>

#include "ownership/holder/shares.h"
#include "wire/peer_messages.h"

namespace plasmid {
namespace {

using std::chrono::milliseconds;

constexpr int kLatencySamples = 10;  // Of the moving averages.
// Shorter hiccups are common on a busy machine, and over before another peer could help.
constexpr Duration kShortestStall = milliseconds(150);
constexpr int kRoundTripsToStall = 3;
constexpr Duration kShortestLag = milliseconds(40);
constexpr int kRoundTripsToLag = 8;
// With more fast peers than this, a node has connections enough to fill its link.
constexpr std::size_t kMostStripedPeers = 16;
// Slower pieces that land together leave gaps, in which their sender takes this node for stalled
// and gives its share to other destinations. So they go one after another, on the usual link.
constexpr Duration kSlowPush = milliseconds(20);
// Below this, an exchange costs more for its frames than for its bytes.
constexpr std::uint64_t kThinExchange = 64 * kKiB;
// A shorter wait behind spilled objects is not worth asking twice for those that are spilled too.
constexpr Duration kSlowDisk = milliseconds(10);
// More would overflow the peer's window for express pieces, and wait behind its disk after all.
constexpr std::uint64_t kMostPastDisk = 256 * kKiB;

}  // namespace

Receiver::Receiver(const Context& context, Peers& peers, Detector& detector, const Shares& shares,
                   Budget& budget)
    : context_(context),
      peers_(peers),
      detector_(detector),
      shares_(shares),
      budget_(budget),
      credits_(context, peers, budget),
      congestion_(context, peers.links()),
      windows_{Window(context, budget, Direction::kReceiving),
               Window(context, budget, Direction::kReceiving),
               Window(context, budget, Direction::kReceiving),
               Window(context, budget, Direction::kReceiving),
               Window(context, budget, Direction::kReceiving),
               Window(context, budget, Direction::kReceiving),
               Window(context, budget, Direction::kReceiving)} {}

void Receiver::queue(Want& want) {
  Inlet& inlet = find_or_make(inlets_, want.peer_, *this, want.peer_);
  if (inlet.slow_disk_until > context_.now && want.lane_ == Lane::kSmallReads &&
      want.may_pass_disk()) {
    want.unlink();
    want.lane_ = Lane::kPastDisk;
  }
  const auto lane = static_cast<std::size_t>(want.lane_);
  Queue& queue = inlet.queues[lane];
  queue.is_urgent = (queue.is_urgent && !queue.wants.empty()) || !want.may_join();
  enlist(queue.wants, want);
  turns_[lane].join(queue);
}

void Receiver::on_slow_disk(Inlet& inlet) {
  const Time until = context_.now + context_.length_of(kAskAfter);
  if (std::exchange(inlet.slow_disk_until, until) > context_.now) return;
  for_each_member(inlet.queues[static_cast<std::size_t>(Lane::kSmallReads)].wants,
                  [this](Want& want) { queue(want); });
}

Duration Receiver::latency_of(const Want& want) const {
  const Inlet* inlet = find_stable(inlets_, want.peer_);
  return inlet == nullptr ? Duration{}
                          : inlet->queues[static_cast<std::size_t>(want.lane_)].latency;
}

bool Receiver::expect(PeerId peer, const Ref& ref, Want* want) {
  Inlet* inlet = find_stable(inlets_, peer);
  if (inlet == nullptr || !inlet->credit.spend(ref.size)) return false;
  const std::optional<Range> chosen = want == nullptr ? std::nullopt : want->choose();
  if (!chosen || chosen->object != ref.id || chosen->place.length != ref.size) want = nullptr;
  if (want == nullptr) inlet->credit.note_waste();
  const Range range = want == nullptr ? Range{ref.id, 0, {0, ref.size}} : *chosen;
  const Lane lane = want == nullptr ? Lane::kPrimaries : want->lane_;
  auto granted = open_grant(inlet->queues[static_cast<std::size_t>(lane)], want, range, 0);
  granted->asked_at = inlet->credit.heard_at();
  inlet->granted.expect(std::move(granted));
  if (want != nullptr) want->on_granted(range);
  return true;
}

bool Receiver::on_credited(PeerId peer, const wire::Credited& said) {
  Inlet* inlet = find_stable(inlets_, peer);
  return inlet != nullptr && inlet->credit.on_credited(said);
}

void Receiver::note_lack_of_credit(PeerId peer, std::uint64_t size) {
  find_or_make(inlets_, peer, *this, peer).credit.note_lack(size);
}

bool Receiver::match(PeerId link, std::span<const wire::Piece> pieces) {
  if (pieces.empty()) return true;
  Inlet* inlet = find_stable(inlets_, peer_at(link));
  return inlet != nullptr && link == stripe_from(inlet->peer, stripe_of(link)) &&
         inlet->granted.match(stripe_of(link), pieces);
}

std::optional<Extent> Receiver::place_of(PeerId link, std::size_t index) const {
  const Granted& grant = inlets_.at(peer_at(link))->granted.at(stripe_of(link), index);
  return grant.want == nullptr ? std::nullopt : std::optional(grant.place);
}

void Receiver::on_payload(PeerId link) {
  Inlet* inlet = find_stable(inlets_, peer_at(link));
  if (inlet == nullptr) return;
  inlet->last_progress = context_.now;
  inlet->granted.on_payload(stripe_of(link));
}

void Receiver::land(PeerId link, const wire::Piece& piece, std::uint64_t checksum) {
  const PeerId peer = peer_at(link);
  Inlet& inlet = *inlets_.at(peer);
  Granted& grant = inlet.granted.at(stripe_of(link), 0);
  Want* const want = grant.want;
  Landed landed{grant.block, grant.unit, grant.asked_at, {}, checksum, Time::min()};
  landed.slice_sum = piece.slice_sum;
  if (want != nullptr) --want->granted_count_;
  if (piece.was_on_disk != 0 && context_.now - landed.granted_at >= kSlowDisk) on_slow_disk(inlet);
  if (piece.is_missing()) {
    landed.missing = piece.holds;
  } else {
    if (piece.is_unasked == 0) grant.charge.note_delivery(inlet.distance);
    received_bytes_ += piece.length;
    if (piece.needs_ack != 0) enlist(to_acknowledge_, inlet);
  }
  // The sender measured the lease's age after `granted_at`, so this errs on the safe side.
  if (piece.lease_age_ms != wire::Piece::kAncient) {
    landed.vouched = landed.granted_at - milliseconds(piece.lease_age_ms);
  }
  // Stripes that work must not hide a usual link that does not.
  if (link == peer) detector_.on_proof({peer}, landed.granted_at);

  Queue& queue = inlet.queues[static_cast<std::size_t>(grant.lane)];
  queue.owed_bytes -= grant.place.length;
  --queue.owed_pieces;
  piece.is_unasked != 0 ? inlet.credit.on_landed(grant.length)
                        : note_latency(queue, context_.now - landed.granted_at);
  const bool ends_batch = grant.lane == Lane::kPrimaries && queue.owed_pieces == 0;
  queue.wants.splice(queue.wants.begin(), queue.at_share);
  inlet.granted.pop(stripe_of(link), piece);
  inlet.has_delivered = true;
  inlet.is_stalled = false;
  inlet.last_progress = context_.now;
  if (inlet.granted.empty()) {
    inlet.in_flight.reset();
    inlet.ListHook<Owing>::unlink();
  }
  if (ends_batch) inlet.credit.top_up(may_give_credit());
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    if (!inlet.queues[lane].wants.empty()) turns_[lane].join(inlet.queues[lane]);
  }
  if (want != nullptr) want->on_piece(landed);
}

// Credit would pass the offers that wait for the window.
bool Receiver::may_give_credit() const {
  return !primaries_wait_ && !congestion_.limit() &&
         credits_.in_flight() < window(Lane::kPrimaries).size();
}

void Receiver::note_latency(Queue& queue, Duration latency) {
  queue.latency += (latency - queue.latency) / (queue.latency == Duration{} ? 1 : kLatencySamples);
  mean_latency_ += (latency - mean_latency_) / kLatencySamples;
  const Duration usual = usual_latency_ == Duration{} ? latency : usual_latency_;
  usual_latency_ = usual + (std::min(latency, 2 * usual) - usual) / (4 * kLatencySamples);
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

void Receiver::on_stripe_open(PeerId peer, std::uint64_t stripe) {
  if (Inlet* inlet = find_stable(inlets_, peer)) inlet->granted.on_stripe_open(stripe);
}

void Receiver::on_stripe_reset(PeerId link) {
  if (Inlet* inlet = find_stable(inlets_, peer_at(link)))
    inlet->granted.on_stripe_reset(stripe_of(link));
}

void Receiver::on_reset(PeerId peer) {
  Inlet* inlet = find_stable(inlets_, peer);
  if (inlet == nullptr) return;
  inlet->granted.disconnect_stripes();
  inlet->granted.for_each([](const Granted& grant) {
    if (grant.want != nullptr) grant.want->cancel();
  });
  inlets_.erase(peer);
}

bool Receiver::is_stalled(PeerId peer) const {
  const Inlet* inlet = find_stable(inlets_, peer);
  return inlet != nullptr && inlet->is_stalled;
}

// A piece that does come after a stall has a long latency, so its peer's next stall takes longer.
Duration Receiver::time_to_stall(const Inlet& inlet) const {
  const Duration round_trip = std::max(inlet.longest_latency, mean_latency_);
  return std::max(kShortestStall, kRoundTripsToStall * round_trip);
}

// A node that is short of CPU gains nothing by stripes, and their handshakes delay its pongs.
void Receiver::add_stripes(Inlet& inlet) {
  if (detector_.is_behind()) return;
  if (!inlet.granted.has_stripes() && striped_.size() >= kMostStripedPeers) return;
  inlet.granted.dial_stripes();
  enlist(striped_, inlet);
}

void Receiver::review_stripes() {
  if (striped_.empty() || context_.now < next_review_) return;
  next_review_ = context_.now + kShortestStall / 3;
  for_each_member(striped_, [this](Inlet& inlet) {
    if (inlet.granted.has_stripes()) inlet.granted.review(time_to_stall(inlet));
    if (!inlet.granted.has_stripes()) inlet.ListHook<Striped>::unlink();
  });
}

std::vector<PeerId> Receiver::find_stalled() {
  std::vector<PeerId> stalled;
  if (context_.now < next_look_) return stalled;
  next_look_ = owing_.empty() ? kNever : context_.now + kShortestStall / 3;
  for (Inlet& inlet : owing_) {
    const Duration patience = time_to_stall(inlet);
    inlet.is_stalled = context_.now - inlet.last_progress >= patience &&
                       detector_.own_link().may_blame(inlet.last_progress + (patience / 2));
    if (inlet.is_stalled) stalled.push_back(inlet.peer);
  }
  return stalled;
}

std::vector<Receiver::Lag> Receiver::find_lagging() {
  std::vector<Lag> lagging;
  if (context_.now < next_lag_look_) return lagging;
  next_lag_look_ = owing_.empty() ? kNever : context_.now + kShortestStall / 3;
  const bool is_alone =
      usual_latency_ > Duration() && !owing_.empty() && &owing_.front() == &owing_.back();
  const Duration patience =
      std::max(kShortestLag, kRoundTripsToLag * usual_latency_ / (is_alone ? 2 : 1));
  for (Inlet& inlet : owing_) {
    const Time granted_at = inlet.granted.oldest().charge.since();
    if (context_.now - granted_at >= patience &&
        (is_alone || inlet.last_progress > granted_at || inlet.is_stalled) &&
        detector_.own_link().may_blame(granted_at + (patience / 2)))
      lagging.push_back({inlet.peer, context_.now - granted_at, is_alone});
  }
  return lagging;
}

void Receiver::on_pong(PeerId link, Time asked) {
  const bool may_have_queued = !is_probe_link(link) && peers_.is_exchanging(link);
  if (link == kSelf || may_have_queued || asked > context_.now) return;
  congestion_.on_pong(link, context_.now - asked);
}

void Receiver::flush() {
  while (!to_acknowledge_.empty()) {
    Inlet& inlet = take_front(to_acknowledge_);
    inlet.granted.acknowledge();
    if (inlet.granted.lacks_stripes()) add_stripes(inlet);
  }
  review_stripes();
  for (Window& window : windows_) {
    window.set_limit(congestion_.limit());
    window.expire(&detector_.own_link());
  }
  // Lanes share the link as their windows do, so repairs get a fifth of it beside a read.
  if (read_at_ > context_.now - kShortestStall) {
    const std::uint64_t quarter = std::max<std::uint64_t>(window(read_lane_).size() / 4, 1);
    windows_[static_cast<std::size_t>(Lane::kRepairs)].set_limit(quarter);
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
    if (static_cast<Lane>(lane) == Lane::kPrimaries) primaries_wait_ = !turns_[lane].empty();
    if (under_ceiling) continue;
    first_lane_ = moved ? lane + 1 : lane;
    return;
  }
}

// A lane that the peer owes nothing may always have one grant, so that no other lane can starve it.
// A peer that has stalled gets only a lone read, which overtakes the overdue pieces at the sender.
bool Receiver::must_hold_back(const Queue& queue, Lane lane) const {
  const Inlet& inlet = *queue.inlet;
  if (queue.owed_pieces == 0) return inlet.is_stalled && !is_express(lane);
  const std::size_t granted = inlet.granted.size();
  const std::size_t most = inlet.most_grants.value_or(context_.settings.first_grants);
  if (inlet.is_stalled || granted + kLanes > most) return true;
  if (lane == Lane::kPastDisk) return queue.owed_bytes >= kMostPastDisk;
  return must_wait(inlet.granted.oldest().charge, granted / inlet.granted.connections(),
                   inlet.has_delivered);
}

// Nagle's algorithm, for the gathers of different workers: while a thin exchange is open, the next
// one fills up. That pays only if the time goes on waiting for cores, and not on distance.
bool Receiver::waits_to_join(const Queue& queue) const {
  return !queue.is_urgent && queue.owed_pieces > 0 && queue.owed_bytes < kThinExchange &&
         queue.granted_at < context_.now && queue.latency / 2 > queue.inlet->distance.least();
}

Step Receiver::grant_next(Queue& queue, Window& window) {
  if (waits_to_join(queue)) return {Step::Kind::kIdle};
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

// After a mismatch the holder must see the Audit, on the usual link, before the next grant.
std::uint8_t Receiver::stripe_for(Inlet& inlet, const Want& want, const Range& range) {
  if (range.must_follow && !want.granted_.empty()) return want.granted_.back().stripe;
  const Duration latency = inlet.queues[static_cast<std::size_t>(want.lane_)].latency;
  if (want.lane_ == Lane::kPushes && latency > kSlowPush) return 0;
  return is_express(want.lane_) || want.mismatches > 0 ? 0 : inlet.granted.choose();
}

Pool<Granted>::Pointer Receiver::open_grant(Queue& queue, Want* want, const Range& range,
                                            std::uint64_t surcharge) {
  Inlet& inlet = *queue.inlet;
  const auto lane = &queue - inlet.queues.data();
  queue.owed_bytes += range.place.length;
  ++queue.owed_pieces;
  queue.granted_at = context_.now;
  if (!inlet.in_flight) {
    inlet.in_flight.emplace(peers_, detector_, inlet.peer);
    inlet.last_progress = context_.now;
    owing_.push_back(inlet);
    next_look_ = std::min(next_look_, context_.now + kShortestStall);
    next_lag_look_ = std::min(next_lag_look_, context_.now + kShortestStall);
  }
  inlet.has_delivered = false;
  auto granted = pool_.make(want, static_cast<Lane>(lane), range, windows_[lane], surcharge);
  if (want == nullptr) return granted;
  want->granted_.push_back(*granted);
  ++want->granted_count_;
  return granted;
}

void Receiver::grant(Queue& queue, Want& want, const Range& range, Window& window) {
  Inlet& inlet = *queue.inlet;
  const bool opens_exchange =
      want.lane_ == Lane::kSmallReads && !want.is_in_swarm() && queue.owed_bytes == 0;
  const std::uint8_t stripe = stripe_for(inlet, want, range);
  auto granted = open_grant(queue, &want, range, opens_exchange ? window.cost_of_exchange() : 0);
  granted->stripe = stripe;
  if (const Share* share = shares_.find(range.object.owner); share && share->is_described())
    granted->marks |= wire::Grant::kKnowsJob;
  if (want.lane_ == Lane::kLoneReads) window.note_lone_read();
  if (want.lane_ == Lane::kSmallReads || want.lane_ == Lane::kLargeReads) {
    read_at_ = context_.now;
    read_lane_ = want.lane_;
  }
  inlet.granted.send(std::move(granted));
  want.on_granted(range);
}

Time Receiver::deadline() const {
  return std::min({owing_.empty() ? kNever : std::min(next_look_, next_lag_look_),
                   striped_.empty() ? kNever : next_review_,
                   std::ranges::min(windows_ | std::views::transform(&Window::deadline))});
}

}  // namespace plasmid
