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

std::uint64_t digest_of(std::vector<Address> addresses) {
  std::ranges::sort(addresses);
  return checksum_of(std::as_bytes(std::span(addresses)));
}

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
  for (const std::uint64_t ended : options.ended_lives) bury(options.self, ended);
  catch_up_.observe(options.is_fixed);
}

void Membership::expect(std::span<const Address> listed) {
  const std::vector<Address> before = std::exchange(listed_, {listed.begin(), listed.end()});
  std::ranges::sort(listed_);
  if (!has_seeds_) origin_ = digest_of(listed_);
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

void Membership::set_has_unknown_hosts(bool has) {
  has_unknown_hosts_ = has;
  if (options_.is_fixed && !has) note_joined();
}

void Membership::join(std::vector<Address> seeds) {
  has_seeds_ = !seeds.empty();
  is_own_seed_ = std::ranges::count(seeds, options_.self) > 0;
  origin_ = digest_of(has_seeds_ ? seeds : listed_);
  must_speak_ = true;
  observer_.set_seeds(std::move(seeds));
}

void Membership::set_claim(std::uint8_t claim, bool is_made) {
  claims_ = is_made ? claims_ | claim : claims_ & ~claim;
  must_speak_ = true;
  speak_for_self();
  gossip_.send_news();
}

// As in View::take_stand_ins().
void Membership::say_copies_went() {
  if (is_alone()) return;
  bury(options_.self, (options_.incarnation ^ (std::uint64_t{1} << 63U)) + ++stand_ins_);
  gossip_.send_news();
}

void Membership::claim_holder(const Address& holder) {
  const auto more = holders_ | wire::MemberSet::of(checksum_of(bytes_of(holder)));
  if (!options_.is_fixed && std::exchange(holders_, more) != more) set_claim(0, true);
}

void Membership::say(std::span<const Record> records) {
  for (const Record& record : records) gossip_.say(record);
  gossip_.send_news();
}

bool Membership::remove_displaced(const Address& address) {
  const Member* member = view_.find(address);
  if (member == nullptr || member->restarted_at > now_ - options_.timeout) return false;
  const std::vector<std::uint64_t> lives = view_.displaced_at(address);
  for (const std::uint64_t life : lives) bury(address, life);
  return !lives.empty();
}

bool Membership::remove(const Address& address) {
  remove_displaced(address);
  const Member* member = view_.find(address);
  if (member != nullptr) bury(address, member->record.incarnation);
  return member != nullptr;
}

void Membership::leave() {
  has_left_ = true;
  bury(options_.self, incarnation_, Record::kGone | Record::kStopping);
  gossip_.send_news();
}

bool Membership::may_leave_unheard() const {
  if (!observer_.acquaintances().empty()) return true;
  return std::ranges::any_of(view_.members(), [](const auto& entry) {
    return entry.second.is_heard_of() && entry.second.state() != State::kGone;
  });
}

CatchUp::Given Membership::given() const {
  const auto is_gone = [this](const Address& seed) {
    const Member* member = view_.find(seed);
    return member != nullptr && member->state() == State::kGone;
  };
  return {.has_seeds = has_seeds_,
          .is_named = has_seeds_ ? is_own_seed_ || std::ranges::all_of(observer_.seeds(), is_gone)
                                 : is_self_listed_,
          .has_unknown_hosts = has_unknown_hosts_,
          .may_be_awaited = has_seeds_ || !options_.ended_lives.empty()};
}

void Membership::note_joined() {
  if (has_joined()) return;
  catch_up_.note_joined();
  // After a change of options they may be another cluster's, and are not missed.
  const bool is_same_cluster = recalled_.origin == origin_of_acquaintances();
  for (const Address& address : observer_.silent()) {
    if (is_same_cluster && observer_.is_acquaintance(address) && view_.find(address) == nullptr)
      gossip_.say({.address = address, .claims = Record::kMadeDo});
  }
  observer_.set_acquaintances({});
  gossip_.vouch();
}

// To be one's own only seed is the same as to be told of no node.
std::uint64_t Membership::origin_of_acquaintances() const {
  return is_own_seed_ && observer_.seeds().empty() ? digest_of(listed_) : origin_;
}

// With new options it may have been moved to another cluster, unless it is its own only seed: an
// operator can make any member that.
std::vector<Address> Membership::acquaintances_to_dial() const {
  if (recalled_.origin == origin_of_acquaintances()) return recalled_.of_founder();
  return is_own_seed_ && observer_.seeds().empty() ? recalled_.members : std::vector<Address>();
}

// Those that --peers does not name come first, and then those that were up last.
Acquaintances Membership::acquaintances() const {
  if (!has_joined() && !recalled_.members.empty()) return recalled_;
  std::vector<Member> others = members();
  std::erase_if(others, [this](const Member& member) {
    const Address& address = member.record.address;
    return address == options_.self || member.state() == State::kGone ||
           ((member.is_listed || observer_.is_seed(address)) && !member.is_heard_of());
  });
  const auto end =
      others.begin() + std::min<std::ptrdiff_t>(std::ssize(others), Acquaintances::kMost);
  std::ranges::partial_sort(others, end, std::greater(), [](const Member& member) {
    const Time up_at = member.is_absent() ? member.absent_since : kNever;
    return std::tuple(!member.is_listed, up_at, member.hash);
  });
  Acquaintances known{.origin = others.empty() ? 0 : origin_of_acquaintances()};
  for (const Member& member : std::span(others.begin(), end)) {
    known.members.push_back(member.record.address);
    if (could_found() && !member.is_listed) ++known.unlisted_of_founder;
  }
  return known;
}

Time Membership::woke_at() const {
  return ticker_.deadline() < now_ - ticks_length(options_.timeout, kDownAfter) ? now_ : woke_at_;
}

Error Membership::not_caught_up() const {
  constexpr std::size_t kMostNamed = 8;
  std::vector<Address> missing = catch_up_.missing();
  if (missing.empty() && !has_joined()) missing = has_seeds_ ? observer_.seeds() : listed_;
  std::string text = options_.self.to_string() + " cannot answer for the cluster, since it has " +
                     (has_joined() ? "been out of touch" : "not joined it yet");
  for (std::size_t i = 0; i < std::min(missing.size(), kMostNamed); ++i)
    text += (i == 0 ? "; it has no answer from " : ", ") + missing[i].to_string();
  if (missing.size() > kMostNamed)
    text += " and " + std::to_string(missing.size() - kMostNamed) + " more";
  text += has_joined() || !observer_.acquaintances().empty()
              ? "; try again, or `plasmid remove` the nodes that will not return"
              : "; try again, or check its --join and --peers";
  return {ErrorCode::kNodeUnreachable, text};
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
  if (const auto observe = message.as<wire::Observe>()) return on_observe(link, *observe);
  if (!link.is_dialed && !callers_.contains(link.peer)) return false;
  catch_up_.observe(is_alone());
  hang_ups_.erase(link.peer);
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
      [&](const wire::Joined& /*joined*/) { note_joined(); },
  };
  return wire::Kinds<wire::Heartbeat, wire::HeartbeatAck, wire::Digests, wire::Gossip,
                     wire::Joined>::dispatch(message, cases);
}

