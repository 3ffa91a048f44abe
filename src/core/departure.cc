#include "core/departure.h"

#include <algorithm>
#include <ranges>

namespace plasmid {
namespace {

// In a rolling restart the previous node has only just come back, and the view may not have it yet.
constexpr Duration kWaitForNewMembers = std::chrono::seconds(2);

}  // namespace

Departure::Departure(Core& core, Duration within)
    : core_(core),
      ends_at_(core.context().now + within),
      poll_at_(core.context().now + wire::Drain::kBetweenPolls) {
  core.transfer().drain().start_for_good();
}

void Departure::flush() {
  const Time now = core_.context().now;
  if (deadline() > now) return;
  poll_at_ = now + wire::Drain::kBetweenPolls;
  Drain& drain = core_.transfer().drain();
  left_ = drain.take_step(wire::Drain::kPoll).objects;

  const bool is_last = drain.is_last_node();
  const bool is_hopeless = is_last || (left_ > 0 && drain.lacks_only_nodes());
  hopeless_since_ = is_hopeless ? std::min(hopeless_since_, now) : kNever;
  const bool is_alone = core_.membership().view().members().size() <= 1;
  const bool gives_up = is_hopeless && (is_alone || now - hopeless_since_ >= kWaitForNewMembers);
  if (now < ends_at_ && ((left_ > 0 && !gives_up) || (!is_last && has_workers()))) return;
  const Outcome failure = is_hopeless ? Outcome::kTooFewNodes : Outcome::kOutOfTime;
  outcome_ = left_ == 0 ? Outcome::kDrained : failure;
}

bool Departure::has_workers() const {
  return std::ranges::any_of(core_.workers(), [this](const auto& entry) {
    return !core_.is_built_in(entry.first) && entry.second->owner() != nullptr;
  });
}

}  // namespace plasmid
