#include "node/peers/admittance.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "catalog/streams.h"
#include "node/log.h"

namespace plasmid {
namespace {

// A node that cannot join is ready after this long, or --timeout, so that it can start before its
// catalog. It is half of the least time for which a worker waits for its node's first answer.
constexpr Duration kLongestWaitToJoin = std::chrono::seconds(5);
constexpr Ticks kCallEvery = 3;
constexpr std::size_t kAbsentDialed = 32;

// It lasts until somebody changes an option.
bool is_mismatch(Cause cause) {
  return cause == Cause::kWrongSecret || cause == Cause::kWrongVersion ||
         cause == Cause::kWrongEncryption || cause == Cause::kAlone;
}

}  // namespace

Admittance::Admittance(Core& core, std::size_t seeds, Time now, Duration timeout)
    : core_(core),
      seeds_(seeds),
      timeout_(timeout),
      ready_by_(now + std::min(timeout, kLongestWaitToJoin)) {}

void Admittance::flush(Time now, bool was_dialed) {
  const membership::Membership& membership = core_.membership();
  const Obstacle obstacle = core_.enrolment().obstacle();
  if (std::exchange(obstacle_, obstacle) != obstacle) log_obstacle(obstacle);
  if (!core_.on_dial_failed) {
    core_.on_dial_failed = std::bind_front(&Admittance::on_dial_failed, this);
    core_.enrolment().is_refused_by = [this](const Address& node) {
      return refusers_.contains(node);
    };
  }
  if (!membership.has_joined()) return await_verdict(now);
  believes_refusal_at_ = kNever;
  if (!has_joined_)
    ready_by_ = now + ticks_length(std::min(timeout_, kLongestWaitToJoin), kAskAfter);
  look_for_refusals(now);
  has_joined_ = true;
  is_ready_ = is_ready_ || membership.has_tried_subjects() || now >= ready_by_;
  const bool is_displaced = membership.is_displaced() || obstacle == Obstacle::kTaken;
  is_displaced ? give_way(now) : watch_name(now, was_dialed);
}

// Workers of a node that was ready without a catalog may have made objects, which its end would
// end.
void Admittance::await_verdict(Time now) {
  const catalog::Client& catalog = core_.catalog();
  const Cause cause = catalog.last_refusal();
  // A refusal is not authenticated, and damage looks like one. So it must outlast further dials.
  const Time after_redials = now + (catalog::redial_period(timeout_) * 5 / 2);
  believes_refusal_at_ = is_mismatch(cause) && !is_ready_ && seeds_ == 1
                             ? std::min(believes_refusal_at_, after_redials)
                             : kNever;
  if (obstacle_ == Obstacle::kProbing && catalog.away_since() == kNever)
    ready_by_ = std::max(ready_by_, now + ticks_length(timeout_, kGiveUpAfter));
  if (obstacle_ == Obstacle::kTaken && !core_.is_in_use()) {
    refusal_ = {ErrorCode::kInvalidArgument,
                fmt::format("another node answers to the name {}; give each node an --advertise "
                            "of its own",
                            core_.context().settings.name)};
  } else if (!is_ready_ && is_mismatch(cause) && now >= std::min(believes_refusal_at_, ready_by_)) {
    refusal_ = {
        ErrorCode::kInvalidArgument,
        fmt::format("cannot join {}: {}", catalog.failure().node.to_string(), explain(cause))};
  } else if (!is_ready_ && (now >= ready_by_ || obstacle_ == Obstacle::kLeadsElsewhere)) {
    is_ready_ = true;
    log::warn("join_pending", "no catalog has admitted the node yet; it keeps trying");
  }
}

bool Admittance::take_join() {
  if (!has_joined_ || redial_at_ != kNever || !refusers_.empty() ||
      !(core_.membership().has_tried_subjects() || core_.context().now >= ready_by_) ||
      std::exchange(has_told_join_, true))
    return false;
  if (core_.catalog().is_embedded()) return true;
  log::info("joined", "the catalog has admitted the node",
            {{"members", std::to_string(core_.transfer().roster().everyone().size())}});
  return true;
}

void Admittance::log_obstacle(Obstacle obstacle) const {
  const std::string& name = core_.context().settings.name;
  if (obstacle == Obstacle::kProbing) {
    log::info("name_in_use",
              "the node waits a --timeout for an earlier one with its name to answer",
              {{"node", name}});
  } else if (obstacle != Obstacle::kNone) {
    log::warn("name_shared",
              obstacle == Obstacle::kTaken
                  ? "another node has this name; give each an --advertise of its own"
                  : "the node waits for as long as the catalog's dials of its name reach another",
              {{"node", name}});
  }
}

// Observers dial a member unasked.
void Admittance::watch_name(Time now, bool was_dialed) {
  if (awaits_company_ && core_.membership().in_touch_at() != Time::min()) {
    awaits_company_ = false;
    expects_dial_by_ = now + (2 * timeout_);
  }
  if (was_dialed) expects_dial_by_ = kNever;
  if (now < expects_dial_by_) return;
  expects_dial_by_ = kNever;
  log::warn("name_unreached",
            "no member has reached this node by its name, which a firewall may block; check "
            "--listen and --advertise",
            {{"node", core_.context().settings.name}});
}

// An owner may have any member fetch a copy from here, and no member can dial this node now.
void Admittance::give_way(Time now) {
  if (!has_lost_name()) {
    log::warn("name_taken",
              "the catalog has given this node's name to another, so it drains and stops",
              {{"node", core_.context().settings.name}});
    core_.transfer().drain().start_for_good();
  } else if (now < call_at_) {
    return;
  }
  call_at_ = now + ticks_length(timeout_, kCallEvery);
  for (const Address& member : core_.transfer().roster().everyone()) ping(member, now);
}

void Admittance::ping(const Address& node, Time now) {
  Peers& peers = core_.transfer().peers();
  peers.send(peers.id_of(node), wire::NodePing{now.time_since_epoch().count()});
}

// The address of a member that was retired for its silence may be another cluster's by now.
bool Admittance::counts(const Address& node) const {
  const membership::Member* member = core_.membership().view().find(node);
  if (member == nullptr || member->state() == membership::State::kGone) return false;
  return !member->is_retired() || core_.enrolment().retired_refusers().contains(node);
}

// Otherwise a rolling restart would go on, though the old nodes can hand nothing to the new ones.
// Only a start waits: a supervisor replaces all its unready nodes at once.
void Admittance::on_dial_failed(const Address& node, Cause cause) {
  if (has_told_join_ || !is_mismatch(cause) || cause == Cause::kAlone || !counts(node)) return;
  if (refusers_.insert_or_assign(node, 0).second) {
    log::warn("member_refuses",
              "the node is not ready while a member refuses it; give both the same settings",
              {{"peer", node.to_string()}, {"reason", std::string(explain(cause))}});
  }
  redial_at_ = std::min(redial_at_, core_.context().now + ticks_length(timeout_, kCallEvery));
}

// Such refusals may be why members are down or retired, and nobody observes the retired.
void Admittance::look_for_refusals(Time now) {
  using membership::Member;
  const membership::View& view = core_.membership().view();
  if (!has_joined_) {
    std::vector<const Member*> absent;
    for (const auto& [address, member] : view.retired()) {
      if (counts(address)) absent.push_back(&member);
    }
    for (const auto& [address, member] : view.members()) {
      if (member.state() == membership::State::kDown) absent.push_back(&member);
    }
    std::ranges::sort(absent, std::greater(), [](const Member* one) { return one->record.term; });
    for (const Member* member : absent | std::views::take(kAbsentDialed))
      ping(member->record.address, now);
    if (!absent.empty()) redial_at_ = ready_by_;
  }
  if (now < redial_at_) return;
  std::erase_if(refusers_, [&](const auto& entry) {
    return !counts(entry.first) || entry.second * kCallEvery >= kTicksPerTimeout;
  });
  for (auto& [node, dials] : refusers_) {
    ++dials;
    ping(node, now);
  }
  redial_at_ = refusers_.empty() ? kNever : now + ticks_length(timeout_, kCallEvery);
}

Time Admittance::deadline() const {
  const bool awaits_subjects = has_joined_ && !has_told_join_ && redial_at_ == kNever;
  return std::min({is_ready_ && !awaits_subjects ? kNever : ready_by_, redial_at_,
                   believes_refusal_at_, has_lost_name() ? call_at_ : expects_dial_by_});
}

}  // namespace plasmid