// Another cluster with the same secret may have had a member at this address. A node that was told
// of no cluster may be a seed. Until it meets one, it may also be any member that has not said that
// it left.
bool Membership::is_sought(const Address& caller, const wire::Observe& observe) const {
  const bool was_told_of_none = observer_.seeds().empty() && listed_.size() <= 1 && is_self_listed_;
  const bool knew_caller = could_found() && std::ranges::count(recalled_.of_founder(), caller) > 0;
  if (observe.is_seed != 0 && (was_told_of_none || knew_caller)) return true;
  return observe.sought_origin == 0 || observe.sought_origin == origin_ ||
         view_.find(caller) != nullptr || observer_.is_seed(caller) ||
         (observe.has_left == 0 && view_.members().size() == 1 && !has_seeds_);
}

bool Membership::on_observe(const ViewLink& link, const wire::Observe& observe) {
  if (link.is_dialed || !is_sought(link.peer, observe)) return false;
  callers_[link.peer] = 0;
  must_speak_ = true;
  const Member* caller = view_.find(link.peer);
  if (caller != nullptr && caller->is_heard_of() && caller->state() != State::kGone &&
      caller->record.incarnation != observe.incarnation) {
    observer_.dial_back(link.peer);
  }
  return true;
}

// A dying process resets the links that have unread heartbeats, so only its subjects may see it
// hang up. They do not dial it otherwise.
void Membership::follow_hang_ups() {
  std::erase_if(hang_ups_, [this](const auto& entry) {
    return entry.second.second < now_ - ticks_length(options_.timeout, kDownAfter);
  });
  for (const auto& [address, hang_up] : hang_ups_) {
    const Member* member = view_.find(address);
    if (member != nullptr && member->record.accusers != 0 && member->record.has_crashed == 0)
      look_for(address);
  }
}

