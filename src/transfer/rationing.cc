// What the Detector does when its node is short of CPU and waits for many parties. To probe each of
// them would slow every answer, and so call for more probes. The node instead presumes them alive,
// on their observers' word that they run and on TCP's that the path works.
#include <algorithm>

#include "transfer/detector.h"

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
  const Node* known = is_rationing() ? find_node(node) : nullptr;
  return known != nullptr && presumes_alive(known->record);
}

bool Detector::presumes_alive(const Record& record) const {
  const Node& node = record.node;
  if (!is_rationing() || record.party.node == kSelf || node.was_reset) return false;
  if (node.unacknowledged_for > 1 || overdue(record) > kTicksPerTimeout / 2) return false;
  const membership::Member* member = roster_.view().find(peers_.address(record.party.node));
  if (member == nullptr || member->record.accusers != 0 || member->is_absent()) return false;
  return !record.party.owner || !member->record.has(membership::Record::kSilentOwner);
}

// One look at TCP is not enough, since it may come just after a packet has left.
void Detector::look_at_path(Node& node) {
  if (std::exchange(node.looked_at, context_.ticks) == context_.ticks) return;
  const bool is_unacknowledged = peers_.links().is_unacknowledged(node.record.party.node);
  node.unacknowledged_for = is_unacknowledged ? node.unacknowledged_for + 1 : 0;
}

// True if no probe is to be sent. A party that has not been asked owes no proof.
bool Detector::put_off_probe(Record& record) const {
  if (!presumes_alive(record)) return false;
  if (record.due > context_.ticks || record.is_pinged()) return true;
  record.put_off_for += context_.ticks + 1 - record.due;
  record.due = context_.ticks + 1;
  return true;
}

// Neither the view nor TCP shows a proxy that swallows a connection's bytes.
void Detector::probe_longest_presumed() {
  std::vector<Record*> presumed;
  for (Record& record : watched_) {
    if (record.put_off_for >= kProbeAfterPresumed && record.due > context_.ticks)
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
