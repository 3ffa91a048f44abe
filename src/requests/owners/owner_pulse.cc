#include "requests/owners/owner_pulse.h"

#include "requests/worker.h"

namespace plasmid {

void OwnerPulse::on_ping(PeerId link, std::int64_t sent) {
  untold_[link] = next_.pings[link] = sent;
  note_use();
  ping_owner();
}

void OwnerPulse::note_turned_away(PeerId peer) {
  next_.turned_away.insert(peer);
  ping_owner();
}

// In a small cluster, every peer that counts on the owner asks for itself. A steward is a part of
// its node, so it cannot fall silent alone.
void OwnerPulse::note_use() {
  Roster& roster = tools_.transfer.roster();
  if (!roster.membership().is_large() || roster.shares().is_share(id_)) return;
  in_use_until_ = tools_.context.ticks + kTicksPerTimeout;
  if (!ticks_) ping_owner();
}

void OwnerPulse::keep_ticking() {
  if (ticks_) return;
  ticks_.emplace(tools_.transfer.detector(), Party{kSelf});
  if (!is_linked()) tools_.ticking.push_back(*this);
}

void OwnerPulse::ping_owner() {
  if (pinged_at_ != kNever) return;
  pinged_at_ = tools_.context.now;
  std::swap(asked_, next_);
  wire::append(tools_.links.outbox(id_), wire::Ping{});
  keep_ticking();
}

bool OwnerPulse::is_late_by(Ticks ticks) const {
  return pinged_at_ <= tools_.context.now - tools_.context.length_of(ticks);
}

std::optional<bool> OwnerPulse::has_objects(Time since) {
  ping_owner();
  return answered_ >= since ? std::optional(has_objects_) : std::nullopt;
}

void OwnerPulse::on_pong(std::uint64_t objects) {
  if (pinged_at_ != kNever) answered_ = pinged_at_;
  has_objects_ = objects > 0;
  Peers& peers = tools_.transfer.peers();
  const Askers answered = std::exchange(asked_, {});
  for (const auto& [link, sent] : answered.pings) peers.send(link, wire::OwnerPong{sent, id_});
  for (const PeerId peer : answered.turned_away) peers.send(peer, wire::AskAgain{});
  // Some of these asked after the ping had left.
  next_.pings.insert(aside_.begin(), aside_.end());
  aside_.clear();
  untold_ = next_.pings;
  pinged_at_ = kNever;
  if (!next_.pings.empty() || !next_.turned_away.empty()) ping_owner();
}

bool OwnerPulse::set_askers_aside() {
  if (!aside_.empty() || !is_late_by(1)) return false;
  aside_ = std::exchange(next_.pings, {});
  aside_.insert(asked_.pings.begin(), asked_.pings.end());
  asked_.pings.clear();
  return !aside_.empty();
}

void OwnerPulse::on_sign_of_life() {
  Peers& peers = tools_.transfer.peers();
  for (const auto& [link, sent] : aside_) peers.send(link, wire::OwnerPong{sent, id_});
  aside_.clear();
}

std::vector<PeerId> OwnerPulse::askers() const {
  std::vector<PeerId> links;
  for (const Pings* pings : {&asked_.pings, &next_.pings, &aside_}) {
    for (const auto& [link, sent] : *pings) links.push_back(link);
  }
  return links;
}

void OwnerPulse::tick() {
  const Ticks now = tools_.context.ticks;
  membership::Membership& membership = tools_.transfer.roster().membership();
  // A node that waits long for a core may not yet have sent the ping, or read the pong.
  const bool may_be_own_delay = membership.is_behind() && membership.is_large() &&
                                tools_.context.tick_at(pinged_at_) + kAskAfter > now;
  if (is_late_by(kBriefly) && !may_be_own_delay) membership.note_silent_owner();
  if (is_late_by(1) && !may_be_own_delay) {
    silent_at_ = tools_.context.now;
    for (const auto& [link, sent] : std::exchange(untold_, {})) {
      tools_.transfer.peers().send(link, wire::OwnerSilent{sent, id_});
    }
  }
  if (now < in_use_until_) {
    if (now % Detector::kProbeAfter == 0) ping_owner();
  } else if (pinged_at_ == kNever) {
    ticks_.reset();
    unlink();
  }
}

}  // namespace plasmid
