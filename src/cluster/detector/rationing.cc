// What the Detector does when its node is short of CPU and waits for many parties. To probe each of
// them would slow every answer, and so call for more probes. The node instead presumes them alive,
// on their observers' word that they run and on TCP's that the path works.
#include <algorithm>

#include "cluster/detector/detector.h"

namespace plasmid {
namespace {

// So few cost no more than the view's heartbeats.
constexpr std::size_t kAlwaysProbed = 8;
constexpr std::size_t kProbesInTick = 2;
// A party is worth one of those probes once it has been presumed alive for this long.
constexpr Ticks kProbeAfterPresumed = kTicksPerTimeout / 2;

}  // namespace

bool Detector::is_rationing() const {
  const membership::Membership& membership = roster_.membership();
  return parties_ > kAlwaysProbed && membership.is_overloaded() && !membership.is_cut_off();
}

bool Detector::presumes_alive(PeerId node) const {
  return is_rationing() && is_known(node) && presumes_alive(known(node).record);
}

bool Detector::presumes_alive(const Record& record) const {
  const bool is_unanswered = record.pinged.front() <= context_.now - context_.settings.timeout;
  return is_rationing() && !is_unanswered && !is_in_doubt(record);
}

bool Detector::is_in_doubt(const Record& record) const {
  const Node& node = record.node;
  if (record.party.node == kSelf || node.was_reset || node.unacknowledged_for > 1) return true;
  if (record.is_silent || overdue(record) > kAskAfter) return true;
  const membership::Member* member = roster_.view().find(peers_.address(record.party.node));
  if (member == nullptr || member->record.accusers != 0 || member->is_absent()) return true;
  return record.party.owner && member->record.has(membership::Record::kSilentOwner);
}

// A node watches an owner for a timeout after each ping, and tells the view if it falls silent. So
// in a crowd, one party's pongs serve for all the others on its node.
bool Detector::is_covered(const Record& record) const {
  if (parties_ <= kCrowd || !record.party.owner || record.is_pinged()) return false;
  const bool is_watched_there = record.answered_at > context_.now - context_.length_of(kPatience) &&
                                roster_.membership().is_large();
  const bool is_node_probed = record.node.pinged_at + kProbeAfter > context_.ticks &&
                              record.node.record.due + kBriefly > context_.ticks;
  return is_watched_there && is_node_probed && !is_in_doubt(record);
}

bool Detector::is_dial_unanswered(const Node& node) {
  return node.dialed > std::max(node.connected_at.front(), node.answered_at);
}

// The dial was a question too, so the silence counts from its start.
void Detector::count_failed_dial(Record& record) const {
  const Node& node = record.node;
  if (!is_dial_unanswered(node)) return;
  const Ticks due = std::min(context_.tick_at(node.dialed) + kProbeAfter, record.due);
  const Ticks taken_back = std::min(record.put_off_for, record.due - due);
  record.due -= taken_back;
  if (taken_back > 0) record.put_off_for = 0;
}

// One look at TCP is not enough, since it may come just after a packet has left.
void Detector::look_at_path(Node& node) {
  if (std::exchange(node.looked_at, context_.ticks) == context_.ticks) return;
  const bool is_unacknowledged = peers_.links().is_unacknowledged(node.record.party.node);
  node.unacknowledged_for = is_unacknowledged ? node.unacknowledged_for + 1 : 0;
}

void Detector::keep_alive(PeerId id, bool is_wanted) {
  std::uint32_t& count = node_at(id).keepalives;
  if (is_wanted ? count++ == 0 : --count == 0) peers_.links().keep_alive(id, is_wanted);
}

void Detector::keep_alive(Record& record, bool is_wanted) {
  if (std::exchange(record.is_kept_alive, is_wanted) != is_wanted)
    keep_alive(record.party.node, is_wanted);
}

// A lack of CPU does not stop a kernel from answering, so a refusal or a lost packet still counts.
bool Detector::has_bad_path(PeerId node) const {
  Links& links = peers_.links();
  return is_unreachable(node) || links.is_unacknowledged(node) || links.is_unopened(node);
}

bool Detector::discount_tick(Record& record) const {
  if (overdue(record) <= kBriefly || end_of_patience(record) < context_.ticks) return false;
  const PeerId node = record.party.node;
  const membership::Membership& membership = roster_.membership();
  const bool may_be_slow = node == kSelf ? membership.discounts_tick()
                                         : membership.discounts_tick_of(peers_.address(node));
  if (!may_be_slow || has_bad_path(node)) return false;
  ++record.due;
  return true;
}

// True if no probe is to be sent. Silence is not counted meanwhile.
bool Detector::put_off_probe(Record& record) const {
  if (!presumes_alive(record) && !is_covered(record)) return false;
  if (record.due > context_.ticks) return true;
  record.put_off_for += context_.ticks + 1 - record.due;
  record.due = context_.ticks + 1;
  return true;
}

// Neither the view nor TCP shows a proxy that swallows a connection's bytes. A party that is being
// dialed is left out: no ping could leave, and count_failed_dial() needs the time put off.
void Detector::probe_longest_presumed() {
  std::vector<Record*> presumed;
  for (Record& record : watched_) {
    if (record.put_off_for >= kProbeAfterPresumed && !record.is_pinged() &&
        !is_dial_unanswered(record.node))
      presumed.push_back(&record);
  }
  std::ranges::sort(presumed, std::greater(), &Record::put_off_for);
  presumed.resize(std::min(presumed.size(), kProbesInTick));
  for (Record* record : presumed) {
    record->put_off_for = 0;
    ping(*record, record->party.node);
  }
}

}  // namespace plasmid
