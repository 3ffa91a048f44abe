#include "cluster/membership/observer.h"

#include <algorithm>
#include <array>

namespace plasmid::membership {
namespace {

using std::chrono::milliseconds;

// A link outlasts the need for it, so that a refutation or a reshuffle of the rings costs no dial.
constexpr Ticks kLinger = kSilentAfter + 2;
// Each may hold a few sockets until it times out.
constexpr std::size_t kMostDialsToAbsent = 4;
// Views that keep changing are compared in full after this many answers, even so.
constexpr Ticks kLongestDifference = 30;

// Where a member stands on a ring. This is SplitMix64.
std::uint64_t place_on(std::size_t ring, std::uint64_t hash) {
  hash += (ring + 1) * 0x9e3779b97f4a7c15;
  hash = (hash ^ (hash >> 30U)) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ (hash >> 27U)) * 0x94d049bb133111eb;
  return hash ^ (hash >> 31U);
}

}  // namespace

Observer::Observer(const Time& now, Duration timeout, const Address& self, View& view,
                   Gossip& gossip, ViewLinks& links)
    : now_(now),
      tick_(tick_length(timeout)),
      pause_(std::min<Duration>(tick_, milliseconds(500))),
      self_(self),
      view_(view),
      gossip_(gossip),
      links_(links) {}

// Choosing takes a pass over all members, so it is not done for each of a burst of changes.
void Observer::plan_by(Time time) {
  plan_at_ = std::min(plan_at_, std::max(time, planned_at_ + (pause_ / 8)));
}

void Observer::flush() {
  if (plan_at_ > now_) return;
  plan_at_ = kNever;
  planned_at_ = now_;
  if (std::exchange(must_choose_, false)) choose_subjects();
  dial_some();
}

bool Observer::is_passed_over(const Member& member) const {
  if (member.is_absent()) return true;
  const auto watch = watches_.find(member.record.address);
  return watch != watches_.end() &&
         (watch->second.has_refused || watch->second.owed_for >= kSilentAfter);
}

void Observer::choose_subjects() {
  const std::uint64_t own = view_.find(self_)->hash;
  std::array<std::uint64_t, kRings> origin{};
  for (std::size_t ring = 0; ring < kRings; ++ring) origin[ring] = place_on(ring, own);
  const auto for_each_distance = [&](auto visit) {
    for (const auto& [address, member] : view_.members()) {
      if (member.hash == own || member.state() == State::kGone) continue;
      for (std::size_t ring = 0; ring < kRings; ++ring) {
        visit(member, ring, place_on(ring, member.hash) - origin[ring]);
      }
    }
  };
  std::array<std::uint64_t, kRings> reach{};
  reach.fill(~std::uint64_t{0});
  for_each_distance([&](const Member& member, std::size_t ring, std::uint64_t distance) {
    if (distance < reach[ring] && !is_passed_over(member)) reach[ring] = distance;
  });
  for (auto& [address, watch] : watches_) watch.rings = 0;
  for_each_distance([&](const Member& member, std::size_t ring, std::uint64_t distance) {
    if (distance <= reach[ring]) watches_[member.record.address].rings |= 1U << ring;
  });
  for (auto& [address, watch] : watches_) watch.is_wanted = watch.rings != 0;
}

// The members that are thought to be alive come first. The absent take turns, one in each pause.
// One that has been away half as long as another has twice the turns.
void Observer::dial_some() {
  const Duration cost = Duration(std::chrono::seconds(1)) / kDialsPerSecond;
  const auto dial_at = [&](Time time, auto& subject) {
    if (budget_spent_until_ + cost > now_ + std::chrono::seconds(1))
      time = std::max(time, now_ + cost);
    time <= now_ ? dial(subject.first, subject.second) : plan_by(time);
    return time <= now_;
  };
  std::size_t dialing = 0;
  double most_urgency = 0;
  std::pair<const Address, Watch>* next = nullptr;
  for (auto& subject : watches_) {
    const Watch& watch = subject.second;
    const Member* member = view_.find(subject.first);
    const bool is_absent = member != nullptr && member->is_absent();
    if (is_absent && watch.stage == Stage::kDialing) ++dialing;
    if (!watch.is_wanted || watch.stage != Stage::kClosed) continue;
    const Time due = watch.dialed_at + pause_;
    if (due > now_ || (!is_absent && !watch.has_refused)) {
      dial_at(due, subject);
      continue;
    }
    const Duration absence = is_absent ? now_ - member->absent_since : Duration();
    const std::chrono::duration<double> waited = now_ - std::max(watch.dialed_at, Time());
    const double urgency = waited / (absence + (kTicksPerTimeout * pause_));
    if (next != nullptr && urgency <= most_urgency) continue;
    most_urgency = urgency;
    next = &subject;
  }
  if (next != nullptr && dialing < kMostDialsToAbsent && dial_at(absent_rest_until_, *next))
    plan_by(absent_rest_until_ = now_ + pause_);
}

void Observer::dial(const Address& address, Watch& watch) {
  ++dials_;
  budget_spent_until_ =
      std::max(budget_spent_until_, now_) + Duration(std::chrono::seconds(1)) / kDialsPerSecond;
  watch.stage = Stage::kDialing;
  watch.dialed_at = now_;
  watch.probed_at = kNever;
  watch.link_silent_for = watch.differed_for = watch.digests = 0;
  wire::append(links_.outbox({address, true}), wire::Observe{});
  gossip_.compare({address, true});
  send_heartbeat(address, watch);
}

void Observer::send_heartbeat(const Address& address, Watch& watch) {
  watch.owes_answer = true;
  wire::append(links_.outbox({address, true}), wire::Heartbeat{now_.time_since_epoch().count()});
}

