// The part of JobChecks that judges listings: each is whole, or names silent nodes in time.
#include <fmt/format.h>

#include "sim/checks/jobs.h"
#include "sim/engine/describe.h"

namespace plasmid::sim {

// Its holder may be paused or cut off. Only an operator can write that one off.
bool JobChecks::must_be_listed(const Object& object, Time start) const {
  const auto keeps_it = [&](const Presence& holder) {
    return holder.is_visible() && !holder.was_damaged && holder.stays.back().begin <= start &&
           !holder.is_provisional && !views_.was_ever_removed(holder.node) &&
           (holder.is_kept() ||
            !outages_.was_hindered(holder.node, start - run_.scenario.timeout, run_.now()));
  };
  return object.is_live() && object.saved_at <= start && object.count_holders(keeps_it) > 0;
}

void JobChecks::judge_list_time(NodeId node, Time start, Time waits_from) {
  if (run_.now() - waits_from <= run_.scenario.timeout) return;
  if (outages_.last_broken({node, node}, run_.now()) >= start) return;
  for (NodeId one = 0; one < run_.scenario.nodes; ++one) {
    if (outages_.last_backlog(one) >= start) return;
  }
  run_.violate("listing", "n{} is late with the list that it began at {:.6f}", node,
               seconds(start));
}

// A fault excuses the gap only if it has kept the caller's node, or one that is named, from another
// that runs. So a dead member excuses it only by being named.
void JobChecks::judge_gap(std::string_view gap, std::uint64_t copies, NodeId node, Time start) {
  if (gap.empty()) return;
  const Duration timeout = run_.scenario.timeout;
  const auto is_named = [&](NodeId one) {
    return std::ranges::any_of(std::array{",", ";", ":"}, [&](const char* end) {
      return gap.find(address_of(one).to_string() + end) != std::string_view::npos;
    });
  };
  const auto was_silent = [&](const Path& path) {
    return outages_.longest_break(path, start) >= timeout / 2;
  };
  bool has_cause = false;
  bool names_a_running_node = false;
  std::uint64_t lost_lives = 0;
  for (NodeId one = 0; one < run_.scenario.nodes; ++one) {
    has_cause = has_cause || outages_.last_backlog(one) >= start ||
                outages_.was_short_of_heap(one, start - timeout) ||
                (is_running(one) && views_.was_unjoined(one, start + (timeout / 2)));
    for (NodeId other = 0; other < run_.scenario.nodes && (one == node || is_named(one)); ++other) {
      const bool has_run = outages_.broken_since({other, other}) >= start - timeout;
      has_cause = has_cause || ((other == one || has_run) && was_silent({one, other}));
    }
    names_a_running_node = names_a_running_node || (is_named(one) && is_running(one));
    lost_lives += views_.lives_lost(one);
  }
  const bool is_calm = outages_.calm_since() < start - (2 * timeout);
  const bool is_needless = is_calm && (names_a_running_node || (copies > 1 && lost_lives < 2));
  if (is_needless || !has_cause) run_.violate("listing", "n{} said without cause: {}", node, gap);
}

void JobChecks::judge_jobs(const wire::In<wire::JobList>& list, NodeId node, Time start) {
  std::uint64_t copies = 2;
  for (const JobRecord& job : catalog_.jobs()) {
    if (job.id != kStandingJob) copies = std::min(copies, job.copies);
    for (const Object* object : job.objects) copies = std::min(copies, object->copies);
  }
  judge_gap(list.gap.text(), copies, node, start);
  for (const JobRecord& job : catalog_.jobs()) {
    const auto row =
        std::ranges::find(list.items, job.id, [](const auto& of) { return of.job.id; });
    const bool is_listed = row != list.items.end();
    const std::uint64_t least = std::ranges::count_if(job.objects, [&](const Object* object) {
      return !list.gap && must_be_listed(*object, start);
    });
    const std::uint64_t most = std::ranges::count_if(job.objects, [&](const Object* object) {
      return !news_.has_spread(object->free_news, start);
    });
    const std::uint64_t count = is_listed ? row->objects : 0;
    if (is_listed && news_.has_spread(job.ended, start)) {
      run_.violate("listing", "n{} lists job {:x}, which has ended", node, fmt::underlying(job.id));
    } else if (!is_listed && list.has_all_jobs != 0 && must_be_known(job, start) &&
               job.made->returned < start) {
      run_.violate("listing", "n{} leaves out job {:x}, which lives", node,
                   fmt::underlying(job.id));
    } else if (count < least || count > most) {
      run_.violate("listing", "n{} counts {} in job {:x}, which has {} to {}", node, count,
                   fmt::underlying(job.id), least, most);
    }
  }
}

void JobChecks::judge_refs(const JobRecord& job, std::span<const Ref> listed, const wire::Gap& gap,
                           NodeId node, Time start) {
  judge_gap(gap.text(), job.copies, node, start);
  Set<ObjectId> ids;
  for (const Ref& ref : listed) {
    const Object* object = catalog_.find(ref.id);
    if (object == nullptr || object->owner.job != &job || object->ref != ref ||
        !ids.insert(ref.id).second || news_.has_spread(object->free_news, start)) {
      run_.violate("listing", "n{} wrongly lists {}", node, short_name(ref.id));
    }
  }
  for (Object* object : job.objects) {
    if (gap || !object->is_live() || object->saved_at > start || ids.contains(object->ref.id))
      continue;
    const Call as_get{Call::Kind::kGet, node, {}, start, 0, {}};
    if (must_be_listed(*object, start) || was_in_reach_throughout(as_get, {*object, node}))
      run_.violate("listing", "n{} leaves out {}", node, short_name(object->ref.id));
  }
}

}  // namespace plasmid::sim
