#include "core/departure.h"

#include <algorithm>
#include <ranges>

namespace plasmid {
namespace {

// In a rolling restart the previous node has only just come back, and the view may not have it yet.
constexpr Duration kWaitForNewMembers = std::chrono::seconds(2);
// A member that was up so many timeouts before the signal may only be rebooting, or cut off.
constexpr int kLatelyUp = 60;
// A search for new lives dials the members that left last, a few at a time.
constexpr std::size_t kMostLookedFor = 256;
constexpr std::size_t kLookedForAtOnce = 16;
constexpr Duration kBetweenLooks = std::chrono::milliseconds(250);

}  // namespace

Departure::Departure(Core& core, Duration within, bool is_firm)
    : core_(core),
      began_(core.context().now),
      ends_at_(began_ + within),
      is_firm_(is_firm),
      poll_at_(std::min(began_ + wire::Drain::kBetweenPolls, ends_at_)) {
  core.transfer().drain().start_for_good();
  core.membership().say_it_stops();
}

void Departure::flush() {
  const Time now = core_.context().now;
  if (deadline() > now) return;
  poll_at_ = std::min(now + wire::Drain::kBetweenPolls, now < ends_at_ ? ends_at_ : kNever);
  Drain& drain = core_.transfer().drain();
  // Workers that never stop reading must not keep the node, nor have it admit a loss.
  const bool is_nearly_over =
      now >= ends_at_ - std::min(kWaitForNewMembers, (ends_at_ - began_) / 4);
  core_.transfer().handovers().add_new_copies(is_nearly_over || !has_workers());
  left_ = drain.take_step(wire::Drain::kPoll).objects;
  const bool is_safe = left_ == 0 || drain.has_saved_last_copies();

  const Company others = company();
  if (others != Company::kStopping) {
    stopping_since_ = kNever;
  } else if (stopping_since_ == kNever) {
    stopping_since_ = look_at_ = now;
    to_look_for_.clear();
  }
  if (!is_safe && (others != Company::kInService || drain.last_copies().refused > 0))
    look_among_the_gone();

  const bool is_last = others >= Company::kStopping || drain.is_last_node();
  const bool is_hopeless = is_last || (left_ > 0 && drain.lacks_only_nodes());
  hopeless_since_ = is_hopeless ? std::min(hopeless_since_, now) : kNever;
  const bool has_done_all = left_ == 0 || others == Company::kNone ||
                            (is_hopeless && now - hopeless_since_ >= kWaitForNewMembers);
  if (now < ends_at_ && (!has_done_all || (!is_last && has_workers()))) return;

  const bool has_nowhere_to_go = !drain.last_copies().is_estimate &&
                                 (others == Company::kNone || searched_since_ >= stopping_since_);
  if (!is_safe && !has_nowhere_to_go && !(is_firm_ && now >= ends_at_)) return;
  may_lose_objects_ = !is_safe || drain.last_copies().count > 0;
  const Outcome failure = is_hopeless ? Outcome::kTooFewNodes : Outcome::kOutOfTime;
  outcome_ = left_ == 0 ? Outcome::kDrained : failure;
}

// Silence never shows that the cluster is stopping, and nor does a removal or a drain by hand.
Departure::Company Departure::company() {
  using membership::State;
  const membership::Membership& membership = core_.membership();
  const Settings& settings = core_.context().settings;
  bool may_come_back = !membership.has_joined();
  bool has_had_any = may_come_back || core_.context().has_unknown_peers;
  bool has_any_said_so = false;
  bool is_any_in_service = false;
  for (const auto& [address, member] : membership.view().members()) {
    if (address == settings.self || !membership.counts(member)) continue;
    has_had_any = true;
    const bool stops = member.record.has(membership::Record::kStopping);
    if (!member.is_absent()) {
      silent_.erase(address);
      (stops ? has_any_said_so : may_come_back) = true;
      is_any_in_service = is_any_in_service || member.state() != State::kDraining;
    } else if (stops || member.state() == State::kGone) {
      const bool is_news = member.absent_since >= began_ - settings.timeout;
      has_any_said_so = has_any_said_so || (is_news && !silent_.contains(address));
    } else {
      silent_.insert(address);
      const bool was_lately_up =
          member.is_heard_of() && member.absent_since >= began_ - (kLatelyUp * settings.timeout);
      may_come_back = may_come_back || was_lately_up;
    }
  }
  // A member that stops much later may only be restarted, to make room for this node's copies.
  if (core_.context().now <= began_ + std::max(settings.timeout, kWaitForNewMembers) ||
      !stops_with_others_)
    stops_with_others_ = has_any_said_so;
  if (is_any_in_service) return Company::kInService;
  if (!has_had_any) return Company::kNone;
  return has_any_said_so && *stops_with_others_ && !may_come_back ? Company::kStopping
                                                                  : Company::kAway;
}

// A node that has restarted while its seed is away knows of no member until one dials it.
void Departure::look_among_the_gone() {
  const Time now = core_.context().now;
  if (now < look_at_) return;
  membership::Membership& membership = core_.membership();
  if (to_look_for_.empty()) {
    searched_since_ = std::exchange(search_began_, now);
    std::vector<membership::Member> gone = membership.members();
    std::erase_if(gone,
                  [](const auto& member) { return member.state() != membership::State::kGone; });
    std::ranges::sort(gone, std::greater(), &membership::Member::absent_since);
    for (const auto& member : gone | std::views::take(kMostLookedFor) | std::views::reverse)
      to_look_for_.push_back(member.record.address);
    std::erase(to_look_for_, core_.context().settings.self);
  }
  for (std::size_t i = 0; i < kLookedForAtOnce && !to_look_for_.empty(); ++i) {
    membership.look_for(to_look_for_.back());
    to_look_for_.pop_back();
  }
  look_at_ = now + (to_look_for_.empty() ? kWaitForNewMembers : kBetweenLooks);
}

bool Departure::has_workers() const {
  return std::ranges::any_of(core_.workers(), [this](const auto& entry) {
    return !core_.is_built_in(entry.first) && entry.second->owner() != nullptr;
  });
}

}  // namespace plasmid
