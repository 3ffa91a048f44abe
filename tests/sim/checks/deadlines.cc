#include "sim/checks/deadlines.h"

#include <algorithm>

namespace plasmid::sim {

void Deadlines::on_step(NodeId node, bool is_at_ceiling) {
  Ceiling& ceiling = ceilings_[node];
  if (ceiling.reached < run_.now() - run_.scenario.tick()) ceiling.last_held_up = run_.now();
  ceiling.reached = is_at_ceiling ? std::min(ceiling.reached, run_.now()) : kNever;
}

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
  if (call.is_sending()) return silent_since({call.node, item.reader});
  const Object& object = item.object;
  const Path to_owner = object.path_to_owner(item.reader);
  const Time owner_lost = std::min(object.owner.ended, silent_since(to_owner));
  if (outages_.longest_break(to_owner, run_.now() - run_.scenario.timeout) > Duration{}) {
    return owner_lost;
  }
  if (call.kind != Call::Kind::kGet) return call.start;  // It needs only the owner.
  const Presence& here = object.presences.at(item.reader);
  return std::min(
      {owner_lost, here.is_visible() ? here.stays.back().begin : kNever, lost_since(item)});
}

Time Deadlines::silent_since(const Path& path) const {
  return std::max(outages_.broken_since(path), outages_.last_heal(path));
}

// Since when every copy has been gone or silent, no block has landed, and the budget has let it
// ask.
Time Deadlines::lost_since(const Call::Item& item) const {
  const Object& object = item.object;
  const Time long_ago = run_.now() - run_.scenario.timeout;
  Time since =
      std::max(object.presences.at(item.reader).last_block, ceilings_[item.reader].last_held_up);
  for (const auto& [node, holder] : object.presences) {
    if (since >= long_ago) break;
    if (holder.whole_until <= since) continue;
    since = std::max(since, std::min(holder.whole_until, silent_since({item.reader, node})));
  }
  return since;
}

}  // namespace plasmid::sim