void Membership::on_hang_up(const ViewLink& link) {
  const Member* member = view_.find(link.peer);
  if (member != nullptr && !member->is_absent() && !member->is_suspect())
    hang_ups_[link.peer] = {member->record.incarnation, now_};
}

void Membership::on_reset(const ViewLink& link, bool is_vacant) {
  gossip_.on_closed(link);
  if (is_vacant) view_.note_accounted_for(link.peer);
  if (const auto hang_up = hang_ups_.find(link.peer); is_vacant && hang_up != hang_ups_.end()) {
    const Member* member = view_.find(link.peer);
    Record record = member == nullptr ? Record{} : member->record;
    record.has_crashed = 1;
    if (record.incarnation != 0 && record.incarnation == hang_up->second.first) gossip_.say(record);
  }
  // An expected member that has yet to start holds nothing.
  if (const Member* member = view_.find(link.peer);
      is_vacant && member != nullptr && !member->is_heard_of() && member->state() != State::kGone)
    gossip_.say({.settled_from = 0, .address = link.peer, .claims = member->record.claims});
  link.is_dialed ? observer_.on_reset(link.peer, is_vacant)
                 : static_cast<void>(callers_.erase(link.peer));
}

// A second node may have been given this name by mistake, so only one that has been dialed outbids
// another incarnation. A node that rejoins takes the number below its last: the ids of its owners,
// which count up from its first, are then still its own.
void Membership::speak_for_self() {
  if (has_left_ || !std::exchange(must_speak_, false)) return;
  while (incarnation_ == 0 || view_.is_gone(options_.self, incarnation_)) --incarnation_;
  const Member& known = *view_.find(options_.self);
  const auto has_rejoined_as_known = [&](std::uint64_t ended) {
    return known.is_heard_of() && known.record.incarnation != incarnation_ &&
           could_own(known.record.incarnation, OwnerId{ended});
  };
  if (std::ranges::any_of(options_.ended_lives, has_rejoined_as_known))
    bury(options_.self, known.record.incarnation);
  if (known.is_heard_of() && known.state() != State::kGone &&
      known.record.incarnation != incarnation_) {
    rival_ = {known.record.incarnation, now_};
    if (callers_.empty()) return;
  }
  if (counter_ == 0) room_ = rough(free_bytes_);
  const bool is_guest = !has_seeds_ && !is_self_listed_;
  Record own{.incarnation = incarnation_,
             .origin = origin_,
             .counter = counter_,
             .address = options_.self,
             .rack = options_.rack,
             .room = room_,
             .flags = static_cast<std::uint8_t>((is_draining_ ? Record::kDraining : 0) |
                                                (silent_owner_for_ > 0 ? Record::kSilentOwner : 0) |
                                                (congested_until_ > now_ ? Record::kCongested : 0) |
                                                (is_guest ? Record::kGuest : 0))};
  if (is_stopping_) own.flags |= Record::kStopping;
  own.claims = claims_;
  own.holders = holders_;
  if (own == known.record) return;
  own.counter = counter_ = std::max(counter_, known.record.counter) + 1;
  gossip_.say(own);
}

bool Membership::has_living_rival() const {
  const Member& known = *view_.find(options_.self);
  return known.is_heard_of() && known.record.incarnation != incarnation_ && !known.is_suspect() &&
         !known.is_absent();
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
  catch_up_.tick();
  follow_hang_ups();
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
  if (!has_joined()) observer_.set_acquaintances(acquaintances_to_dial());
  catch_up_.observe(is_alone());
  woke_at_ = woke_at();
  if (const Time due = ticker_.deadline(); ticker_.take_tick(now_)) tick(now_ - due);
  speak_for_self();
  for (const Record& stand_in : view_.take_stand_ins()) {
    if (!view_.is_gone(stand_in.address, stand_in.incarnation)) gossip_.say(stand_in);
  }
  if (view_.has_changed() && !is_alone()) observer_.on_changed();
  observer_.flush();
  if (!has_joined() && catch_up_.may_found(given())) note_joined();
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
