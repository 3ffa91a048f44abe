#include "sim/checks/spread.h"

#include <algorithm>
#include <set>

#include "sim/engine/describe.h"

namespace plasmid::sim {
namespace {

constexpr std::size_t kRefusalsAllowed = 3;

}  // namespace

// The owner cannot know of a loss at once, so primaries that were lost count too.
void Spread::judge(const Object& object) {
  if (run_.scenario.racks.empty() || !object.is_live() || object.copies == 1) return;
  report_if_short(object, open_racks(object), true);
}

void Spread::require(const Object& object, std::size_t racks) {
  report_if_short(object, racks, false);
}

void Spread::report_if_short(const Object& object, std::size_t racks, bool counts_lost) {
  std::set<RackId> used;
  for (const auto& [node, holder] : object.presences) {
    const bool is_lost = holder.primary_until != kNever ||
                         outages_.broken_since(object.path_to_owner(node)) != kNever;
    const bool was_saved = holder.primary_until != Time{} && !holder.was_demoted;
    if (was_saved && (counts_lost || !is_lost)) used.insert(run_.scenario.racks[node]);
  }
  if (used.size() >= std::min<std::size_t>(object.copies, racks)) return;
  run_.violate("6e racks", "{} has its {} primaries in {} racks, and {} would take one",
               short_name(object.ref.id), object.copies, used.size(), racks);
}

// Those with a node that would have taken a copy at any time. None if the owner may have met too
// many refusals. A node refuses if it is draining, or if it lives and cannot fetch a sound copy.
std::size_t Spread::open_racks(const Object& object) const {
  const auto is_damaged = [](const Presence& holder) { return holder.was_damaged; };
  if (!run_.scenario.is_roomy() || object.count_holders(is_damaged) > 0) return 0;
  const Time since = object.first_asked - run_.scenario.timeout;
  const auto was_broken = [&](const Path& path) {
    return outages_.longest_break(path, since) > Duration{};
  };
  std::set<RackId> open;
  std::size_t refusals = 0;
  for (NodeId node = 0; node < run_.scenario.nodes; ++node) {
    const auto was_cut_off = [&](const Presence& holder) {
      return holder.primary_until != Time{} && outages_.was_sidestepped({node, holder.node}, since);
    };
    if (primaries_.was_draining(node, since) || object.count_holders(was_cut_off) > 0) {
      ++refusals;
    } else if (!was_broken(object.path_to_owner(node))) {
      open.insert(run_.scenario.racks[node]);
    }
  }
  return refusals <= kRefusalsAllowed ? open.size() : 0;
}

}  // namespace plasmid::sim
