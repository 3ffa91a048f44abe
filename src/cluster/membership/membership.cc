#include "cluster/membership/membership.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/bytes.h"

namespace plasmid::membership {
namespace {

// A node is behind for this long after a late tick, and counts no silence at first.
constexpr Ticks kBehindFor = kTicksPerTimeout;
constexpr Ticks kCatchUp = 2;
constexpr Ticks kStarvedFor = 8;
constexpr int kTimeoutsSlow = 3;
// Overload brings accusations and refutations, which must not add to it.
constexpr int kSlowerIfBehind = 4;
// From the last late timer, however long --timeout is.
constexpr Duration kLongestOverload = std::chrono::seconds(2);
// Every change of a node's record reaches every other node, so its room is told only this often.
constexpr Ticks kTellRoomEvery = kTicksPerTimeout;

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
      view_(now, options.most_absent, options.self),
      gossip_(now, gossip_spacing(options.timeout), view_, links),
      observer_(now, options.timeout, options.self, view_, gossip_, links),
      ticker_(options.timeout) {
  view_.merge({.address = options.self});
  for (const std::uint64_t ended : options.ended_lives) bury(options.self, ended);
}

void Membership::expect(std::span<const Address> listed) {
  is_cluster_of_one_ = listed.empty();
  for (const Member& member : members()) {
    const Address& address = member.record.address;
    if (std::ranges::count(listed, address) == 0) view_.forget(address);
  }
  for (const Address& address : listed) view_.merge({.address = address});
}

// Every node is told the same, so none passes it on. Digests bring it to those that were not told.
void Membership::learn(const wire::Life& life) {
  if (life.incarnation == options_.incarnation) {
    term_ = life.term;
    if (life.fate == wire::LifeFate::kMember) lapses_ = life.lapses;
    if (life.fate == wire::LifeFate::kDisplaced) is_displaced_ = true;
  }
  Record record{.incarnation = life.in_view(),
                .term = life.term,
                .lapses = life.lapses,
                .stamp = life.fate == wire::LifeFate::kMember ? 0 : life.changed_at,
                .address = life.address,
                .rack = life.rack};
  if (life.has_ended()) record.flags = Record::kGone;
  if (life.fate == wire::LifeFate::kLeft && has_joined_) record.flags |= Record::kStopping;
  if (!options_.is_fixed) view_.merge(record);
  view_.note_recorded(record);
  must_speak_ = must_speak_ || !options_.is_fixed;
}

void Membership::note_joined(bool is_cluster_of_one) {
  if (std::exchange(has_joined_, true)) return;
  is_cluster_of_one_ = is_cluster_of_one;
  current_at_ = joined_at_ = now_;
  observer_.on_changed();
}

std::uint32_t Membership::term_of(const Address& address) const {
  const Member* member = view_.find(address);
  return member == nullptr ? 0 : member->record.term;
}

std::vector<Address> Membership::subjects_down() const {
  std::vector<Address> down = observer_.silent(false);
  std::erase_if(down, [&](const Address& address) {
    const Member* member = view_.find(address);
    return member == nullptr || member->state() != State::kDown;
  });
  return down;
}

void Membership::leave() {
  has_left_ = true;
  bury(options_.self, incarnation_, Record::kGone | Record::kStopping);
  gossip_.send_news();
}

// To be called before news of other members is taken, and at each flush.
void Membership::note_contact() {
  if (std::exchange(was_alone_, is_alone())) current_at_ = now_;
  lapsed_at_ = lapsed_at();
  current_at_ = std::max(current_at_, observer_.in_touch_at());
}

// A firewall can refuse dials too, so a refusal shows that a member has stopped only to a node that
// reaches the catalog.
bool Membership::have_all_others_stopped() const {
  const auto is_former = [this](const Address& address) {
    const Member* member = view_.find(address);
    return member == nullptr || member->state() == State::kGone || member->is_retired();
  };
  return !observer_.hears_anybody() &&
         std::ranges::all_of(observer_.silent(catalog_away_since_ == kNever), is_former);
}

// Any member that went with the catalog may be on its side of a cut, and may free objects there.
bool Membership::is_long_out_of_touch() const {
  if (catalog_away_since_ == kNever) return false;
  const auto went_with_it = [this](const auto& entry) {
    return entry.second.state() == State::kDown &&
           entry.second.absent_since > catalog_away_since_ - options_.timeout;
  };
  return is_silent_for(kGiveUpAfter + kBriefly) ||
         std::ranges::any_of(view_.members(), went_with_it);
}

Time Membership::woke_at() const {
  return ticker_.deadline() < now_ - ticks_length(options_.timeout, kDownAfter) ? now_ : woke_at_;
}

void Membership::bury(const Address& address, std::uint64_t incarnation, std::uint8_t flags) {
  if (view_.is_gone(address, incarnation)) return;
  must_speak_ = true;
  gossip_.say({.incarnation = incarnation,
               .stamp = view_.next_stamp(),
               .address = address,
               .flags = flags});
}

bool Membership::on_message(const ViewLink& link, const wire::Message& message) {
  if (!link.is_dialed && message.as<wire::Observe>()) {
    callers_[link.peer] = 0;
    return true;
  }
  if (!link.is_dialed && !callers_.contains(link.peer)) return false;
  note_contact();
  const wire::Cases cases{
      [&](const wire::Heartbeat& heartbeat) {
        if (link.is_dialed) return false;
        callers_[link.peer] = 0;
        wire::append(links_.outbox(link),
                     wire::HeartbeatAck{heartbeat.sent, incarnation_, view_.digest()});
        return true;
      },
      [&](const wire::HeartbeatAck& ack) {
        const Member* member = view_.find(link.peer);
        if (member != nullptr && member->record.incarnation == ack.incarnation)
          view_.note_accounted_for(link.peer);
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

void Membership::on_reset(const ViewLink& link, bool is_vacant) {
  gossip_.on_closed(link);
  if (is_vacant) view_.note_accounted_for(link.peer);
  link.is_dialed ? observer_.on_reset(link.peer, is_vacant)
                 : static_cast<void>(callers_.erase(link.peer));
}

// A node that rejoins takes the number below its last: the ids of its owners, which count up from
// its first, are then still its own. One that is retired waits for the catalog to take it back.
void Membership::speak_for_self() {
  if (has_left_ || !std::exchange(must_speak_, false)) return;
  const Member& known = *view_.find(options_.self);
  if (term_ != 0 && known.record.term > term_) is_displaced_ = true;
  if (is_displaced_) return;
  while (incarnation_ == 0 || view_.is_gone(options_.self, incarnation_)) --incarnation_;
  if (known.record.lapses > lapses_) return;
  if (counter_ == 0) room_ = rough(free_bytes_);
  Record own{
      .incarnation = incarnation_,
      .term = options_.is_fixed ? 0 : term_,
      .lapses = lapses_,
      .counter = counter_,
      .address = options_.self,
      .rack = options_.rack,
      .room = room_,
      .flags = static_cast<std::uint8_t>((is_draining_ ? Record::kDraining : 0) |
                                         (silent_owner_for_ > 0 ? Record::kSilentOwner : 0) |
                                         (congested_until_ > now_ ? Record::kCongested : 0))};
  if (is_stopping_) own.flags |= Record::kStopping;
  if (own == known.record) return;
  own.counter = counter_ = std::max(counter_, known.record.counter) + 1;
  gossip_.say(own);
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
  if (++slow_connections_ >= kCrowd && is_large()) say_it_is_slow();
}

void Membership::note_crowd() {
  const Time overdue = now_ - ticks_length(options_.timeout, kHeartbeatEvery + 1);
  if (is_large() && observer_.in_touch_at() < overdue) say_it_is_slow();
}

void Membership::say_it_is_slow() {
  congested_until_ = now_ + (kTimeoutsSlow * options_.timeout);
  must_speak_ = true;
}

bool Membership::says_it_is_slow(const Address& peer) const {
  const Member* member = view_.find(peer);
  return member != nullptr && member->record.has(Record::kCongested) &&
         (!member->is_absent() || member->absent_since + (kTimeoutsSlow * options_.timeout) > now_);
}

bool Membership::is_congested(const Address& peer) const {
  return congested_until_ > now_ || says_it_is_slow(peer);
}

void Membership::tick(Duration lateness) {
  if (starved_for_ > 0) --starved_for_;
  late_ticks_ <<= 1U;
  if (lateness > tick_length(options_.timeout) / 2) {
    // A crowd can silence a node within a few rounds, so in a large cluster it speaks up early.
    const bool keeps_coming_late = std::popcount(++late_ticks_) >= (is_large() ? 3 : 6);
    if (keeps_coming_late) say_it_is_slow();
    const bool has_missed_a_tick = lateness >= tick_length(options_.timeout);
    const Ticks starved = keeps_coming_late || has_missed_a_tick ? kStarvedFor : 1;
    if (is_behind() && is_large()) starved_for_ = std::max(starved_for_, starved);
    fall_behind();
  }
  // In a small cluster only late ticks make it slow. A freeze after that must be reported in time.
  if (!is_large() && std::countr_zero(late_ticks_) >= int{kAskAfter} && congested_until_ > now_) {
    congested_until_ = now_;
    must_speak_ = true;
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
  if (have_all_others_stopped()) current_at_ = now_;
  for (auto next = callers_.begin(); counts && next != callers_.end();) {
    const ViewLink link{next->first, false};
    if (++(next++)->second <= kTicksPerTimeout) continue;
    links_.close(link);
    on_reset(link);
  }
  if (!is_heartbeat) return;
  must_speak_ = true;
  speak_for_self();
  gossip_.send_news();
}

Set<Address> Membership::flush() {
  if (has_left_) return {};
  note_contact();
  woke_at_ = woke_at();
  if (const Time due = ticker_.deadline(); ticker_.take_tick(now_)) tick(now_ - due);
  speak_for_self();
  if (view_.has_changed() && has_joined_ && !options_.is_fixed) observer_.on_changed();
  if (has_joined_ && !options_.is_fixed) observer_.flush();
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

std::vector<Member> Membership::members() const {
  std::vector<Member> members;
  for (const auto& [address, member] : view_.members()) {
    members.push_back(member);
  }
  if (members.size() == 1 && is_cluster_of_one_) members.clear();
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
