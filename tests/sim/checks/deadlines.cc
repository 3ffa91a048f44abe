#include "sim/checks/deadlines.h"

#include <algorithm>

#include "sim/engine/describe.h"

namespace plasmid::sim {
namespace {

bool may_have_other_holders(const Call::Item& item) {
  return std::ranges::any_of(item.object.presences,
                             [&](const auto& entry) {
                               const auto& [node, presence] = entry;
                               const bool is_known =
                                   node == item.reader || node == node_at(item.object.ref.home);
                               return !is_known && (!presence.stays.empty() || presence.offers > 0);
                             }) ||
         item.object.copies > 1;
}

}  // namespace

void Deadlines::check(Call& call) {
  const Time long_ago = run_.now() - run_.scenario.timeout;
  if (call.verify_start >= long_ago || call.kind == Call::Kind::kReplicate) return;
  // Damage is found only when it is read, but the owner has had its time since the first get.
  const bool is_repeat = call.start >= long_ago;
  // Time runs only while the node does, and while its messages are not stuck behind payload.
  if (outages_.last_backlog(call.node) >= long_ago) return;
  if (outages_.longest_break(call.own_path(), long_ago) > Duration{}) return;
  if (call.is_stream) check_each(call);
  // A stream learns of its failures a window at a time.
  const bool is_asked_anew = run_.now() - call.last_asked < 2 * run_.scenario.tick();
  if ((call.is_stream || is_repeat) && is_asked_anew) return;
  for (Call::Item& item : call.items) {
    item.is_due =
        item.is_due || (is_repeat ? owner_lost_since(item) : decided_since(call, item)) < long_ago;
  }
  const auto is_long_lost = [&](NodeId node) {
    return outages_.broken_since({call.node, node}) < long_ago;
  };
  const bool is_late = call.kind == Call::Kind::kAllocate
                           ? std::ranges::any_of(call.destinations, is_long_lost)
                           : std::ranges::all_of(call.items, &Call::Item::is_due);
  if (!is_late) return;
  run_.violate(call.is_sending() || call.items.empty() ? "3c deadline" : "3a deadline",
               "{} is late", call.name);
}

// However long the other objects take. The two ticks are for windows of answers.
void Deadlines::check_each(const Call& stream) {
  const Time long_ago = run_.now() - run_.scenario.timeout - (2 * run_.scenario.tick());
  if (stream.eager_since >= long_ago) return;
  for (const Call::Item& item : stream.items) {
    if (item.is_answered || item.object.presences.at(item.reader).is_visible()) continue;
    if (reading_decided_since(stream, item) >= long_ago) continue;
    return run_.violate("3a deadline", "{} is late to say that {} is lost", stream.name,
                        short_name(item.object.ref.id));
  }
}

// A push is a fetch by its destination, which the sender can serve too. Pushes become visible in
// order, so one whose object has arrived may still wait.
Time Deadlines::decided_since(const Call& call, const Call::Item& item) const {
  if (!call.is_sending()) return reading_decided_since(call, item);
  const Path path{call.node, item.reader};
  const Presence& there = item.object.presences.at(item.reader);
  const Time unreachable = outages_.broken_since(path);
  if (call.kind != Call::Kind::kPush || !run_.scenario.times_pushes() ||
      there.whole_until >= call.start)
    return unreachable;
  const Time last_held_up =
      std::max(outages_.last_broken(path, run_.now()), outages_.last_backlog(item.reader));
  return std::min(unreachable, std::max(reading_decided_since(call, item), last_held_up));
}

Time Deadlines::reading_decided_since(const Call& call, const Call::Item& item) const {
  const Object& object = item.object;
  if (object.owner.job != nullptr) return decided_since_without_owner(call, item);
  const Path to_owner = object.path_to_owner(item.reader);
  const Time owner_lost = owner_lost_since(item);
  const Duration timeout = run_.scenario.timeout;
  const Time owner_back = outages_.last_broken(to_owner, run_.now());
  const bool needs_bytes = call.kind == Call::Kind::kGet || call.kind == Call::Kind::kPush;
  if (!needs_bytes) return std::min(owner_lost, owner_back);
  const Presence& here = object.presences.at(item.reader);
  if (here.is_visible()) {
    if (crowding_[call.node] >= run_.now() - timeout) return owner_lost;
    return std::min(owner_lost, std::max(here.stays.back().begin, owner_back));
  }
  const Time lost = std::max(lost_since(item), call.start);
  if (lost == kNever) return owner_lost;
  // Only the owner knows the other holders. If it is away when it should name them, and comes back,
  // they have their time from then.
  const Time until = std::min(lost + timeout / 2, outages_.broken_since(to_owner) - Duration(1));
  const bool was_away =
      outages_.last_broken(to_owner, until) > lost - timeout / 10 && may_have_other_holders(item);
  return std::min(owner_lost, was_away ? std::max(lost, owner_back) : lost);
}

// A free needs some other member, so one that falls silent during it must be waited for (2b).
Time Deadlines::decided_since_without_owner(const Call& call, const Call::Item& item) const {
  Time since = call.start;
  if (call.kind == Call::Kind::kGet || call.kind == Call::Kind::kPush) {
    const Presence& here = item.object.presences.at(item.reader);
    if (here.is_visible()) {
      const bool is_crowded = crowding_[call.node] >= run_.now() - run_.scenario.timeout;
      return is_crowded ? kNever : here.stays.back().begin;
    }
    return std::max(since, lost_since(item));
  }
  for (NodeId node = 0; node < run_.scenario.nodes && since != kNever; ++node)
    since =
        std::max({since, outages_.last_onset({item.reader, node}), outages_.last_backlog(node)});
  return since;
}

Time Deadlines::owner_lost_since(const Call::Item& item) const {
  const Object& object = item.object;
  if (object.owner.job != nullptr) return kNever;
  return std::min(object.owner.ended, outages_.broken_since(object.path_to_owner(item.reader)));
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
