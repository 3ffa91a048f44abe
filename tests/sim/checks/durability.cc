#include "sim/checks/durability.h"

#include <algorithm>
#include <functional>

#include "sim/engine/describe.h"

namespace plasmid::sim {
namespace {

bool is_sound(const Presence& holder) { return holder.is_visible() && !holder.was_damaged; }

// A founder is held to all that is asked of an owner. JobChecks judges its heirs.
bool has_lost_founder(const Object& object) {
  if (object.owner.job == nullptr) return false;
  const auto there = object.presences.find(object.owner.node);
  return there == object.presences.end() || there->second.node_died != kNever;
}

}  // namespace

void Durability::judge_locations(const Call& call, const Object& object,
                                 std::span<const Address> named) {
  // A caller that has the founder down asks an heir.
  const Time viewed = call.start - (2 * run_.scenario.timeout);
  if (has_lost_founder(object) || (object.owner.job != nullptr &&
                                   outages_.longest_break({call.node, object.owner.node}, viewed) >=
                                       run_.scenario.timeout / 2)) {
    return;
  }
  for (const auto& [node, holder] : object.presences) {
    const bool is_named = std::ranges::find(named, address_of(node)) != named.end();
    if (is_named && should_be_missed(holder, call.start)) {
      run_.violate("6b learns in time", "{} still names n{}", call.name, node);
    } else if (!is_named && should_be_known(holder, call.start)) {
      run_.violate("2a recorded", "{} leaves out n{}", call.name, node);
    }
  }
}

// The owner leaves out one that it takes for dead, until it hears from it.
bool Durability::should_be_known(const Presence& holder, Time asked) const {
  const Path path = holder.object.path_to_owner(holder.node);
  return holder.is_visible() && holder.recorded < asked &&
         outages_.longest_break(path, asked - run_.scenario.timeout) == Duration{};
}

bool Durability::should_be_missed(const Presence& holder, Time asked) const {
  const Object& object = holder.object;
  const Time long_ago = asked - time_to_learn(run_.scenario);
  if (!holder.is_original || object.replicated >= long_ago) return false;
  // If there were more, the owner need not have counted on this one.
  if (object.count_holders(std::mem_fn(&Presence::is_original)) > object.copies) return false;
  // Time runs only while the owner does, and while its probes are not stuck behind payload.
  const NodeId owner = object.owner.node;
  if (outages_.last_broken(object.path_to_owner(owner), run_.now()) >= long_ago) return false;
  if (outages_.last_backlog(owner) >= long_ago) return false;
  const bool is_gone = holder.node_died < long_ago && holder.whole_until <= holder.node_died;
  return is_gone || outages_.broken_since(object.path_to_owner(holder.node)) < long_ago;
}

void Durability::check_homes() {
  for (const Object& object : catalog_.objects()) {
    if (!object.is_home_unharmed() || !object.presences.at(node_at(object.ref.home)).was_demoted)
      continue;
    run_.violate("2a home kept", "{} is no primary at home", short_name(object.ref.id));
  }
}

// A full store may take no copy.
std::string Durability::unrepaired() const {
  if (!run_.scenario.is_roomy()) return {};
  for (const Object& object : catalog_.objects()) {
    if (!object.is_live() || object.copies == 1 || has_lost_founder(object)) continue;
    const std::uint64_t primaries = object.count_holders([&](const Presence& holder) {
      return holder.primary_until == kNever && is_within_reach(object, holder.node);
    });
    if (primaries >= object.copies || !can_be_repaired(object)) continue;
    return fmt::format("{} has {} of {} primaries", short_name(object.ref.id), primaries,
                       object.copies);
  }
  return {};
}

// Enough nodes can each reach both the owner and a sound copy that the owner can reach.
bool Durability::can_be_repaired(const Object& object) const {
  std::uint64_t willing = 0;
  for (NodeId node = 0; node < run_.scenario.nodes; ++node) {
    if (!is_within_reach(object, node) || primaries_.was_draining(node, run_.now())) continue;
    const auto is_source = [&](const Presence& holder) {
      return is_sound(holder) && is_within_reach(object, holder.node) &&
             outages_.broken_since({node, holder.node}) == kNever;
    };
    if (object.count_holders(is_source) > 0 && ++willing == object.copies) return true;
  }
  return false;
}

bool Durability::is_within_reach(const Object& object, NodeId node) const {
  return outages_.broken_since(object.path_to_owner(node)) == kNever;
}

}  // namespace plasmid::sim
