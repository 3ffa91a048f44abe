#include "cluster/detector/lateness.h"

#include <algorithm>

namespace plasmid {
namespace {

using Seconds = std::chrono::duration<double>;

// A busy machine can keep a process waiting for a good part of this, but hardly its kernel, which
// therefore has only half.
constexpr Duration kLeastPatience = std::chrono::milliseconds(800);
constexpr int kLooksInPatience = 8;
constexpr int kTimesUsual = 4;
constexpr std::size_t kMostPingsInLook = 64;
constexpr int kSlowPongsToStall = 3;
constexpr Duration kStallLasts = std::chrono::seconds(10);
constexpr double kIdleShareOfPeak = 0.125;
constexpr double kPeakAfterLook = 0.97;

Duration slow_pong(Duration usual) {
  return std::max(kLeastPatience / kLooksInPatience, kTimesUsual * usual);
}

}  // namespace

Lateness::Watch::Watch(Lateness& lateness, PeerId peer) : lateness_(lateness), peer_(peer) {
  const Time now = lateness.context_.now;
  ++lateness.awaited_.try_emplace(peer, Awaited{.since = now}).first->second.watches;
  if (lateness.next_look_ == kNever)
    lateness.next_look_ = now + (lateness.period_ = lateness.look_every());
}

// Observers suspect a starved member although it runs. One that is down is pinged no longer.
bool Lateness::is_silent(PeerId peer) const {
  if (peer == kSelf) return false;
  const auto found = awaited_.find(peer);
  if (found != awaited_.end() && found->second.is_silent)
    return detector_.answered_at(peer) < found->second.since;
  const membership::Member* known = member(peer);
  if (known == nullptr || (!known->is_absent() && !known->is_suspect())) return false;
  if (known->state() == membership::State::kGone) return detector_.is_absent(peer);
  if (detector_.answered_at(peer) >= context_.now - patience()) return false;
  // In a small cluster, this node's own accusations are enough to make a suspect.
  if (known->is_absent()) return roster_.own_link().may_blame(known->absent_since);
  return !roster_.membership().says_it_is_slow(peers_.address(peer)) &&
         roster_.own_link().may_blame(context_.now - context_.length_of(membership::kSilentAfter));
}

bool Lateness::is_late(PeerId peer) const {
  const auto slow = slow_.find(peer);
  if (slow != slow_.end() && slow->second.stalled_until > context_.now) return true;
  const membership::Member* known = peer == kSelf ? nullptr : member(peer);
  return (known != nullptr && known->state() == membership::State::kDraining) || is_silent(peer);
}

bool Lateness::may_pass_over(const Failure& why) const {
  if (why.cause == Cause::kDraining || why.cause == Cause::kRefused) return true;
  const OwnLink& own_link = roster_.own_link();
  return why.is_silence() &&
         !(own_link.is_stalled() && own_link.has_heard_no_member_for(kConnectWithin));
}

std::size_t Lateness::slow_peers() const {
  return std::ranges::count_if(slow_, [this](const auto& entry) { return is_slow(entry.first); });
}

// It comes last for many times as long as it has held a call up. That doubles each time in a row.
void Lateness::on_overtaken(PeerId peer, Duration held_up) {
  constexpr int kRestOverDelay = 16;
  if (is_slow(peer)) return;
  boost::unordered::erase_if(slow_, [this](const auto& entry) { return !was_slow(entry.first); });
  const bool is_again = was_slow(peer);
  Slowness& slow = slow_[peer];
  slow.times = is_again ? std::min(slow.times + 1, 8) : 0;
  slow.until =
      context_.now + std::min(held_up * (kRestOverDelay << slow.times), context_.settings.timeout);
}

void Lateness::on_slow_pong(PeerId peer, Awaited& awaited) {
  if (awaited.slow_pongs++ == 0) awaited.slow_since = context_.now;
  if (is_idle_ && roster_.own_link().may_blame(awaited.slow_since) &&
      awaited.slow_pongs >= kSlowPongsToStall)
    slow_[peer].stalled_until = context_.now + kStallLasts;
}

// One peer's delay may be its own fault, so the second longest counts.
Duration Lateness::usual_delay() const {
  return std::max(remaining(own_delay_), std::min(remaining(longest_[0]), remaining(longest_[1])));
}

Duration Lateness::patience() const {
  return std::min(std::max(kLeastPatience, kTimesUsual * usual_delay()),
                  context_.settings.timeout / 2);
}

Duration Lateness::look_every() const { return patience() / kLooksInPatience; }

// It fades within half a timeout.
Duration Lateness::remaining(const Delay& delay) const {
  const Duration memory = context_.settings.timeout / 2;
  if (delay.at <= context_.now - memory) return {};
  const double left = 1 - (Seconds(context_.now - delay.at) / memory);
  return std::chrono::duration_cast<Duration>(delay.length * left);
}

void Lateness::note_delay(PeerId peer, Duration length) {
  const bool is_first =
      longest_[0].peer == peer ||
      (longest_[1].peer != peer && remaining(longest_[0]) < remaining(longest_[1]));
  Delay& rival = peer == kSelf ? own_delay_ : longest_[is_first ? 0 : 1];
  if (length > remaining(rival)) rival = {peer, length, context_.now};
}

// An answer that is very old was held up by a pause or a cut, and says nothing of the next.
void Lateness::on_pong(PeerId peer, Time asked) {
  const Duration took = context_.now - asked;
  if (peer != kSelf && took < context_.settings.timeout / 2) note_delay(peer, took);
  const auto found = awaited_.find(peer);
  if (found == awaited_.end() || asked < found->second.timed_at) return;
  Awaited& awaited = found->second;
  awaited.timed_at = kNever;
  took >= slow_pong(usual_delay()) ? on_slow_pong(peer, awaited) : void(awaited.slow_pongs = 0);
}

void Lateness::note_traffic(std::uint64_t moved_bytes) {
  const std::uint64_t bytes = moved_bytes - std::exchange(moved_bytes_, moved_bytes);
  const Duration since = context_.now - std::exchange(looked_at_, context_.now);
  const double rate = static_cast<double>(bytes) / Seconds(since).count();
  peak_rate_ = std::max(rate, peak_rate_ * kPeakAfterLook);
  is_idle_ = rate < peak_rate_ * kIdleShareOfPeak;
}

// A peer that delivers may yet be stalled.
bool Lateness::needs_timing(const Awaited& awaited) const {
  return awaited.looks > 1 && awaited.timed_at == kNever && (is_idle_ || awaited.slow_pongs > 0);
}

// The view has taken over, or the member is back.
void Lateness::on_view_changed(PeerId peer) {
  const auto found = awaited_.find(peer);
  const membership::Member* known = member(peer);
  if (found == awaited_.end() || known == nullptr || !found->second.is_silent) return;
  if (known->is_absent() || known->record.accusers == 0)
    found->second = {.watches = found->second.watches, .since = context_.now};
}

std::vector<PeerId> Lateness::look(std::uint64_t moved_bytes) {
  if (context_.now < next_look_) return {};
  note_delay(kSelf, std::min(context_.now - next_look_, patience()));
  note_traffic(moved_bytes);
  const Time forgotten = context_.now - context_.settings.timeout;
  std::erase_if(awaited_, [&](const auto& entry) {
    const Awaited& awaited = entry.second;
    const bool is_remembered = awaited.is_silent || awaited.is_doubted;
    return awaited.watches == 0 && (!is_remembered || awaited.since < forgotten);
  });
  if (doubted_at_ < forgotten) doubt_a_quiet_rack();
  std::vector<PeerId> late;
  std::size_t pings_left = kMostPingsInLook;
  auto next = awaited_.upper_bound(resume_from_);
  for (std::size_t left = awaited_.size(); left > 0; --left, ++next) {
    if (next == awaited_.end()) next = awaited_.begin();
    if (pings_left > 0) resume_from_ = next->first;
    review(next->first, next->second, period_, pings_left);
    if (next->second.watches > 0 && is_late(next->first)) late.push_back(next->first);
  }
  next_look_ = awaited_.empty() ? kNever : context_.now + (period_ = look_every());
  return late;
}

// On a cluster that is merely busy, the quiet peers are of all racks.
void Lateness::doubt_a_quiet_rack() {
  const Duration quiet = (patience() / 4) - period_;
  std::vector<wire::Rack> racks;
  for (const auto& [peer, awaited] : awaited_) {
    const bool is_quiet = awaited.is_pinged && awaited.unanswered_for >= quiet &&
                          detector_.answered_at(peer) < awaited.since;
    if (is_quiet && awaited.watches > 0 && is_known(peer) && !detector_.is_absent(peer))
      racks.push_back(member(peer)->record.rack);
  }
  if (racks.size() < 2) return;
  std::ranges::sort(racks);
  const wire::Rack rack = racks[racks.size() / 2];
  if (rack == wire::Rack{} || 2 * std::ranges::count(racks, rack) <= std::ssize(racks)) return;
  doubted_at_ = context_.now;
  for (const wire::RosterEntry& entry : roster_.ring().members()) {
    if (entry.rack != rack || entry.health != wire::Health::kUp) continue;
    const PeerId peer = peers_.id_of(entry.address);
    if (peer == kSelf) continue;
    awaited_.try_emplace(peer, Awaited{.since = context_.now}).first->second.is_doubted = true;
  }
}

// A ping is repeated, since it may have been lost with its connection.
void Lateness::review(PeerId peer, Awaited& awaited, Duration lived, std::size_t& pings_left) {
  const Time answered_at = detector_.answered_at(peer);
  // It answers, but not the ping, which is in a long queue or was lost with its connection.
  const bool is_queued =
      answered_at > awaited.since && awaited.timed_at <= context_.now - slow_pong(usual_delay());
  if (answered_at > awaited.since) {
    awaited.since = answered_at;
    awaited.is_pinged = awaited.is_silent = awaited.is_doubted = false;
    awaited.unanswered_for = {};
  }
  ++awaited.looks;
  if (is_queued) on_slow_pong(peer, awaited);
  if (peer == kSelf || detector_.is_absent(peer)) return;
  // An overloaded node asks later and less often, and goes only by the peer's kernel.
  const bool is_presumed = detector_.presumes_alive(peer);
  const Duration limit = patience();
  // A dial that broke once is tried again only at the next tick.
  const auto is_cut = [&] {
    return detector_.has_bad_path(peer) && !detector_.is_unreachable(peer);
  };
  const Duration quiet_for = context_.now - awaited.since;
  bool must_ping = false;
  if (awaited.is_pinged) {
    const Duration repeat = limit / (awaited.is_silent || is_presumed ? 1 : 4);
    must_ping = (awaited.unanswered_for + lived) / repeat > awaited.unanswered_for / repeat;
    awaited.unanswered_for += lived;
    const bool is_excused =
        is_presumed || roster_.membership().says_it_is_slow(peers_.address(peer));
    const Cause trouble = detector_.blame(ErrorCode::kNodeUnreachable, peer).cause;
    // The evidence is sought halfway, so that it is there when the peer's time is up.
    const auto is_silent_for = [&](Duration length) {
      return awaited.unanswered_for >= length / 2 &&
             roster_.own_link().may_blame(awaited.since + (length / 2)) &&
             awaited.unanswered_for >= length;
    };
    awaited.is_silent =
        awaited.is_silent || trouble == Cause::kRefused || (!is_excused && is_silent_for(limit)) ||
        (awaited.unanswered_for >= limit / 4 && is_cut() && is_silent_for(limit / 2));
  } else {
    must_ping = is_queued || quiet_for >= lived;
    if (is_presumed) must_ping = quiet_for >= limit / 2 || (quiet_for >= lived && is_cut());
    must_ping = must_ping || awaited.is_doubted;
  }
  if ((!must_ping && (is_presumed || !needs_timing(awaited))) || pings_left == 0) return;
  --pings_left;
  awaited.timed_at = std::min(awaited.timed_at, context_.now);
  if (!std::exchange(awaited.is_pinged, true)) awaited.since = context_.now;
  peers_.send(peer, wire::NodePing{context_.now.time_since_epoch().count()});
}

}  // namespace plasmid
