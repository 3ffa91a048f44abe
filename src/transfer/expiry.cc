// When the Detector lets a silence fail a call. That is sooner if the view has the node down or
// gone, since a call need not find out again what the cluster already knows.
#include <algorithm>
#include <limits>

#include "transfer/detector.h"

namespace plasmid {
namespace {

// See short_expiry().
constexpr Ticks kShortPatience = 2;

}  // namespace

// A call has as much time as its promise allows, even if a search has had the party probed early.
Ticks Detector::expiry(const Record& record, Time since) const {
  if (is_gone(record, since)) return 0;
  const Ticks began = context_.tick_at(since);
  return std::min(std::max(began + kProbeAfter + kPatience, end_of_patience(record, began)),
                  expiry_if_absent(record, since));
}

// When the party's silence has lasted too long, allowing for a long path and for slow handshakes.
Ticks Detector::end_of_patience(const Record& record, Ticks call_began) const {
  const Ticks usual = std::max(record.owes_since(), record.due_from_afar) + kPatience;
  // A failure resets the link. The handshake that follows is no excuse for the silence before it.
  const bool saw_failure = has_lapsed(record) && call_began < record.lapsed_at;
  return saw_failure ? usual : std::max(usual, slow_until(record));
}

// Handshakes that lead to no proof must not keep a call waiting for ever.
Ticks Detector::slow_until(const Record& record) const {
  return std::min(record.node.slow_until, record.due + kPatience + kTicksPerTimeout);
}

bool Detector::is_known_slow(PeerId node) const {
  const Node* known = find_node(node);
  return known != nullptr && slow_until(known->record) > context_.ticks;
}

Ticks Detector::short_expiry(const Watch& watch, Time since) const {
  if (is_gone(watch.record_, since)) return 0;
  return std::min(std::max(watch.record_.due + kShortPatience, context_.tick_at(since) + kPatience),
                  expiry_if_absent(watch.record_, since));
}

bool Detector::has_timed_out(PeerId node, Time since) const {
  const Node* known = find_node(node);
  if (known == nullptr) return false;
  if (is_hopeless(*known, since)) return true;
  const Ticks began = context_.tick_at(since);
  return known->record.is_linked() &&
         std::min(std::max(began + kPatience, end_of_patience(known->record, began)),
                  expiry_if_absent(known->record, since)) <= context_.ticks;
}

bool Detector::is_hopeless(const Node& node, Time since) const {
  return node.link.is_hopeless(context_.ticks) &&
         since <= context_.now - context_.length_of(LinkHealth::kHopelessAfter);
}

bool Detector::is_absent(PeerId node) const {
  const Node* known = find_node(node);
  return known != nullptr && known->absent_since != kNever;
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
  if (find_node(id) == nullptr) return;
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

// The view is only advice, and what this node hears for itself outranks it. But a node that has
// left may have answered an earlier question on its way out.
void Detector::on_sign_of_life(Node& node, Time asked) const {
  node.answered_at = context_.now;
  if (!node.is_gone || asked >= node.absent_since) node.absent_since = kNever;
}

// A call has the usual patience unless its node was already down, and long silent to this one, when
// it began. Otherwise the two waits could add up to less than an outage that must cause no error.
// A path that was last known to be slow needs that patience too.
Ticks Detector::expiry_if_absent(const Record& record, Time since) const {
  const Node& node = record.node;
  if (node.absent_since == kNever) return std::numeric_limits<Ticks>::max();
  const bool may_answer = node.absent_since > since || node.handshake_way > 0 ||
                          node.answered_at + (context_.settings.timeout / 2) > since;
  if (may_answer && !node.is_gone) return std::numeric_limits<Ticks>::max();
  since = std::max(since, node.absent_since);
  const Ticks end = std::max(context_.tick_at(since + (context_.length_of(1) / 2)), record.due) +
                    kPatienceIfAbsent;
  // If this node is cut off itself, the other may be back without its knowing.
  const bool is_sure = node.is_gone || roster_.membership().is_current_at(since);
  return is_sure ? end : std::max(end, context_.ticks + 1);
}

}  // namespace plasmid
