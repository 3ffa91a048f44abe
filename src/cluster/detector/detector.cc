#include "cluster/detector/detector.h"

#include <algorithm>

namespace plasmid {
namespace {

constexpr std::size_t kUsualLink = 0;
constexpr std::size_t kProbeLink = 1;

// A ping on a backed-up link is repeated only after this long, when a partition of half a timeout
// is over.
constexpr Ticks kRepeatIfBackedUp = (kTicksPerTimeout / 2) + 1;

// A probe link can overtake a dial of the usual link that a cut has interrupted. But if many dials
// are slow, more of them would only feed the congestion.
constexpr std::size_t kMostDialedTwice = 16;

std::size_t index_of(PeerId link) { return is_probe_link(link) ? kProbeLink : kUsualLink; }

}  // namespace

Detector::Node& Detector::node_at(PeerId id) {
  const auto index = static_cast<std::size_t>(id);
  if (index >= nodes_.size()) nodes_.resize(index + 1);
  if (!nodes_[index]) look_at_view(*(nodes_[index] = std::make_unique<Node>(id)));
  return *nodes_[index];
}

const Detector::Node& Detector::known(PeerId id) const {
  const auto index = static_cast<std::size_t>(id);
  return index < nodes_.size() && nodes_[index] ? *nodes_[index] : blank_;
}

Detector::Record* Detector::find(const Party& party) {
  Node& node = node_at(party.node);
  return party.owner ? find_stable(node.owners, *party.owner) : &node.record;
}

// A record outlasts its last watch until the next tick, or if its party is silent, until that has
// lasted a timeout. So the windows of a long call do not each count a silence anew.
Detector::Record& Detector::start_probing(const Party& party, Time since) {
  Node& node = node_at(party.node);
  Record& record = party.owner ? find_or_make(node.owners, *party.owner, node, party) : node.record;
  if (!record.is_linked()) {
    record.due = context_.ticks + kProbeAfter;
    record.put_off_for = record.asked_late_by = 0;
    record.pinged.fill(kNever);
    watched_.push_back(record);
    ++parties_;
    record.is_buried = party.owner && roster_.has_ended(party.node, *party.owner);
    if (node.absent_since != kNever) probe_now(party);
  }
  // A call that has already had some of its time cannot spare the ticks before a first ping.
  const bool is_unasked = !record.is_pinged() && record.answered_at == Time::min();
  if (is_unasked && since <= context_.now - context_.length_of(1) && !is_rationing())
    probe_now(party);
  return record;
}

Failure Detector::wait(Wait& wait, const Party& party, Time since) {
  wait.unlink();
  Record& record = start_probing(party, since);
  wait.since_ = since;
  if (has_failed(record, wait)) return blame(record);
  record.waits.push_back(wait);
  return {};
}

void Detector::probe_now(const Party& party, Ticks late_by) {
  Record& record = *find(party);
  record.due = std::min(record.due, context_.ticks);
  record.asked_late_by =
      std::max(record.asked_late_by, late_by - std::min(late_by, overdue(record)));
  probe_if_due(record);
}

Ticks Detector::overdue(const Record& record) const {
  return record.is_linked() ? context_.ticks - std::min(record.due, context_.ticks) : 0;
}

// A ping that was sent just before a tick is overdue at that tick, but has had no time.
bool Detector::is_suspect(PeerId node) const {
  const Ticks late = overdue(node);
  if (late == 0 || presumes_alive(node)) return false;
  return late > 1 || is_late(known(node).record.pinged[kUsualLink]);
}

bool Detector::is_silent_with_an_owner(PeerId node) const {
  const auto is_overdue = [this](const auto& owner) { return overdue(*owner.second) > 1; };
  return known(node).record.due + 1 < context_.ticks &&
         std::ranges::any_of(known(node).owners, is_overdue);
}

bool Detector::is_prompt(PeerId node) const {
  return known(node).prompt_proof > context_.now - context_.length_of(kProbeAfter + 1);
}

// A proof is a round trip old when it comes, and the next one takes another. The probe link must
// have had its chance, or a block that is only slow would be cut off again and again.
bool Detector::has_gone_quiet(PeerId node) const {
  if (roster_.membership().is_congested(peers_.address(node))) return false;
  if (is_newly_connected(known(node))) return false;
  const Ticks for_probe_link = roster_.membership().is_large() ? kBriefly : 0;
  return overdue(node) > kAskAfter + for_probe_link + (2 * known(node).round_trip);
}

bool Detector::is_unreachable(PeerId node) const {
  return known(node).trouble != Cause::kSilent && known(node).trouble != Cause::kReset;
}

bool Detector::is_backed_up(PeerId node) const {
  return known(node).late_answer > context_.now - context_.settings.timeout;
}

// Pongs are slow whoever sends them, so the queue is on this node's own link. More pings, or probe
// links, would only lengthen it.
bool Detector::is_swamped() const {
  return parties_ > kCrowd && slow_pong_ > context_.now - context_.settings.timeout;
}

// After a slow handshake the first ping has only just left, however overdue the proof is.
bool Detector::is_newly_connected(const Node& node) const {
  return node.handshake_way > 0 &&
         node.connected_at[kUsualLink] > context_.now - context_.length_of(kConnectWithin);
}

bool Detector::is_late(Time pinged) const {
  return pinged <= context_.now - context_.length_of(1) / 2;
}

bool Detector::is_probing(PeerId link) const {
  const Node& node = known(peer_at(link));
  const auto is_open = [&](const Record& record) {
    return record.is_linked() && record.pinged[index_of(link)] != kNever;
  };
  return is_open(node.record) ||
         std::ranges::any_of(node.owners, [&](const auto& at) { return is_open(*at.second); });
}

Ticks Detector::most_silence(const Node& node) const {
  Ticks most = overdue(node.record);
  for (const auto& [id, owner] : node.owners) most = std::max(most, overdue(*owner));
  return most;
}

Failure Detector::blame(ErrorCode code, PeerId node) const {
  // It can reach no other node, and a ref with its name may be another's.
  const Failure unjoined{ErrorCode::kNodeUnreachable, Cause::kNotJoined, context_.settings.self};
  if (!roster_.membership().has_joined()) return unjoined;
  // Nor is a node to blame that could not be dialed for most of its silence.
  const Time joined_at = roster_.membership().joined_at();
  if (code != ErrorCode::kNodeUnreachable &&
      joined_at > context_.now - (context_.settings.timeout / 2) &&
      known(node).absent_since == kNever && most_silence(known(node)) > kTicksPerTimeout / 2) {
    return unjoined;
  }
  return {code, known(node).trouble, peers_.address(node)};
}

Failure Detector::blame(const Record& record) const {
  const auto& [node, owner] = record.party;
  if (record.has_ended || record.is_buried)
    return {ErrorCode::kOwnerDied, Cause::kEnded, peers_.address(node)};
  return blame(owner ? ErrorCode::kOwnerDied : ErrorCode::kNodeUnreachable, node);
}

// An owner's answer has come through its node, so it proves both.
void Detector::on_proof(const Party& party, Time asked) {
  const Ticks due = context_.tick_at(asked) + kProbeAfter;
  Node& node = node_at(party.node);
  note_answer(node, departure_of(party.node, asked));
  own_link().on_answer(party.node, asked);
  if (asked >= node.refused) {  // An older proof may be from the process that has since died.
    node.trouble = Cause::kSilent;
    node.refused = Time::min();
  }
  if (due >= node.record.due) node.round_trip = (context_.now - asked) / context_.length_of(1);
  const auto renew = [due](Record& record) {
    record.put_off_for = std::min(record.put_off_for, record.due - std::min(record.due, due));
    if (due > record.due) record.asked_late_by = 0;
    record.due = std::max(record.due, due);
    record.is_silent = false;
  };
  renew(node.record);
  node.was_reset = false;
  node.unacknowledged_for = 0;
  if (!is_late(asked)) node.prompt_proof = context_.now;
  if (Record* owner = party.owner ? find(party) : nullptr) renew(*owner);
}

// A ping that waited for its connection cannot have been answered before that was made.
Time Detector::departure_of(PeerId link, Time asked) {
  const Node& node = node_at(peer_at(link));
  const bool has_waited = asked >= node.unconnected_since[index_of(link)];
  return has_waited ? std::max(asked, node.connected_at[index_of(link)]) : asked;
}

void Detector::on_pong(PeerId link, std::optional<OwnerId> owner, Time asked) {
  if (asked > context_.now) return;  // The ping was sent before this node restarted.
  const Party party{peer_at(link), owner};
  const Time left = departure_of(link, asked);
  on_proof(party, left);
  if (!is_probe_link(link)) {
    const bool is_slow = asked < context_.now - context_.length_of(kBriefly);
    node_at(link).late_answer = is_slow ? context_.now : Time::min();
    if (link != kSelf) slow_pong_ = node_at(link).late_answer;
  }
  Record* record = find(party);
  if (record == nullptr || !record->is_linked()) return;
  record->answered_at = std::max(record->answered_at, asked);
  if (is_probe_link(link) && record->pinged[kUsualLink] != kNever) {
    record->node.link.on_overtaken(context_.ticks);
  }
  if (Time& pinged = record->pinged[index_of(link)]; pinged <= asked) pinged = kNever;
  probe_if_due(*record);
}

void Detector::on_message(PeerId peer) {
  if (std::exchange(node_at(peer).heard, context_.now) <= ticked_ && context_.now > ticked_)
    ++speakers_;
}

void Detector::on_silent(PeerId link, OwnerId owner, Time asked) {
  if (asked > context_.now) return;
  on_proof({peer_at(link)}, departure_of(link, asked));
  on_disowned({peer_at(link), owner});
}

void Detector::on_disowned(const Party& owner) {
  Record* record = find(owner);
  if (record == nullptr || std::exchange(record->is_silent, true)) return;
  if (end_of_patience(*record) <= context_.ticks) fail_expired_waits(*record);
}

void Detector::on_ended(const Party& owner) {
  Record* record = find(owner);
  if (record == nullptr || std::exchange(record->has_ended, true)) return;
  fail_expired_waits(*record);
}

void Detector::on_dial(PeerId link) {
  if (!is_probe_link(link)) node_at(link).dialed = context_.now;
}

// A short cut that loses the first answer leaves two round trips for another dial, and its answer
// could come just too late. The parties then get the most that a long path may add. A frozen node's
// kernel accepts the second dial sooner, so it gains nothing.
void Detector::on_far_dial_opened(PeerId link) {
  if (!is_view_link(link)) note_answer(node_at(peer_at(link)), context_.now);
  if (is_probe_link(link)) return;
  Node& node = node_at(link);
  if (most_overdue(node) >= kPatience - kAskAfter) allow_for_distance(node, kMostForDistance);
}

// A handshake starts a new wait only if it makes or mends a connection that pings rely on. One that
// merely adds a link shows no more than how long the path is. Nor does a node that has refused
// dials for half a timeout gain by answering slowly as it starts.
void Detector::on_handshake(PeerId link, Time asked) {
  // A member that is down may have just thawed, with a long line of dials to answer.
  if (is_down(peer_at(link))) node_at(peer_at(link)).answered_at = context_.now;
  if (is_view_link(link)) return;
  Node& node = node_at(peer_at(link));
  const auto took = static_cast<Ticks>((context_.now - asked) / context_.length_of(1));
  if (!is_probe_link(link)) node.handshake_way = took;
  const Time lately = context_.now - context_.settings.timeout;
  const bool only_adds = is_probe_link(link) && std::ranges::max(node.unconnected_since) < lately;
  const Ticks since_refusal = context_.ticks - context_.tick_at(node.refused);
  const bool was_long_dead = most_overdue(node) >= since_refusal + (kTicksPerTimeout / 2);
  const bool renews = !only_adds && !was_long_dead;
  note_answer(node, renews ? asked : context_.now);
  if (!renews && is_late(asked))
    allow_for_distance(node, std::clamp<Ticks>(took, 1, kMostForDistance));
}

void Detector::on_connected(PeerId link) {
  if (is_view_link(link)) return;
  node_at(peer_at(link)).connected_at[index_of(link)] = context_.now;
}

// This node resets the link of any peer that gives no proof. That must not hide the reason which
// the peer's handshakes keep giving.
void Detector::note_trouble(Node& node, Cause cause) {
  const bool is_mismatch =
      node.trouble == Cause::kWrongSecret || node.trouble == Cause::kWrongVersion ||
      node.trouble == Cause::kWrongName || node.trouble == Cause::kWrongEncryption;
  if (cause == Cause::kSilent && is_mismatch && context_.ticks < node.troubled_at + kAskAfter)
    return;
  node.trouble = cause;
  node.troubled_at = context_.ticks;
}

// A ping that was lost with its link is sent again at once: after a partition, the next regular one
// could come too late.
void Detector::on_reset(PeerId link, Cause cause) {
  Node& node = node_at(peer_at(link));
  node.unconnected_since[index_of(link)] = context_.now;
  const bool is_refusal = !is_probe_link(link) && cause == Cause::kRefused;
  if (!is_probe_link(link)) {
    note_trouble(node, cause);
    node.was_reset = true;
    node.link.on_reset(context_.ticks);
  }
  if (is_refusal) node.refused = node.dialed;
  std::vector<Record*> records{&node.record};
  for (const auto& [id, owner] : node.owners) records.push_back(owner.get());
  for (Record* record : records) {
    if (!record->is_linked()) continue;
    if (!is_probe_link(link)) count_failed_dial(*record);
    const bool was_open = std::exchange(record->pinged[index_of(link)], kNever) != kNever;
    if (was_open && !is_probe_link(link)) ping(*record, link);
    probe_if_due(*record);
    if (is_refusal || node.link.is_hopeless(context_.ticks)) fail_expired_waits(*record);
  }
}

// Only if traffic may be queued ahead of the usual ping, which is true of few peers at a time. Or
// if the usual connection alone may have stalled: TCP says so, or any pause or cut should be over.
bool Detector::needs_probe_link(const Record& record) const {
  const PeerId node = record.party.node;
  if (roster_.membership().is_congested(peers_.address(node))) return false;
  // A crowd may be waiting for the same node, and word of its congestion takes a few ticks.
  const bool is_early = overdue(record) <= kAskAfter && record.node.absent_since == kNever;
  if (is_early && roster_.membership().is_large()) return false;
  if (node == kSelf || (is_swamped() && !peers_.is_exchanging(node))) return false;
  if (parties_ > kMostDialedTwice && record.node.dialed > record.node.connected_at[kUsualLink])
    return false;
  // The usual connection may be left over from before the outage, and slow to recover.
  if (record.node.absent_since != kNever && peers_.links().is_unacknowledged(node)) return true;
  const Time usual = record.pinged[kUsualLink];
  const bool may_be_queued = peers_.is_exchanging(node) || record.node.heard > usual ||
                             record.node.link.is_overtaken(context_.ticks);
  if (may_be_queued) return overdue(record) > 1 || is_late(usual);
  if (overdue(record) > 1 && may_be_dead(record.node, node)) return true;
  return overdue(record) > kTicksPerTimeout / 2 && !is_unreachable(node) &&
         !is_newly_connected(record.node);
}

// An open ping is repeated, because only sending reveals a connection that the far end has dropped.
// Repeats are slow, or a crowd's pings could come faster than one node can answer them. After the
// first, they pause until any pause or cut should be over.
void Detector::probe_if_due(Record& record) {
  const PeerId node = record.party.node;
  if (node == kSelf && !record.party.owner) record.due = context_.ticks + kProbeAfter;
  if (record.has_ended || record.is_buried || put_off_probe(record)) return;
  const bool is_due = record.due <= context_.ticks;
  const bool may_repeat = overdue(record) <= kProbeAfter || overdue(record) >= kTicksPerTimeout / 2;
  const auto needs_ping = [&](Time pinged, Ticks repeat_after) {
    if (pinged == kNever) return is_due;
    return may_repeat && context_.tick_at(pinged) + repeat_after <= context_.ticks;
  };
  const Time usual = record.pinged[kUsualLink];
  if (is_due && needs_probe_link(record) && needs_ping(record.pinged[kProbeLink], kProbeAfter)) {
    ping(record, probe_link_to(node));
  }
  const bool is_slow = is_backed_up(node) || is_swamped() || is_newly_connected(record.node);
  if (needs_ping(usual, is_slow ? kRepeatIfBackedUp : kProbeAfter)) ping(record, node);
}

void Detector::ping(Record& record, PeerId link) {
  record.pinged[index_of(link)] = context_.now;
  record.node.pinged_at = context_.ticks;
  const std::int64_t sent = context_.now.time_since_epoch().count();
  if (record.party.owner) return peers_.send(link, wire::OwnerPing{sent, *record.party.owner});
  peers_.send(link, wire::NodePing{sent});
}

bool Detector::has_failed(const Record& record, const Wait& wait) const {
  return expiry(record, wait.since_) <= context_.ticks ||
         (record.node.refused >= wait.since_ && wait.believes_refusals());
}

// The expired waits are collected first, since a callback may end or start other waits.
void Detector::fail_expired_waits(Record& record) {
  List<Wait> expired;
  for_each_member(record.waits, [&](Wait& wait) {
    if (!has_failed(record, wait)) return;
    wait.unlink();
    expired.push_back(wait);
  });
  while (!expired.empty()) take_front(expired).on_party_failed(blame(record));
}

// A node that is watched only through its owners is never suspect, so nothing else would reset its
// links if both had stalled. A dead probe link is replaced while a cut could still be sat out.
void Detector::look_for_stall(const Record& record, std::vector<PeerId>& links) const {
  const PeerId node = record.party.node;
  const LinkHealth& link = record.node.link;
  if (overdue(record) == kAskAfter && may_be_dead(record.node, probe_link_to(node)) &&
      std::ranges::count(links, probe_link_to(node)) == 0) {
    links.push_back(probe_link_to(node));
  }
  const bool is_mute = node != kSelf && !record.node.record.is_linked() &&
                       end_of_patience(record) == context_.ticks &&
                       link.read_at() + kPatience <= context_.ticks;
  if ((!is_mute && !link.is_stalled(context_.ticks)) || std::ranges::count(links, node) > 0) return;
  links.push_back(node);
  if (is_mute) links.push_back(probe_link_to(node));
}

std::vector<PeerId> Detector::tick() {
  std::vector<PeerId> stalled;
  suspects_.clear();
  failing_.clear();
  ticked_ = context_.now;
  // A crowd that has heard of this node's slowness speaks less often.
  const bool is_known_slow = roster_.membership().is_congested(context_.settings.self);
  if (std::exchange(speakers_, 0) > (is_known_slow ? kCrowd / kPatience : kCrowd))
    roster_.membership().note_crowd();
  const bool rations = is_rationing();
  for_each_member(watched_, [&](Record& record) {
    const auto [node, owner] = record.party;
    const bool is_falling_silent = overdue(record) > kBriefly && overdue(record) < kTicksPerTimeout;
    const bool is_watched = record.watches > 0 || !record.waits.empty() || is_falling_silent;
    keep_alive(record, is_watched && rations && record.put_off_for > 0);
    if (!is_watched) {
      record.unlink();
      --parties_;
      if (owner) node_at(node).owners.erase(*owner);
      return;
    }
    const bool is_discounted = discount_tick(record);
    if (!owner && (is_absent(node) || has_timed_out(node, Time::min()))) failing_.push_back(node);
    if (is_discounted) return;
    if (rations && record.due <= context_.ticks) look_at_path(record.node);
    if (!owner && is_suspect(node)) suspects_.push_back(node);
    look_for_stall(record, stalled);
    probe_if_due(record);
    const bool is_absent = record.node.absent_since != kNever;
    if (record.owes_since() + kPatience <= context_.ticks || is_absent) fail_expired_waits(record);
  });
  if (rations) probe_longest_presumed();
  return stalled;
}

}  // namespace plasmid
