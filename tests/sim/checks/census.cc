#include "sim/checks/census.h"

#include "sim/engine/describe.h"

namespace plasmid::sim {

void Census::take(NodeId node, const Store& store, const Shares& shares) {
  for (Presence* presence : catalog_.presences_on(node)) {
    const Copy* copy = store.find(presence->object.ref.id);
    const bool whole = copy != nullptr && copy->is_whole();
    presence->whole_until = whole ? kNever : std::min(presence->whole_until, run_.now());
    const bool visible = whole && copy->is_visible();
    if (visible) presence->is_provisional = shares.is_provisional(copy->id);
    if (visible)
      presence->is_adopted = presence->object.is_for_key && copy->adopted_from() != nullptr;
    if (visible) presence->was_viewed = copy->reads() > 0;
    if (visible == presence->is_visible()) continue;
    if (!visible) {
      presence->is_set_aside = copy != nullptr && store.is_fetched_anew(*copy);
      on_vanished(*presence);
      continue;
    }
    const bool is_back = std::exchange(presence->is_set_aside, false) && copy->is_unreadable();
    if (!is_back && !presence->stays.empty())
      presence->earlier_copy_until = presence->stays.back().end;
    on_appeared(*presence);
    // It may be on the move already, or adopted from one on disk. Its reader checks that one.
    if (copy->is_in_memory()) check_bytes(*presence, store.bytes(*copy));
  }
}

void Census::on_appeared(Presence& presence) {
  const Object& object = presence.object;
  presence.stays.push_back({run_.now()});
  presence.is_primary = presence.is_kept();
  if (object.owner.job != nullptr) return;
  presence.is_primary = !object.is_saved && presence.node == node_at(object.ref.home);
  if (presence.is_primary) presence.recorded = run_.now();
}

void Census::check_bytes(const Presence& presence, Bytes stored) {
  const Object& object = presence.object;
  if (presence.may_look_wrong || object.content.is_at(stored)) return;
  run_.violate("1a right bytes", "n{} shows {} with the wrong bytes", presence.node,
               short_name(object.ref.id));
}

void Census::on_vanished(Presence& presence) {
  const Object& object = presence.object;
  presence.stays.back().end = run_.now();
  // A copy with no room of its own goes as soon as it is cache.
  const bool may_be_evicted =
      !presence.is_primary && (presence.is_adopted || !run_.scenario.is_roomy());
  // An owner that is back may take a timeout to be heard from.
  const Duration slack = run_.scenario.timeout;
  const Duration silence =
      outages_.longest_break(object.path_to_owner(presence.node), run_.now() - slack);
  const JobRecord* job = object.owner.job;
  const bool is_orphan = job == nullptr && silence >= run_.scenario.orphan_time - slack;
  // A node frees the objects of a put that has failed, before its worker hears of that.
  if (job != nullptr && !object.is_saved) return;
  // Its put has returned without it, and no worker has seen it. JobChecks sees to it that enough
  // others were committed. No put may pass over its home (6a), unless that drains (2a).
  const Path to_founder{presence.node, object.owner.node};
  const bool was_passed_over =
      presence.is_provisional && !presence.was_viewed &&
      (presence.node != node_at(object.ref.home) ||
       primaries_.was_draining(presence.node, presence.stays.back().begin));
  if (was_passed_over && outages_.last_broken(to_founder, run_.now()) >= run_.now() - slack) return;
  // A free that is still on its way to a cut-off owner is not what took an orphan.
  const bool is_taken_by_free = object.may_be_freed() && !may_be_evicted && !is_orphan;
  if (is_taken_by_free) presence.freed_since = presence.recorded;
  presence.recorded = kNever;
  if (object.may_be_freed() || object.owner.ended != kNever || presence.was_damaged) return;
  presence.was_let_go = presence.was_let_go || is_orphan;
  if (is_orphan || may_be_evicted) return;
  run_.violate(presence.is_primary ? "2a primary kept" : "2c copy kept",
               "n{} dropped {} for no reason", presence.node, short_name(object.ref.id));
}

void Census::on_node_died(NodeId node) {
  for (Presence* presence : catalog_.presences_on(node)) {
    if (presence->is_visible()) presence->stays.back().end = run_.now();
    presence->is_set_aside = false;
    presence->whole_until = std::min(presence->whole_until, run_.now());
    presence->recorded = presence->freed_since = kNever;
    presence->node_died = std::min(presence->node_died, run_.now());
  }
}

void Census::on_report(const wire::In<wire::Report>& report) {
  if (run_.scenario.is_experiment) return;
  for (const auto& [number, change] : report.items) {
    Object& object = catalog_.at({report.route.owner, number});
    Presence& presence = catalog_.presence(object, node_at(report.route.node));
    const bool held = wire::is_sound(change) && presence.is_visible();
    presence.recorded = held ? std::min(presence.recorded, run_.now()) : kNever;
  }
}

}  // namespace plasmid::sim
