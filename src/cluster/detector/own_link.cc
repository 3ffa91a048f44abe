#include "cluster/detector/own_link.h"

#include <algorithm>

#include "cluster/detector/roster.h"

namespace plasmid {
namespace {

using std::chrono::milliseconds;

// One bystander is asked at first. It may itself be busy or dead, so all are asked after this.
constexpr Duration kAskAllAfter = milliseconds(50);
// Linux's shortest retransmission timeout. A shorter gap leaves no connection backed off.
constexpr Duration kShortestOwnStall = milliseconds(200);
// A stall may have lasted this long before anybody was overdue.
constexpr Duration kUnnoticed = milliseconds(400);

}  // namespace

// A member that is down has been silent for longer than any stall that this node must sit out.
bool OwnLink::has_bystanders() const {
  return !context_.settings.has_fixed_roster && roster_.everyone().size() > 1;
}

// It can be reached while the rack's uplink, or the machine's link, is down.
bool OwnLink::is_near(const Address& node, wire::Rack rack) const {
  const Settings& own = context_.settings;
  return (rack != wire::Rack{} && rack == own.rack) ||
         (node.ip == own.self.ip && !node.is_loopback());
}

bool OwnLink::has_far_member() {
  if (std::exchange(roster_version_, roster_.version()) != roster_.version()) {
    has_far_member_ = std::ranges::any_of(roster_.ring().members(), [this](const auto& entry) {
      return entry.address != context_.settings.self && entry.health != wire::Health::kAbsent &&
             !is_near(entry.address, entry.rack);
    });
  }
  return has_far_member_;
}

bool OwnLink::is_bystander(PeerId member) {
  if (!has_far_member()) return true;
  const Address& node = peers_.address(member);
  const membership::Member* known = roster_.view().find(node);
  return !is_near(node, known != nullptr ? known->record.rack : wire::Rack{});
}

bool OwnLink::may_blame(Time overdue_at) {
  if (has_worked_since(overdue_at)) return true;
  wanted_ = std::max(wanted_, std::min(overdue_at, context_.now));
  return false;
}

bool OwnLink::is_stalled() const {
  return probed_at_ <= context_.now - kShortestOwnStall - (2 * round_trip_) && has_bystanders();
}

bool OwnLink::has_heard_no_member_for(Ticks ticks) const {
  const membership::Membership& membership = roster_.membership();
  return !context_.settings.has_fixed_roster && roster_.nodes().size() > 1 &&
         !membership.is_behind() && !membership.is_congested(context_.settings.self) &&
         std::max(member_heard_at_, membership.joined_at()) <=
             context_.now - context_.length_of(ticks);
}

void OwnLink::on_answer(PeerId member, Time asked) {
  if (member == kSelf) return;
  member_heard_at_ = context_.now;
  const bool is_news = asked > worked_at_ || probed_at_ != kNever;
  if (is_news && is_bystander(member)) note_evidence(asked);
}

void OwnLink::on_heartbeat(PeerId member, Time asked) {
  on_answer(member, asked);
  if (is_bystander(member)) round_trip_ = context_.now - asked;
}

void OwnLink::on_catalog_pong(const Address& catalog, Time asked) {
  const bool is_here = catalog.is_loopback() && !context_.settings.self.is_loopback();
  if (!has_far_member() || (!is_here && !is_near(catalog, {}))) note_evidence(asked);
}

// A connection that has backed off for some time waits as long again, until TCP gives up on it.
void OwnLink::note_evidence(Time asked) {
  if (is_stalled()) {
    const Duration backoff = context_.now - probed_at_ + kUnnoticed;
    settled_at_ = context_.now + std::min(backoff, context_.length_of(kConnectWithin));
  }
  probed_at_ = probe_again_at_ = kNever;
  if (asked >= settled_at_) worked_at_ = std::max(worked_at_, asked);
}

Time OwnLink::deadline() const {
  if (wanted_ <= worked_at_ || !has_bystanders()) return kNever;
  return probed_at_ == kNever ? std::max(settled_at_, context_.now) : probe_again_at_;
}

// All that this node observes may be near, or dead. This takes a dial.
void OwnLink::ping_a_bystander() {
  const std::span<const wire::RosterEntry> members = roster_.ring().members();
  for (std::size_t left = members.size(); left > 0; --left) {
    const wire::RosterEntry& entry = members[++next_member_ % members.size()];
    if (entry.address == context_.settings.self || entry.health != wire::Health::kUp) continue;
    if (has_far_member() && is_near(entry.address, entry.rack)) continue;
    return peers_.send(peers_.id_of(entry.address),
                       wire::NodePing{context_.now.time_since_epoch().count()});
  }
}

// The pauses double, so a stall queues only a few questions.
bool OwnLink::flush() {
  if (deadline() > context_.now) return false;
  const bool is_first = probed_at_ == kNever;
  const bool has_asked_any = roster_.membership().probe_subjects(
      is_first ? 1 : membership::kRings,
      [this](const Address& subject) { return is_bystander(peers_.id_of(subject)); });
  if (!has_asked_any) ping_a_bystander();
  if (is_first) probed_at_ = context_.now;
  const Duration pause = std::max(context_.now - probed_at_, kAskAllAfter);
  probe_again_at_ = context_.now + std::min(pause, context_.length_of(kBriefly));
  return !is_first || !has_asked_any;
}

}  // namespace plasmid
