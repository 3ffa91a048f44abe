#include "transfer/silence.h"

#include <algorithm>
#include <utility>

namespace plasmid {
namespace {

// Bytes that arrive while a ping is open are never from before a cut that is older than this: the
// kernel would have broken the connection, for want of acknowledgements.
constexpr Ticks kOldestBytes = kSuspectAfter + kBriefly;

}  // namespace

bool Questions::is_time_to_ask(Ticks backoff) const {
  return proof_age_ >= kPingAfter &&
         (open_.empty() || context_.ticks_since(open_.back().sent) >= kPingAfter + backoff);
}

void Questions::on_asked(std::uint64_t number, std::uint64_t next_ping) {
  open_.push_back({number, context_.now, next_ping});
}

bool Questions::on_answered(std::uint64_t number) {
  const auto answered = std::ranges::find(open_, number, &Question::number);
  if (answered == open_.end()) return false;
  on_proof(answered->sent);
  open_.erase(open_.begin(), answered + 1);
  return true;
}

bool Silence::is_slow() const {
  const auto* open = pings_.oldest_open();
  return was_slow_ || (open != nullptr && is_over_a_tick_ago(open->sent));
}

// A handshake may be the first thing that a new node says, or the last before a cut. So until more
// follows, it buys an owner no more than the timeout has to spare. That the last connection was
// slow earns nothing: a freeze looks the same.
Ticks Silence::grace() const {
  const Ticks excused = is_connected_ ? unheard_ - length() : 0;
  return has_spoken_ ? excused : std::min(excused, kBriefly);
}

void Silence::tick() {
  pings_.tick();
  ++unheard_;
  ++contact_age_;
}

void Silence::restart() {
  on_proof(context_.now);
  queued_since_ = kNever;
}

void Silence::on_answered(std::uint64_t ping) {
  const auto* open = pings_.oldest_open();
  if (open == nullptr) return;
  const Time asked = open->sent;
  if (!pings_.on_answered(ping)) return;
  note_round_trip(asked);
  on_proof(asked);
  if (pings_.oldest_open() == nullptr) queued_since_ = kNever;
  on_heard();
}

void Silence::on_proof(Time asked) {
  connections_ = 0;
  pings_.on_proof(asked);
  unheard_ = std::min(unheard_, proof_age());
}

void Silence::on_heard() {
  on_fragment();
  if (pings_.oldest_open() == nullptr) return;
  const Time before = std::exchange(heard_at_, context_.now);
  if (queued_since_ == kNever) {
    queued_since_ = context_.now;
  } else if (context_.now - before > context_.length_of(kBriefly)) {
    unheard_ = std::min(unheard_, context_.ticks_since(before + context_.length_of(kBriefly)));
    queued_since_ = context_.now;
  }
  if (context_.now - queued_since_ > context_.length_of(3) / 2) unheard_ = 0;
}

void Silence::on_fragment() {
  has_spoken_ = true;
  // On a new connection the first ping may have left long after the cut began.
  if (pings_.oldest_open() == nullptr || connections_ > 0) return;
  contact_age_ = std::min(contact_age_, kOldestBytes);
}

// A peer that only ever shakes hands and hangs up must not be waited for without end.
void Silence::on_connected(Ticks handshake_age) {
  constexpr int kMostWithoutProof = 4;
  is_connected_ = true;
  has_spoken_ = false;
  if (connections_ == kMostWithoutProof) return;
  ++connections_;
  contact_age_ = std::min(contact_age_, handshake_age);
}

void Silence::on_reset() {
  pings_.forget();
  is_connected_ = false;
  queued_since_ = kNever;
}

// What is excused here is taken back if the owner is blamed, or the connection breaks.
Ticks OwnerSilence::length() const {
  const Ticks length = link_.is_connected() ? std::min(unheard_, hearsay_age_) : unheard_;
  if (is_blamed_) return length;
  return std::min(length, std::min(behind_link(), kPingAfter) + link_.unheard() - link_.grace());
}

Ticks OwnerSilence::behind_link() const {
  return proof_age() - std::min(proof_age(), link_.proof_age());
}

// Time that the link spent delivering older answers is excused for good, but for the first of it.
// An owner that is away for half a timeout is heard with that much to spare.
void OwnerSilence::tick() {
  constexpr Ticks kToSpare = kGiveUpAfter - kPingAfter - (kTicksPerTimeout / 2);
  reports_.tick();
  ++hearsay_age_;
  unheard_ = std::min(unheard_ + 1, behind_link() + link_.unheard() + kToSpare);
}

void OwnerSilence::on_answered(std::uint64_t round) {
  if (!reports_.on_answered(round)) return;
  unheard_ = std::min(unheard_, proof_age());
  is_blamed_ = false;
}

void OwnerSilence::on_ponged(std::uint64_t ping) {
  const auto* open = reports_.oldest_open();
  is_blamed_ = is_blamed_ || (open != nullptr && open->next_ping <= ping);
}

void OwnerSilence::on_proof(Time then) {
  reports_.on_proof(then);
  unheard_ = std::min(unheard_, proof_age());
  is_blamed_ = false;
}

void OwnerSilence::on_hearsay(Time then) {
  hearsay_age_ = std::min(hearsay_age_, context_.ticks_since(then));
}

void OwnerSilence::on_reset(bool is_refusal) {
  reports_.forget();
  is_blamed_ = is_blamed_ || is_refusal;
}

}  // namespace plasmid
