#include "transfer/silence.h"

#include <algorithm>
#include <utility>

namespace plasmid {

void Silence::tick() {
  ++proof_age_;
  ++length_;
  if (grace_ > 0) --grace_;
}

void Silence::restart() {
  proof_age_ = length_ = grace_ = 0;
  connections_ = 0;
  queued_since_ = connected_at_ = kNever;
}

bool Silence::is_time_to_ask(Ticks interval) const {
  return proof_age_ >= interval &&
         (open_.empty() || context_.ticks_since(open_.back().sent) >= interval);
}

void Silence::on_answered(std::uint64_t question) {
  const auto answered = std::ranges::find(open_, question, &Question::number);
  if (answered == open_.end()) return;
  // The others may be twice as far behind this one as it was behind the handshake.
  if (connected_at_ != kNever)
    grace_ = 2 * context_.ticks_since(std::exchange(connected_at_, kNever));
  on_proof(answered->sent);
  open_.erase(open_.begin(), answered + 1);
  if (open_.empty()) queued_since_ = kNever;
  on_heard();
}

void Silence::on_reset() {
  open_.clear();
  grace_ = 0;
  queued_since_ = kNever;
}

// A peer that only ever shakes hands and hangs up must not be waited for without end.
void Silence::on_connected(Ticks age) {
  constexpr int kMostWithoutProof = 4;
  if (connections_ == kMostWithoutProof) return;
  ++connections_;
  length_ = std::min(length_, age);
  if (open_.empty()) return;
  connected_at_ = context_.now;
  grace_ = age + kBriefly;
}

// A new connection earns the owner no more than the time for its first answers.
void Silence::allow_for(const Silence& link) {
  if (link.grace_ > 0) length_ = std::min(length_, kSilentAfter - kBriefly);
  if (link.connected_at_ != kNever) return;
  // An owner that is away for half a timeout is heard with this much to spare.
  const Ticks lag = link.lag() - std::min(link.lag(), kBriefly);
  length_ = std::min(length_, std::max(proof_age_ - std::min(proof_age_, lag), link.length_));
}

void Silence::on_proof(Time asked) {
  connections_ = 0;
  proof_age_ = std::min(proof_age_, context_.ticks_since(asked));
  length_ = std::min(length_, proof_age_);
}

void Silence::on_heard() {
  if (open_.empty()) return;
  const Time before = std::exchange(heard_at_, context_.now);
  if (queued_since_ == kNever) {
    queued_since_ = context_.now;
  } else if (context_.now - before > context_.length_of(kBriefly)) {
    length_ = std::min(length_, context_.ticks_since(before + context_.length_of(kBriefly)));
    queued_since_ = context_.now;
  }
  if (context_.now - queued_since_ > context_.length_of(3) / 2) length_ = 0;
}

}  // namespace plasmid
