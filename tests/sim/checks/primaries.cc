#include "sim/checks/primaries.h"

#include <algorithm>
#include <functional>

#include "sim/engine/describe.h"

namespace plasmid::sim {
namespace {

// The owner cannot know of a loss at once, so primaries that were lost count too.
bool is_saved(const Presence& holder) {
  return holder.primary_until != Time{} && !holder.was_demoted;
}

}  // namespace

// A demoted copy stays in the table, unless it is evicted in the same step. The Census judges any
// other that goes.
void Primaries::take(NodeId node, const Store& store, bool is_draining) {
  drained_until_[node] = is_draining ? kNever : std::min(drained_until_[node], run_.now());
  Map<OwnerId, std::uint64_t> kept;
  Map<OwnerId, std::uint64_t> limited;
  Map<const JobRecord*, std::uint64_t> of_job;
  store.for_each_copy([&](const Copy& copy) {
    if (!copy.primary) return;
    const std::uint64_t quota = run_.scenario.quota_bytes;
    if (catalog_.find(copy.id) == nullptr) return;
    Object& object = catalog_.at(copy.id);
    const std::uint64_t bytes = Layout(object.ref.size).footprint();
    const bool is_past_quota = quota > 0 && may_pass_quota(object, node);
    if (quota > 0) kept[copy.id.owner] += bytes;
    if (quota > 0 && !is_past_quota && (limited[copy.id.owner] += bytes) > quota) {
      run_.violate("9d quota", "n{} keeps too much of {}", node, short_name(copy.id.owner));
    }
    if (object.owner.job != nullptr && !copy.is_visible()) return;  // It is provisional.
    if (quota > 0 && object.owner.job != nullptr && !is_past_quota &&
        (of_job[object.owner.job] += bytes) > quota) {
      run_.violate("9d quota", "n{} keeps too much of the job of {}", node, short_name(copy.id));
    }
    Presence& presence = catalog_.presence(object, node);
    if (presence.primary_until != kNever) check_promotion(presence, store, copy);
    presence.primary_until = kNever;
    presence.is_primary = true;
    presence.was_demoted = false;
  });
  for (const auto& [owner, bytes] : kept) {
    if (store.primary_bytes_of(owner) == bytes) continue;
    run_.violate("9d quota", "n{} miscounts what it keeps of {}", node, short_name(owner));
  }
  for (Presence* presence : catalog_.presences_on(node)) {
    if (presence->object.owner.job != nullptr && presence->is_kept())
      follow_handover(*presence, store.find(presence->object.ref.id));
    if (presence->primary_until != kNever) continue;
    presence->was_let_go = presence->was_let_go || is_draining;
    const Copy* copy = store.find(presence->object.ref.id);
    if (copy != nullptr && copy->primary) continue;
    presence->primary_until = run_.now();
    const Object& object = presence->object;
    const bool is_spare = object.count_holders(is_saved) > object.copies;
    // One that is arriving is a new copy, begun in the step in which the primary went.
    const bool is_cache = copy != nullptr && copy->is_whole() && !presence->was_damaged;
    presence->was_demoted =
        is_cache || (is_spare && !run_.scenario.is_roomy() && !presence->was_damaged);
    if (presence->was_demoted) presence->is_primary = false;
    if (!is_cache || is_spare || !object.is_live()) continue;
    run_.violate("2a stand-in", "n{} demoted {} too soon", node, short_name(object.ref.id));
  }
}

// Only if it came while another of its holders was draining, and could count on no primary in
// service.
bool Primaries::may_pass_quota(Object& object, NodeId node) {
  const auto is_kept_here = [&](const Presence& holder) {
    return holder.node == node && holder.primary_until == kNever;
  };
  const auto is_leaving = [&](const Presence& holder) {
    const Time lately = run_.now() - run_.scenario.timeout;
    if (holder.node == node || !was_draining(holder.node, lately)) return false;
    const Time began = drains_.contains(holder.node) ? drains_.at(holder.node).first : lately;
    const auto is_sound = [&](NodeId other) {
      return outages_.longest_break({holder.node, other}, lately - run_.scenario.timeout) ==
                 Duration{} &&
             !outages_.was_short_of_heap(other, lately);
    };
    const auto could_vouch = [&](const Presence& other) {
      return other.node != node && other.primary_until == kNever && other.is_visible() &&
             other.stays.back().begin < began - run_.scenario.tick() && !other.was_damaged &&
             !was_draining(other.node, lately) && is_sound(other.node);
    };
    return !is_sound(object.owner.node) || object.count_holders(could_vouch) == 0;
  };
  bool& may = past_quota_[{&object, node}];
  if (object.count_holders(is_kept_here) == 0) may = object.count_holders(is_leaving) > 0;
  return may;
}

// A primary counts for as long as it cannot be evicted.
void Primaries::follow_handover(Presence& presence, const Copy* copy) {
  const bool is_there = copy != nullptr && copy->is_visible();
  presence.is_leaving = is_there && !copy->primary && copy->retained;
  if (is_there && copy->primary) return;
  presence.primary_until = std::min(presence.primary_until, run_.now());
  if (presence.is_leaving) return;
  const bool may_be_evicted =
      (presence.is_adopted || !run_.scenario.is_roomy()) && has_stand_ins(presence);
  if (presence.was_damaged || !(is_there || may_be_evicted)) {
    presence.primary_lost = run_.now();
    return;
  }
  presence.was_demoted = true;
  presence.is_primary = false;
  if (!presence.object.is_live() || has_stand_ins(presence)) return;
  run_.violate("I1 primaries", "n{} let go of {} too soon", presence.node,
               short_name(presence.object.ref.id));
}

// A witness may crash after it has vouched, but its word lapses.
bool Primaries::has_stand_ins(const Presence& leaving) const {
  const Time lapsed = run_.now() - run_.scenario.timeout;
  const auto stands_in = [&](const Presence& holder) {
    return &holder != &leaving && (holder.is_kept() || holder.primary_lost >= lapsed);
  };
  return leaving.object.count_holders(stands_in) >= leaving.object.copies;
}

// A sound primary may be given up for it, so the copy that was cache must be sound too.
void Primaries::check_promotion(const Presence& presence, const Store& store, const Copy& copy) {
  if (!presence.is_visible() || !copy.is_in_memory()) return;
  if (presence.object.content.is_at(store.bytes(copy))) return;
  run_.violate("6c sound promotion", "n{} promoted a damaged {}", presence.node,
               short_name(copy.id));
}

void Primaries::on_node_died(NodeId node) {
  drained_until_[node] = std::min(drained_until_[node], run_.now());
  for (Presence* presence : catalog_.presences_on(node)) {
    if (presence->is_kept()) presence->primary_lost = run_.now();
    presence->primary_until = std::min(presence->primary_until, run_.now());
    presence->is_leaving = false;
  }
}

void Primaries::judge_refusal(const Call& call, const Failure& failure) {
  if (call.kind == Call::Kind::kSeal && was_draining(node_at(failure.node), call.start)) return;
  run_.violate("8b draining", "{} gave {}, without cause", call.name, describe(failure));
}

// A primary may come and go between two looks at the store, so those that could have count too.
bool Primaries::is_over_quota(const Call& call, OwnerId owner, NodeId node,
                              std::uint64_t more) const {
  for (const Presence* presence : catalog_.presences_on(node)) {
    const Object& object = presence->object;
    const bool was_missed = presence->primary_until == Time{} && !object.is_live();
    const bool counts = presence->primary_until >= call.start || was_missed;
    const bool shares_quota =
        object.ref.id.owner == owner ||
        (object.owner.job != nullptr && object.owner.job == catalog_.owner(owner).job);
    if (shares_quota && counts) more += Layout(object.ref.size).footprint();
  }
  return run_.scenario.quota_bytes > 0 && more > run_.scenario.quota_bytes;
}

// While it was without the catalog, the founder has also been silent toward some member for so long
// that it may have been taken for dead.
bool Primaries::may_lack_witnesses(const Call& call) const {
  const Duration timeout = run_.scenario.timeout;
  const Path to_catalog{call.node, run_.scenario.catalog()};
  const Duration without = outages_.longest_break(to_catalog, call.start);
  for (NodeId node = 0; node < run_.scenario.nodes && without >= timeout / 2; ++node) {
    if (outages_.longest_break({call.node, node}, call.start - without) >= timeout / 2) return true;
  }
  return false;
}

void Primaries::judge_replication(const Call& call, Object& object, const Failure& failure) {
  // A job's object is not saved until this has succeeded.
  if (object.owner.job != nullptr ? object.may_be_freed() : !object.is_live()) return;
  if (failure) {
    if (!could_be_replicated(call, object)) return;
    if (failure.is_of_catalog() && may_lack_witnesses(call)) return;
    return run_.violate("6a no false error", "{} gave {} for {}, without cause", call.name,
                        describe(failure), short_name(object.ref.id));
  }
  object.copies = call.copies;
  object.replicated = run_.now();
  object.first_asked = call.start;
  const std::uint64_t saved = object.count_holders(is_saved);
  for (auto& [node, holder] : object.presences) holder.is_original = is_saved(holder);
  if (saved >= call.copies) return;
  run_.violate("6a copies", "{} succeeded with {} primaries of {}", call.name, saved,
               short_name(object.ref.id));
}

bool Primaries::could_be_replicated(const Call& call, const Object& object) const {
  const Time since = call.start - run_.scenario.timeout;
  const NodeId home = node_at(object.ref.home);
  const auto was_sound = [&](NodeId node) {
    return !was_draining(node, since) &&
           outages_.longest_break(object.path_to_owner(node), since) == Duration{} &&
           outages_.longest_break({node, home}, since) == Duration{};
  };
  const auto is_damaged = [](const Presence& holder) { return holder.was_damaged; };
  const auto is_source = [](const Presence& holder) {
    return holder.object.owner.job != nullptr ? holder.whole_until == kNever : holder.is_visible();
  };
  if (!run_.scenario.is_roomy() || !was_sound(home) || object.count_holders(is_damaged) > 0) {
    return false;
  }
  if (object.count_holders(is_source) == 0) return false;
  std::uint64_t sound = 0;
  for (NodeId node = 0; node < run_.scenario.nodes && sound < call.copies; ++node) {
    sound += was_sound(node) ? 1 : 0;
  }
  return sound == call.copies;
}

void Primaries::on_drain_started(NodeId node) {
  auto& [began, kept] = drains_[node] = {run_.now(), {}};
  for (const Presence* presence : catalog_.presences_on(node)) {
    if (presence->primary_until == kNever) kept.push_back(presence);
  }
}

// A cached copy may have become the last before the drain began. One that was read since needs only
// the copy that it came from.
void Primaries::judge_left(NodeId node, const Store& store) {
  judge_drained(node, store);
  const Time began = drains_.at(node).first;
  for (Presence* left : catalog_.presences_on(node)) {
    const Object& object = left->object;
    if (object.owner.job == nullptr || !object.is_live() || !left->is_visible()) continue;
    const auto stays = [&](const Presence& holder) {
      const Time held =
          left->stays.back().begin > began ? holder.whole_until : holder.primary_until;
      return holder.node != node && (holder.is_kept() || held >= began);
    };
    const bool is_safe = left->is_kept() ? has_stand_ins(*left) : object.count_holders(stays) > 0;
    left->is_leaving = false;
    if (left->was_damaged || is_safe) continue;
    run_.violate("sigterm", "n{} has left with a copy of {}, which lacks primaries", node,
                 short_name(object.ref.id));
  }
}

void Primaries::judge_no_last_copies(NodeId node) {
  const auto& drain = drains_.at(node);
  const auto backs = [&](const Presence& holder) {
    return holder.node != node && holder.primary_until >= drain.first;
  };
  for (const Presence* left : drain.second) {
    const Object& object = left->object;
    if (!object.is_live() || object.ends_with(node) || !left->is_visible()) continue;
    if (left->was_damaged || object.count_holders(backs) > 0) continue;
    run_.violate("sigterm", "n{} has left with the last copy of {}, and denies it", node,
                 short_name(object.ref.id));
  }
}

// A holder may fail just after it has answered, so those that had a primary during the drain count.
// A copy that was damaged on the draining node is no help, and is not asked about.
void Primaries::judge_drained(NodeId node, const Store& store) {
  const auto& drain = drains_.at(node);
  const auto counts = [&](const Presence& holder) {
    return holder.node != node && holder.primary_until >= drain.first;
  };
  for (const Presence* left : drain.second) {
    const Object& object = left->object;
    if (!object.is_live() || object.ends_with(node) || !left->is_visible()) continue;
    if (object.count_holders(counts) >= object.copies) continue;
    run_.violate("8a saved elsewhere", "n{} is said to be drained, and {} lacks primaries", node,
                 short_name(object.ref.id));
  }
  store.for_each_copy([&](const Copy& copy) {
    if (!copy.primary) return;
    const Object* object = catalog_.find(copy.id);
    if (object == nullptr || object->ends_with(node)) return;
    run_.violate("8a drained", "n{} is said to be drained, and keeps {}", node,
                 short_name(copy.id));
  });
}

}  // namespace plasmid::sim
