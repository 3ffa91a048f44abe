#include "transfer/flow/routes.h"

#include <algorithm>

namespace plasmid {
namespace {

// Grants go to a stripe in runs, each of which costs a round of decisions at both ends. A run is at
// least a frame, and longer if the peer owes enough to give every stripe one.
constexpr std::uint64_t kShortestRun = wire::kLongFrame;
constexpr std::uint64_t kRunsOwed = wire::kMostStripes + 3;
// Longer than a retransmission takes, or than a holder waits for a core.
constexpr Duration kLongestPatience = std::chrono::seconds(1);
constexpr Duration kFirstBackoff = std::chrono::milliseconds(50);

}  // namespace

const Granted& Routes::oldest() const {
  const Route* first = &usual_;
  const auto since = [](const Route& route) {
    return route.granted.empty() ? kNever : route.granted.front()->charge.since();
  };
  for (const auto& stripe : stripes_) {
    if (since(*stripe) < since(*first)) first = stripe.get();
  }
  if (!unasked_.empty() && unasked_.front()->charge.since() < since(*first))
    return *unasked_.front();
  return *first->granted.front();
}

// The stripe that owes least goes next, so each is given what it delivers. But one that owes less
// than a run is filled first: a few pieces that travelled side by side would all land late, and
// together. The usual link is left to messages and lone reads, which then wait behind no payload.
std::uint8_t Routes::choose() {
  if (chosen_ != 0 && run_bytes_ < run_length_) return chosen_;
  const auto load = [](const Route& on) { return std::max(on.owed_bytes, kShortestRun - 1); };
  chosen_ = 0;
  run_bytes_ = 0;
  if (!is_fast()) return 0;
  std::uint64_t owed = 0;
  for (std::uint8_t number = 1; const auto& stripe : stripes_) {
    owed += stripe->owed_bytes;
    if (stripe->is_open && (chosen_ == 0 || load(*stripe) < load(route(chosen_)))) chosen_ = number;
    ++number;
  }
  run_length_ = std::max(kShortestRun, owed / kRunsOwed);
  return chosen_;
}

void Routes::send(Pool<Granted>::Pointer grant) {
  Route& on = route(grant->stripe);
  if (on.granted.empty()) on.last_progress = context_.now;
  on.owed_bytes += grant->charge.bytes();
  run_bytes_ += grant->charge.bytes();
  ++size_;
  peers_.send<wire::Grant>(stripe_from(peer_, grant->stripe), *grant);
  on.granted.push_back(std::move(grant));
}

void Routes::expect(Pool<Granted>::Pointer grant) {
  usual_.owed_bytes += grant->charge.bytes();
  ++size_;
  unasked_.push_back(std::move(grant));
}

bool Routes::match(std::uint8_t stripe, std::span<const wire::Piece> pieces) {
  if (stripe > stripes_.size()) return false;
  auto& granted = route(stripe).granted;
  for (std::size_t next = 0; const wire::Piece& piece : pieces) {
    if (piece.is_unasked != 0) {
      if (stripe != 0 || unasked_.empty() || piece.overtakes != 0) return false;
      granted.push_back(std::move(unasked_.front()));
      unasked_.pop_front();
    }
    const std::size_t answered =
        piece.is_unasked != 0 ? granted.size() - 1 : next + piece.overtakes;
    if (answered >= granted.size()) return false;
    std::rotate(&granted[next], &granted[answered], &granted[answered] + 1);
    if (!piece.is_missing() && piece.length != granted[next]->length) return false;
    ++next;
  }
  return true;
}

void Routes::pop(std::uint8_t stripe, const wire::Piece& piece) {
  Route& on = route(stripe);
  const bool is_express = on.granted.front()->express != 0;
  on.owed_bytes -= on.granted.front()->charge.bytes();
  on.granted.pop_front();
  on.last_progress = context_.now;
  --size_;
  if (piece.is_missing()) return;
  if (piece.needs_ack != 0) ++on.to_acknowledge;
  if (!is_express) measure(piece.length);
}

void Routes::acknowledge() {
  for (std::uint8_t stripe = 0; stripe <= static_cast<std::uint8_t>(stripes_.size()); ++stripe) {
    const std::uint64_t pieces = std::exchange(route(stripe).to_acknowledge, 0);
    if (pieces > 0) peers_.send(stripe_from(peer_, stripe), wire::Ack{pieces});
  }
  chosen_ = 0;  // The next grants will probably share a packet with an Ack.
}

// A sample is a fixed number of bytes, so a faster peer gets its stripes sooner, and a peer that
// sends little gets none, however fast.
void Routes::measure(std::uint64_t bytes) {
  const Settings& settings = context_.settings;
  const Duration elapsed = std::max(context_.now - sample_start_, Duration(1));
  sample_bytes_ += bytes;
  const bool is_slow = elapsed > settings.stripe_sample_time;
  if (!is_slow && sample_bytes_ < settings.stripe_sample_bytes) return;
  sample_start_ = context_.now;
  sample_bytes_ = 0;
  if (is_slow || context_.now < no_stripes_before_) return;
  fast_at_ = context_.now;
  const auto filled = 3 * settings.stripe_sample_time / (2 * elapsed);
  wanted_ = std::min<std::size_t>(1 + filled, wire::kMostStripes);
}

void Routes::dial_stripes() {
  while (lacks_stripes()) {
    stripes_.push_back(std::make_unique<Route>());
    const auto stripe = static_cast<std::uint8_t>(stripes_.size());
    peers_.send(stripe_from(peer_, stripe), wire::Stripe{stripe});
  }
}

void Routes::on_stripe_open(std::uint64_t stripe) {
  if (stripe - 1 < stripes_.size()) stripes_[stripe - 1]->is_open = true;
}

// A stripe that never opened is done without, and is not dialed again while the others last.
void Routes::on_stripe_reset(std::uint8_t stripe) {
  if (stripe <= stripes_.size() && route(stripe).is_open) back_off();
}

Duration Routes::patience() const {
  return std::min(kLongestPatience, context_.length_of(kAskAfter));
}

// A stripe that merely is no longer needed delivers what it owes first, so no piece is sent twice.
void Routes::review(Duration time_to_stall) {
  const auto owes = [](const auto& stripe) { return !stripe->granted.empty(); };
  const auto has_stalled = [&](const auto& stripe) {
    return owes(stripe) &&
           context_.now - stripe->last_progress >= std::max(time_to_stall, patience());
  };
  if (std::ranges::any_of(stripes_, has_stalled)) return back_off();
  if (!is_fast() && std::ranges::none_of(stripes_, owes)) close_stripes();
}

// The pause doubles while failures follow each other within a timeout.
void Routes::back_off() {
  const Duration timeout = context_.settings.timeout;
  const bool is_repeat = no_stripes_before_ > context_.now - timeout;
  backoff_ = is_repeat ? std::min(2 * backoff_, timeout) : kFirstBackoff;
  no_stripes_before_ = context_.now + backoff_;
  close_stripes();
}

void Routes::close_stripes() {
  disconnect_stripes();
  peers_.send(peer_, wire::EndStripes{});
  wanted_ = chosen_ = 0;
  for (const auto& stripe : std::exchange(stripes_, {})) {
    for (Pool<Granted>::Pointer& grant : stripe->granted) {
      grant->stripe = 0;
      --size_;
      send(std::move(grant));
    }
  }
}

void Routes::disconnect_stripes() {
  for (auto stripe = static_cast<std::uint8_t>(stripes_.size()); stripe > 0; --stripe)
    peers_.links().disconnect(stripe_from(peer_, stripe));
}

}  // namespace plasmid