bool Observer::probe(std::size_t most, const std::function<bool(const Address&)>& will_do) {
  std::size_t asked = 0;
  for (auto& [address, watch] : watches_) {
    if (watch.stage != Stage::kOpen || watch.probed_at != kNever || !will_do(address)) continue;
    watch.probed_at = now_;
    wire::append(links_.outbox({address, true}), wire::Heartbeat{now_.time_since_epoch().count()});
    if (++asked == most) break;
  }
  return asked > 0;
}

bool Observer::on_ack(const Address& subject, const wire::HeartbeatAck& ack) {
  const auto found = watches_.find(subject);
  if (found == watches_.end() || found->second.stage == Stage::kClosed) return false;
  Watch& watch = found->second;
  if (Time(Duration(ack.sent)) == watch.probed_at) {
    watch.probed_at = kNever;
    return true;
  }
  if (watch.has_refused || watch.owed_for >= kSilentAfter) on_changed();
  watch.stage = Stage::kOpen;
  watch.owes_answer = watch.has_refused = watch.is_vacant = false;
  watch.owed_for = watch.link_silent_for = 0;
  watch.patience = kSilentAfter;
  watch.was_slow = Time(Duration(ack.sent)) <= now_ - (tick_ / 2);
  in_touch_at_ = std::max(in_touch_at_, std::min(Time(Duration(ack.sent)), now_));

  // News that is on its way makes views differ too, but not in the same way twice.
  const std::uint64_t digests = ack.digest ^ view_.digest();
  const bool is_stuck = std::exchange(watch.digests, digests) == digests;
  watch.differed_for = digests == 0 ? 0 : watch.differed_for + 1;
  if (digests == 0 || (!is_stuck && watch.differed_for < kLongestDifference)) return true;
  watch.differed_for = watch.digests = 0;
  gossip_.compare({subject, true});
  return true;
}

void Observer::on_reset(const Address& subject, bool is_vacant) {
  const auto found = watches_.find(subject);
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  watch.is_vacant = is_vacant;
  const bool has_failed = std::exchange(watch.stage, Stage::kClosed) == Stage::kDialing;
  if (has_failed && !std::exchange(watch.has_refused, true)) on_changed();
  plan_by(now_);
}

void Observer::close(const Address& address, Watch& watch) {
  links_.close({address, true});
  gossip_.on_closed({address, true});
  watch.stage = Stage::kClosed;
  if (watch.is_wanted) plan_by(now_);
}

bool Observer::has_slow_link() const {
  return std::ranges::any_of(watches_, [](const auto& subject) { return subject.second.was_slow; });
}

bool Observer::hears_anybody() const {
  return std::ranges::any_of(watches_,
                             [](const auto& subject) { return subject.second.answers(); });
}

bool Observer::has_tried_all() const {
  return !must_choose_ && std::ranges::all_of(watches_, [](const auto& subject) {
    const Watch& watch = subject.second;
    return !watch.is_wanted || watch.stage == Stage::kOpen || watch.has_refused ||
           watch.owed_for >= kSilentAfter || watch.link_silent_for >= kSilentAfter;
  });
}

std::vector<Address> Observer::silent(bool but_vacant) const {
  std::vector<Address> silent;
  for (const auto& [address, watch] : watches_) {
    if (watch.is_wanted && !(but_vacant && watch.is_vacant) && !watch.answers())
      silent.push_back(address);
  }
  return silent;
}

std::size_t Observer::unconnected() const {
  const std::size_t count = std::ranges::count_if(watches_, [](const auto& subject) {
    return subject.second.is_wanted && subject.second.stage != Stage::kOpen;
  });
  return count == 0 && must_choose_ ? 1 : count;
}

// TCP ends a connection that is cut. Only one that a proxy or a frozen peer keeps up needs closing.
void Observer::tick(bool sends_heartbeats, bool counts) {
  for (auto next = watches_.begin(); next != watches_.end();) {
    auto& [address, watch] = *next;
    watch.unwanted_for = watch.is_wanted ? 0 : watch.unwanted_for + 1;
    if (counts) count_silence(address, watch);
    const bool is_over = watch.unwanted_for > kLinger;
    if (watch.stage != Stage::kClosed && (is_over || watch.link_silent_for > kTicksPerTimeout)) {
      close(address, watch);
    }
    if (watch.stage == Stage::kOpen && sends_heartbeats) send_heartbeat(address, watch);
    next = is_over ? watches_.erase(next) : std::next(next);
  }
}

// A refutation shows that the member lives, so the fault may be in the path from here. This node
// then waits longer before it accuses again, but still seconds another observer.
void Observer::count_silence(const Address& address, Watch& watch) {
  if (watch.stage != Stage::kClosed) ++watch.link_silent_for;
  const Member* member = watch.owes_answer ? view_.find(address) : nullptr;
  if (member == nullptr) return;
  Record record = member->record;
  if (std::exchange(watch.counter, record.counter) != record.counter && watch.owed_for > 0) {
    if (watch.owed_for >= watch.patience)
      watch.patience = std::min(2 * watch.patience, kTicksPerTimeout);
    if (watch.has_refused || watch.owed_for >= kSilentAfter) on_changed();
    watch.has_refused = false;
    watch.owed_for = 0;
  }
  if (++watch.owed_for == kSilentAfter) on_changed();
  const Ticks patience = record.accusers == 0 ? watch.patience : kSilentAfter;
  if (watch.owed_for < patience || member->state() >= State::kDown) return;
  if ((watch.rings & ~record.accusers) == 0 || member->is_suspect()) return;
  record.accusers |= watch.rings;
  gossip_.say(record);
}

}  // namespace plasmid::membership
