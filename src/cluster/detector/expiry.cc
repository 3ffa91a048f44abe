// When the Detector lets a silence fail a call. That is sooner if the view has the node down or
// gone, since a call need not find out again what the cluster already knows.
#include <algorithm>
#include <limits>

#include "cluster/detector/detector.h"

namespace plasmid {
namespace {

// See short_expiry().
constexpr Ticks kShortPatience = 2;

}  // namespace

// A call has as much time as its promise allows, even if a search has had the party probed early.
// But an idle node does not tick, so only the clock shows the age of a push that has just come.
Ticks Detector::expiry(const Record& record, Time since) const {
  if (is_gone(record, since)) return 0;
  const bool is_old = since <= context_.now - context_.settings.timeout;
  const Ticks least = context_.tick_at(since) + (is_old ? 0 : kProbeAfter) + kPatience;
  return std::min(std::max(least, end_of_patience(record)), expiry_if_absent(record, since));
}

// An owner shares its node's reprieve, since its pong may be in the same queue. Handshakes that
// lead to no proof must not keep a call waiting for ever.
Ticks Detector::end_of_patience(const Record& record) {
  const Ticks usual = record.owes_since() + kPatience;
  if (record.is_silent) return usual;
  return std::clamp(record.node.reprieved_until, usual, usual + kTicksPerTimeout);
}

bool Detector::fails_now(PeerId node) const {
  const Ticks end = end_of_patience(known(node).record);
  return context_.ticks >= end && (context_.ticks - end) % kPatience == 0;
}

Ticks Detector::short_expiry(const Watch& watch, Time since) const {
  if (is_gone(watch.record_, since)) return 0;
  return std::min(std::max(watch.record_.due + kShortPatience, context_.tick_at(since) + kPatience),
                  expiry_if_absent(watch.record_, since));
}

bool Detector::has_timed_out(PeerId node, Time since) const {
  const Record& record = known(node).record;
  if (is_hopeless(record.node, since)) return true;
  const Ticks began = context_.tick_at(since);
  return record.is_linked() && std::min(std::max(began + kPatience, end_of_patience(record)),
                                        expiry_if_absent(record, since)) <= context_.ticks;
}

bool Detector::is_hopeless(const Node& node, Time since) const {
  return node.link.is_hopeless(context_.ticks) &&
         since <= context_.now - context_.length_of(LinkHealth::kHopelessAfter);
}

bool Detector::is_absent(PeerId node) const {
  if (is_known(node)) return known(node).absent_since != kNever;
  return node != kSelf && roster_.is_absent(peers_.address(node));
}

bool Detector::is_down(PeerId node) const {
  return known(node).absent_since != kNever && !known(node).is_gone;
}

void Detector::look_at_view(Node& node) {
  const PeerId id = node.record.party.node;
  const membership::Member* member = roster_.view().find(peers_.address(id));
  const bool is_absent = id != kSelf && member != nullptr && member->is_absent();
  node.absent_since = is_absent ? member->absent_since : kNever;
  node.is_gone = is_absent && member->state() == membership::State::kGone;
}

// The records are collected first, since a failed call may start others.
void Detector::on_view_changed(PeerId id) {
  if (!is_known(id)) return;
  Node& node = node_at(id);
  look_at_view(node);
  std::vector<Record*> records{&node.record};
  for (const auto& [owner, record] : node.owners) {
    record->is_buried = roster_.has_ended(id, owner);
    records.push_back(record.get());
  }
  for (Record* record : records) {
    if (!record->is_linked()) continue;
    if (node.is_gone) probe_now(record->party);
    if (record->is_buried) fail_expired_waits(*record);
  }
}

// A slow answer shows a long path, a queue or a busy node, and the next will be slow too. So it
// earns a reprieve: all the time that is left of a timeout from its question, or else enough for
// a starved node's next round.
void Detector::note_answer(Node& node, Time asked) const {
  node.answered_at = context_.now;
  // What this node hears outranks the view. But a node may answer an old question as it leaves.
  if (!node.is_gone || asked >= node.absent_since) node.absent_since = kNever;
  if (!is_late(asked) || node.record.party.node == kSelf) return;
  // A very old answer was held up by a pause or a cut, and says nothing of the next.
  const auto took = static_cast<Ticks>((context_.now - asked) / context_.length_of(1));
  const Ticks way = took < kAskAfter ? std::clamp<Ticks>(took, 1, kMostForDistance) : 0;
  const Ticks next_round =
      asked > context_.now - (2 * context_.settings.timeout) ? kConnectWithin : 0;
  node.reprieved_until =
      std::max({node.reprieved_until, context_.tick_at(asked) + kProbeAfter + kPatience + way,
                context_.ticks + next_round});
}

// Of the node and its owners, but for those that have failed.
Ticks Detector::most_overdue(const Node& node) const {
  const auto unless_failed = [this](const Record& record) {
    return overdue(record) < kPatience ? overdue(record) : 0;
  };
  Ticks most = unless_failed(node.record);
  for (const auto& [id, owner] : node.owners) most = std::max(most, unless_failed(*owner));
  return most;
}

void Detector::allow_for_distance(Node& node, Ticks way) const {
  const Ticks late = most_overdue(node);
  if (late == 0) return;
  node.reprieved_until = std::max(node.reprieved_until, context_.ticks + kPatience + way - late);
}

// A call has the usual patience unless its node was already down, and long silent to this one, when
// it began. Otherwise the two waits could add up to less than an outage that must cause no error.
// A path that was last known to be slow needs that patience too.
//
// Gone is proof only about one life. The next may be at the address already, behind a short cut, so
// the address counts as down only from when observers would have found it so.
Ticks Detector::expiry_if_absent(const Record& record, Time since) const {
  const Node& node = record.node;
  if (node.absent_since == kNever) return std::numeric_limits<Ticks>::max();
  const membership::Membership& membership = roster_.membership();
  if (membership.says_it_is_slow(peers_.address(record.party.node)) &&
      !has_bad_path(record.party.node))
    return std::numeric_limits<Ticks>::max();
  const Ticks to_be_down = node.is_gone ? membership::kSilentAfter + membership::kDownAfter : 0;
  const Time down_since = node.absent_since + context_.length_of(to_be_down);
  if (down_since > context_.now) return std::numeric_limits<Ticks>::max();
  const bool may_answer =
      down_since > since || node.handshake_way > 0 || membership.is_behind() ||
      std::max(node.answered_at, node.heard) + (context_.settings.timeout / 2) > since;
  if (may_answer) {
    // The observers have sat through the silence, though this node may have begun to ask only now.
    const Ticks asked = std::max(context_.tick_at(down_since), record.due);
    return std::max({context_.tick_at(since) + kProbeAfter + kPatience, node.reprieved_until,
                     asked + kPatienceIfAbsent + (kAskAfter * node.handshake_way)});
  }
  const Ticks end = std::max(context_.tick_at(since + (context_.length_of(1) / 2)), record.due) +
                    kPatienceIfAbsent;
  // If this node is cut off itself, the other may be back without its knowing.
  return membership.is_current_at(since) ? end : std::max(end, context_.ticks + 1);
}

}  // namespace plasmid
