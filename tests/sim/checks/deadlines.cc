#include "sim/checks/deadlines.h"

#include <algorithm>

namespace plasmid::sim {

void Deadlines::check(Call& call) {
  const Time long_ago = run_.now() - run_.scenario.timeout;
  if (call.start >= long_ago || call.items.empty() || call.kind == Call::Kind::kReplicate) return;
  if (call.is_stream) return;  // The time of each object runs from when it is begun.
  // Time runs only while the node does, while its messages are not stuck behind payload, and for
  // a get from its admission.
  if (outages_.last_backlog(call.node) >= long_ago) return;
  if (outages_.longest_break({call.node, call.node}, long_ago) > Duration{}) return;
  if (call.kind == Call::Kind::kGet && crowding_[call.node] >= long_ago) return;
  for (Call::Item& item : call.items) {
    item.is_due = item.is_due || decided_since(call, item) < long_ago;
  }
  if (!std::ranges::all_of(call.items, &Call::Item::is_due)) return;
  run_.violate(call.is_sending() ? "3c deadline" : "3a deadline", "{} is late", call.name);
}

Time Deadlines::decided_since(const Call& call, const Call::Item& item) const {
  if (call.is_sending()) return outages_.broken_since({call.node, item.reader});
  const Object& object = item.object;
  const Path to_owner = object.path_to_owner(item.reader);
  const Time owner_lost = std::min(object.owner.ended, outages_.broken_since(to_owner));
  const Duration timeout = run_.scenario.timeout;
  const Time owner_back = outages_.last_broken(to_owner, run_.now());
  if (call.kind != Call::Kind::kGet) return std::min(owner_lost, owner_back);  // It needs no more.
  const Presence& here = object.presences.at(item.reader);
  if (here.is_visible()) return std::min(owner_lost, std::max(here.stays.back().begin, owner_back));
  // Only the owner knows the holders. It has half a timeout to name them, and may then be away.
  const Time lost = std::max(lost_since(item), call.start);
  if (lost == kNever) return owner_lost;
  const bool was_away = outages_.last_broken(to_owner, lost + timeout / 2) > lost - timeout / 10;
  return std::min(owner_lost, was_away ? std::max(lost, owner_back) : lost);
}

// Since when every copy has been gone or silent, and no block has landed.
Time Deadlines::lost_since(const Call::Item& item) const {
  const Object& object = item.object;
  const Time long_ago = run_.now() - run_.scenario.timeout;
  Time since = object.presences.at(item.reader).last_block;
  for (const auto& [node, holder] : object.presences) {
    if (since >= long_ago) break;
    if (holder.whole_until <= since) continue;
    const Time silent = outages_.broken_since({item.reader, node});
    since = std::max(since, std::min(holder.whole_until, silent));
  }
  return since;
}

}  // namespace plasmid::sim
