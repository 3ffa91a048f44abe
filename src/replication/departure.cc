#include "replication/departure.h"

#include <algorithm>
#include <ranges>

namespace plasmid {
namespace {

using membership::Member;
using membership::State;

// In a rolling restart the previous node has only just come back, and the view may not have it yet.
constexpr Duration kWaitForNewMembers = std::chrono::seconds(2);
// A member that was up so many timeouts before the signal may only be rebooting, or cut off.
constexpr int kLatelyUp = 60;
// A search for new lives dials the members that left last.
constexpr std::size_t kLookedForAtOnce = 16;
// A process that is exiting may leave so many unanswered. Whatever does so for longer runs on, and
// its address may later be vacant only because it is restarted.
constexpr int kSearchesForAnExit = 3;
// A worker that holds nothing, and has made no call for so long, is not about to save a result.
constexpr Duration kIdleAfter = std::chrono::seconds(3);
constexpr Duration kLongestLastStep = std::chrono::milliseconds(500);

}  // namespace

Departure::Departure(Core& core, Duration within, bool is_firm, Reason reason)
    : core_(core),
      began_(core.context().now),
      ends_at_(began_ + within),
      for_last_step_(std::min(kLongestLastStep, within / 8)),
      is_firm_(is_firm && reason != Reason::kDisplaced),
      reason_(reason),
      poll_at_(std::min(began_ + wire::Drain::kBetweenPolls, ends_at_)) {
  core.transfer().drain().start_for_good();
  if (reason == Reason::kSignal) core.membership().say_it_stops();
  for (const auto& [id, worker] : core.workers()) {
    if (!core.is_built_in(id) && worker->owner() != nullptr) workers_at_signal_.push_back(id);
  }
  count_owners_here();
}

void Departure::flush() {
  const Time now = core_.context().now;
  if (deadline() > now) return;
  poll_at_ = std::min(now + wire::Drain::kBetweenPolls, now < ends_at_ ? ends_at_ : kNever);
  Drain& drain = core_.transfer().drain();
  add_new_copies(looked_at_);
  left_ = drain.take_step(wire::Drain::kPoll).objects;
  const bool is_safe = left_ == 0 || drain.has_saved_last_copies();
  if (now >= ends_at_ - for_last_step_ && (is_safe || is_firm_)) take_last_step();

  const bool have_all_answered = count_owners_here();
  const Company others = company();
  if (others != Company::kStopping) {
    stopping_since_ = kNever;
  } else if (stopping_since_ == kNever) {
    stopping_since_ = look_at_ = now;
    searches_ = 0;
    has_met_a_new_life_ = false;
  }
  if (!is_safe && (others != Company::kInService || drain.last_copies().refused > 0))
    look_among_the_gone();

  const bool is_last = others >= Company::kStopping || drain.is_last_node();
  const bool is_hopeless = is_last || (left_ > 0 && drain.lacks_only_nodes());
  hopeless_since_ = is_hopeless ? std::min(hopeless_since_, now) : kNever;
  const bool has_done_all = left_ == 0 || others == Company::kNone ||
                            (is_hopeless && now - hopeless_since_ >= kWaitForNewMembers);
  const bool serves_on = !is_last && last_step_at_ >= ends_at_ - for_last_step_;
  if (now < ends_at_ && (!has_done_all || (serves_on && has_busy_workers()))) return;

  const bool is_over =
      searched_since_ >= stopping_since_ && !has_met_a_new_life_ && may_have_restarted().empty();
  const bool has_nowhere_to_go =
      !drain.last_copies().is_estimate && (others == Company::kNone || is_over);
  if (!is_safe && !has_nowhere_to_go && !(is_firm_ && now >= ends_at_)) return;
  if (!have_all_answered && now < std::min(ends_at_, began_ + kWaitForNewMembers)) return;
  if (!take_last_step() && others != Company::kStopping) return;
  if (add_new_copies(looked_before_leaving_at_)) return;
  may_lose_objects_ = !is_safe || drain.last_copies().count > 0 || owners_here_ > 0;
  const Outcome failure = is_hopeless ? Outcome::kTooFewNodes : Outcome::kOutOfTime;
  outcome_ = left_ == 0 ? Outcome::kDrained : failure;
}

// True once the catalog or other members have this node's records, or there is no time left.
bool Departure::take_last_step() {
  const Time now = core_.context().now;
  last_step_at_ = std::min(last_step_at_, now);
  const bool is_on_time = is_firm_ || last_step_at_ < ends_at_ - (for_last_step_ / 2);
  const Time limit = is_on_time ? ends_at_ : last_step_at_ + for_last_step_;
  return core_.settle_records(now >= limit - (for_last_step_ / 2)) || now >= limit;
}

// A copy that was read or pushed since the signal may become the last too. But readers that never
// stop must not keep the node, nor have it admit a loss, so in the end it looks only now and then.
bool Departure::add_new_copies(Time& last_look) {
  const Time now = core_.context().now;
  const bool is_late = now >= ends_at_ - std::min(kWaitForNewMembers, (ends_at_ - began_) / 4);
  const Duration pause = std::min<Duration>((now - began_) / 8, kUsualTime);
  if (is_late && (is_firm_ || last_look > now - pause)) return false;
  last_look = now;
  return core_.transfer().handovers().add_new_copies();
}

// A stop of the whole cluster is one run of signals, with no pause of over a timeout.
Departure::Run Departure::run_of_signals(std::span<const Member> others) const {
  const Duration pause = std::max(core_.context().settings.timeout, kWaitForNewMembers);
  std::vector<Time> signals;
  std::ranges::transform(others, std::back_inserter(signals), &Member::stopping_since);
  std::ranges::sort(signals);
  Run run{began_, began_};
  for (const Time signal : signals) {
    if (signal <= run.last + pause) run.last = std::max(run.last, signal);
  }
  for (const Time signal : std::views::reverse(signals)) {
    if (signal >= run.first - pause) run.first = std::min(run.first, signal);
  }
  return run;
}

// Silence never shows that the cluster is stopping, and nor does a removal or a drain by hand. A
// member that stops much later, or much earlier, may only be restarted to make room.
Departure::Company Departure::company() const {
  const Duration timeout = core_.context().settings.timeout;
  const bool has_joined = core_.membership().has_joined();
  const std::vector<Member> others = other_members();
  // The view has no member for the node that has this one's name.
  const bool is_displaced = reason_ == Reason::kDisplaced || core_.membership().is_displaced();
  if (others.empty()) return has_joined && !is_displaced ? Company::kNone : Company::kAway;
  if (std::ranges::any_of(others,
                          [](const Member& each) { return each.state() < State::kDraining; }))
    return Company::kInService;
  if (reason_ != Reason::kSignal) return Company::kAway;

  const Run run = run_of_signals(others);
  bool has_any_said_so = false;
  for (const Member& member : others) {
    const bool has_said_so = member.stopping_since != kNever;
    if (member.is_absent() && !member.is_heard_of()) continue;
    if (!member.is_absent() || member.absent_since > began_ + kWaitForNewMembers) {
      if (member.stopping_since < run.first || member.stopping_since > run.last)
        return Company::kAway;
      has_any_said_so = true;
    } else if (has_said_so) {
      has_any_said_so = has_any_said_so || member.absent_since >= began_ - timeout;
    } else if (member.state() == State::kDown && was_lately_up(member)) {
      return Company::kAway;
    }
  }
  return has_any_said_so && has_joined ? Company::kStopping : Company::kAway;
}

std::vector<Member> Departure::other_members() const {
  std::vector<Member> others;
  const membership::View& view = core_.membership().view();
  for (const auto* table : {&view.members(), &view.retired()}) {
    for (const auto& [address, member] : *table) {
      if (address != core_.context().settings.self) others.push_back(member);
    }
  }
  return others;
}

bool Departure::was_lately_up(const Member& member) const {
  return member.absent_since >= began_ - (kLatelyUp * core_.context().settings.timeout);
}

// The last members to have said that they stop before this node's signal, and that it has not seen
// leave since. In a rolling restart they run again, perhaps behind a cut or with another secret.
std::vector<Member> Departure::may_have_restarted() const {
  std::vector<Member> earlier = other_members();
  std::erase_if(earlier, [this](const Member& member) {
    return member.stopping_since > began_ || (member.is_absent() && !was_lately_up(member)) ||
           (member.state() == State::kGone && member.absent_since > began_);
  });
  std::ranges::sort(earlier, std::greater(), &Member::stopping_since);
  earlier.resize(std::min(earlier.size(), kLookedForAtOnce));
  std::erase_if(earlier,
                [this](const Member& member) { return member.accounted_at >= stopping_since_; });
  return earlier;
}

// A node that has restarted and cannot reach the catalog refuses the dial, and stays unaccounted
// for.
void Departure::look_among_the_gone() {
  const Time now = core_.context().now;
  if (now < look_at_) return;
  look_at_ = now + kWaitForNewMembers;
  searched_since_ = std::exchange(search_began_, now);
  const std::vector<Member> unaccounted = may_have_restarted();
  if (++searches_ > kSearchesForAnExit && !unaccounted.empty()) has_met_a_new_life_ = true;
  for (const Member& member : unaccounted) core_.membership().look_for(member.record.address);
}

// False if one of them has not answered.
bool Departure::count_owners_here() {
  bool have_all_answered = true;
  owners_here_ = 0;
  for (const OwnerId id : workers_at_signal_) {
    const auto worker = core_.workers().find(id);
    if (worker == core_.workers().end() || worker->second->owner() == nullptr) continue;
    const std::optional<bool> has_objects = worker->second->owner()->pulse().has_objects(began_);
    have_all_answered = have_all_answered && has_objects.has_value();
    if (has_objects.value_or(true)) ++owners_here_;
  }
  return have_all_answered;
}

// Those that wait for their next task keep nobody. One that holds a view is likely to be in a task.
bool Departure::has_busy_workers() const {
  const Layer* layer = core_.layer();
  const bool is_lively = owners_here_ > 0 || (layer != nullptr && !layer->waits().empty()) ||
                         core_.context().now < std::max(began_, core_.last_call()) + kIdleAfter;
  return std::ranges::any_of(core_.workers(), [&](const auto& entry) {
    const auto& [id, worker] = entry;
    if (core_.is_built_in(id) || worker->owner() == nullptr || std::ranges::count(excused_, id) > 0)
      return false;
    return is_lively || !worker->requests().empty() || !worker->views().by_owner().empty() ||
           (layer != nullptr && layer->open_bytes(id) > 0);
  });
}

}  // namespace plasmid
