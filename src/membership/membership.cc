#include "membership/membership.h"

#include <algorithm>
#include <bit>

namespace plasmid::membership {
namespace {

// A node is behind for this long after a late tick, and counts no silence at first.
constexpr Ticks kBehindFor = kTicksPerTimeout;
constexpr Ticks kCatchUp = 2;
constexpr Ticks kStarvedFor = 8;
// Overload brings accusations and refutations, which must not add to it.
constexpr int kSlowerIfBehind = 4;
// From the last late timer, however long --timeout is.
constexpr Duration kLongestOverload = std::chrono::seconds(2);
// Every change of a node's record reaches every other node, so its room is told only this often.
constexpr Ticks kTellRoomEvery = kTicksPerTimeout;
// An observer that has been refuted waits up to a timeout before it accuses again.
constexpr Ticks kContestedFor = 2 * kTicksPerTimeout;

bool has_accusations(const View& view) {
  return std::ranges::any_of(view.members(), [](const auto& entry) {
    return entry.second.record.accusers != 0 && entry.second.is_heard_of();
  });
}

std::uint8_t rough(std::uint64_t bytes) { return static_cast<std::uint8_t>(std::bit_width(bytes)); }

// Probes could grow with the square of the cluster, so a larger one is quicker to ration them.
Duration lateness_of_overload(std::size_t members) {
  using std::chrono::milliseconds;
  return std::max(milliseconds(32'000 / members / members), milliseconds(3));
}

Duration gossip_spacing(Duration timeout) {
  return std::min<Duration>(tick_length(timeout) / 4, std::chrono::milliseconds(125));
}

}  // namespace

Membership::Membership(const Options& options, const Time& now, ViewLinks& links)
    : options_(options),
      now_(now),
      links_(links),
      incarnation_(options.incarnation),
      view_(now, options.most_absent),
      gossip_(now, gossip_spacing(options.timeout), view_, links),
      observer_(now, options.timeout, options.self, incarnation_, view_, gossip_, links),
      ticker_(options.timeout) {
  view_.set_listed(options.self, true);
}

void Membership::expect(std::span<const Address> listed) {
  const std::vector<Address> before = std::exchange(listed_, {listed.begin(), listed.end()});
  std::ranges::sort(listed_);
  is_self_listed_ = listed_.empty() || std::ranges::binary_search(listed_, options_.self);
  must_speak_ = true;
  for (const Address& address : before) {
    if (address != options_.self && !std::ranges::binary_search(listed_, address))
      view_.set_listed(address, false);
  }
  for (const Address& address : listed_) {
    gossip_.say({.address = address});
    view_.set_listed(address, true);
  }
}

void Membership::join(std::vector<Address> seeds) {
  has_seeds_ = !seeds.empty();
  must_speak_ = true;
  observer_.set_seeds(std::move(seeds));
}

bool Membership::remove(const Address& address) {
  const Member* member = view_.find(address);
  if (member != nullptr) bury(address, member->record.incarnation);
  return member != nullptr;
}

void Membership::leave() {
  has_left_ = true;
  bury(options_.self, incarnation_);
  gossip_.send_news();
}

void Membership::bury(const Address& address, std::uint64_t incarnation) {
  if (view_.is_gone(address, incarnation)) return;
  must_speak_ = true;
  gossip_.say({.incarnation = incarnation,
               .stamp = view_.next_stamp(),
               .address = address,
               .flags = Record::kGone});
}

bool Membership::on_message(const ViewLink& link, const wire::Message& message) {
  if (const auto observe = message.as<wire::Observe>()) return on_observe(link, *observe);
  if (!link.is_dialed && !callers_.contains(link.peer)) return false;
  const wire::Cases cases{
      [&](const wire::Heartbeat& heartbeat) {
        if (link.is_dialed) return false;
        callers_[link.peer] = 0;
        wire::append(links_.outbox(link),
                     wire::HeartbeatAck{heartbeat.sent, incarnation_, view_.digest()});
        return true;
      },
      [&](const wire::HeartbeatAck& ack) {
        return link.is_dialed && observer_.on_ack(link.peer, ack);
      },
      [&](const wire::In<wire::Digests>& digests) {
        speak_for_self();
        return gossip_.on_digests(link, digests.items);
      },
      [&](const wire::In<wire::Gossip>& gossip) {
        gossip_.on_records(link, gossip.items);
        must_speak_ = true;
      },
  };
  return wire::Kinds<wire::Heartbeat, wire::HeartbeatAck, wire::Digests, wire::Gossip>::dispatch(
      message, cases);
}

// The incarnation that the caller expected had started before the dial did, and the dial has led
// here. So that one no longer has this address.
bool Membership::on_observe(const ViewLink& link, const wire::Observe& observe) {
  if (link.is_dialed) return false;
  callers_[link.peer] = 0;
  must_speak_ = true;
  if (observe.expected != 0 && observe.expected != incarnation_)
    bury(options_.self, observe.expected);
  const Member* caller = view_.find(link.peer);
  if (caller != nullptr && caller->is_heard_of() && caller->state() != State::kGone &&
      caller->record.incarnation != observe.incarnation) {
    observer_.dial_back(link.peer);
  }
  return true;
}

void Membership::on_reset(const ViewLink& link) {
  gossip_.on_closed(link);
  link.is_dialed ? observer_.on_reset(link.peer) : static_cast<void>(callers_.erase(link.peer));
}

// A second node may have been given this name by mistake, so only one that has been dialed outbids
// another incarnation. A node that rejoins takes the number below its last: the ids of its owners,
// which count up from its first, are then still its own.
void Membership::speak_for_self() {
  if (has_left_ || !std::exchange(must_speak_, false)) return;
  while (incarnation_ == 0 || view_.is_gone(options_.self, incarnation_)) --incarnation_;
  const Member& known = *view_.find(options_.self);
  const bool has_rival = known.is_heard_of() && known.state() != State::kGone &&
                         known.record.incarnation != incarnation_;
  if (has_rival) {
    rival_seen_at_ = now_;
    succeed(known.record.incarnation);
  }
  const bool is_accused = !predecessors_.empty() && has_accusations(view_);
  if (has_rival || is_accused || callers_.empty()) contested_until_ = ticks_ + kContestedFor;
  if (has_rival && callers_.empty()) return;
  if (counter_ == 0) room_ = rough(free_bytes_);
  const bool is_guest = !has_seeds_ && !is_self_listed_;
  Record own{.incarnation = incarnation_,
             .counter = counter_,
             .address = options_.self,
             .rack = options_.rack,
             .room = room_,
             .flags = static_cast<std::uint8_t>((is_draining_ ? Record::kDraining : 0) |
                                                (silent_owner_for_ > 0 ? Record::kSilentOwner : 0) |
                                                (congested_until_ > now_ ? Record::kCongested : 0) |
                                                (is_guest ? Record::kGuest : 0))};
  if (own == known.record) return;
  own.counter = counter_ = std::max(counter_, known.record.counter) + 1;
  gossip_.say(own);
}

bool Membership::has_living_rival() const {
  const Member& known = *view_.find(options_.self);
  return known.is_heard_of() && known.record.incarnation != incarnation_ && !known.is_suspect() &&
         !known.is_absent();
}

void Membership::succeed(std::uint64_t earlier) {
  if (could_own(incarnation_, OwnerId{earlier}) || !predecessors_.insert(earlier).second) return;
  contested_until_ = ticks_ + kContestedFor;
}

// One dial is no proof, since it may come from a neighbour behind the same NAT. But each ring
// passes from the other nodes to the hidden ones, so an observer there accuses one of those, though
// maybe not this one. And if the hidden ones are cut off, they accuse the others.
void Membership::bury_predecessors() {
  std::erase_if(predecessors_, [this](std::uint64_t earlier) {
    return view_.has_ended(options_.self, OwnerId{earlier});
  });
  if (ticks_ < contested_until_) return;
  for (const std::uint64_t earlier : std::exchange(predecessors_, {})) bury(options_.self, earlier);
}

void Membership::fall_behind() { behind_for_ = kBehindFor; }

// The cap lets the mean fall again soon after a pause.
void Membership::note_lateness(Duration lateness) {
  constexpr int kSamples = 4;
  const Duration limit = lateness_of_overload(view_.members().size());
  mean_lateness_ += (std::min(lateness, kSamples * limit) - mean_lateness_) / kSamples;
  if (mean_lateness_ < limit || !is_large()) return;
  overloaded_until_ =
      now_ + std::min(ticks_length(options_.timeout, kSilentAfter), kLongestOverload);
}

void Membership::note_slow_connection() {
  constexpr std::size_t kCrowd = 48;  // More than a small cluster can open to one node.
  constexpr int kTimeoutsCongested = 3;
  if (++slow_connections_ < kCrowd || !is_large()) return;
  congested_until_ = now_ + (kTimeoutsCongested * options_.timeout);
  must_speak_ = true;
}

bool Membership::is_congested(const Address& peer) const {
  const Member* member = view_.find(peer);
  return congested_until_ > now_ || (member != nullptr && member->record.has(Record::kCongested));
}

void Membership::tick(Duration lateness) {
  if (starved_for_ > 0) --starved_for_;
  if (lateness > tick_length(options_.timeout) / 2) {
    if (is_behind() && is_large()) starved_for_ = kStarvedFor;
    fall_behind();
  }
  note_lateness(lateness);
  if (silent_owner_for_ > 0) --silent_owner_for_;
  const bool counts = behind_for_ + kCatchUp <= kBehindFor;
  if (behind_for_ > 0) --behind_for_;
  const bool is_heartbeat = ++ticks_ % kHeartbeatEvery == 0;
  if (ticks_ % kTicksPerTimeout == 0) slow_connections_ = 0;
  if (ticks_ % kTellRoomEvery == 0) room_ = rough(free_bytes_);
  if (counts) view_.tick();
  observer_.tick(is_heartbeat, counts);
  for (auto next = callers_.begin(); counts && next != callers_.end();) {
    const ViewLink link{next->first, false};
    if (++(next++)->second <= kTicksPerTimeout) continue;
    links_.close(link);
    on_reset(link);
  }
  if (!is_heartbeat) return;
  must_speak_ = true;
  speak_for_self();
  if (counts) bury_predecessors();
  gossip_.send_news();
}

Set<Address> Membership::flush() {
  if (has_left_) return {};
  if (const Time due = ticker_.deadline(); ticker_.take_tick(now_)) tick(now_ - due);
  speak_for_self();
  if (view_.has_changed() && !is_alone()) observer_.on_changed();
  observer_.flush();
  gossip_.set_spacing(gossip_spacing(options_.timeout) * (is_behind() ? kSlowerIfBehind : 1));
  gossip_.flush();
  ticker_.run_if(!is_alone(), now_);
  return view_.take_changed();
}

Time Membership::deadline() const {
  if (has_left_) return kNever;
  if (view_.has_changed() && !is_alone()) return now_;
  return std::min({ticker_.deadline(), observer_.deadline(), gossip_.deadline()});
}

bool Membership::counts(const Member& member) const {
  if (member.is_listed) return true;
  return member.is_heard_of() && !member.was_unlisted && !member.record.has(Record::kGuest);
}

std::vector<Member> Membership::members() const {
  std::vector<Member> members;
  for (const auto& [address, member] : view_.members()) {
    if (counts(member)) members.push_back(member);
  }
  if (members.size() == 1 && listed_.empty() && !has_seeds_) members.clear();
  std::ranges::sort(members, {}, [](const Member& member) { return member.record.address; });
  return members;
}

// A node that has heard nobody for as long as it takes to find one down has no better word to wait
// for.
bool Membership::is_current_at(Time since) const {
  if (observer_.has_slow_link()) return false;
  const Time in_touch_at = observer_.in_touch_at();
  if (in_touch_at == Time::min()) return options_.is_fixed;  // It knows nothing of its paths.
  return in_touch_at >= since ||
         in_touch_at <= now_ - ticks_length(options_.timeout, kSilentAfter + kDownAfter);
}

}  // namespace plasmid::membership
