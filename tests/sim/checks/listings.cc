// The part of JobChecks that judges listings: each is whole, or says in time what is lost or who
// is silent.
#include <fmt/format.h>

#include "sim/checks/jobs.h"
#include "sim/engine/describe.h"
#include "wire/share_messages.h"

namespace plasmid::sim {

bool JobChecks::was_freed(const Object& object, Time when) const {
  const News* news = object.free_news;
  return (news != nullptr && news->is_of_a_call && news->returned < when) ||
         news_.has_spread(news, when);
}

// Its founder has had the time and the means.
bool JobChecks::is_published(const Object& object, Time when) const {
  const Time due = object.saved_at + (run_.scenario.timeout / 4);
  const Time since = object.saved_at - run_.scenario.timeout;
  return due < when && !outages_.was_hindered(object.owner.node, since, due) &&
         outages_.last_broken({object.owner.node, run_.scenario.catalog()}, due) < since;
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
void JobChecks::judge_gap(std::string_view gap, NodeId node, Time start) {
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
  for (NodeId one = 0; one < run_.scenario.nodes; ++one) {
    has_cause = has_cause || outages_.last_backlog(one) >= start ||
                outages_.was_short_of_heap(one, start - timeout) ||
                (is_running(one) && views_.was_unjoined(one, start - timeout)) ||
                (is_named(one) && outages_.last_broken({one, one}, run_.now()) >= start - timeout);
    for (NodeId other = 0; other <= run_.scenario.catalog() && (one == node || is_named(one));
         ++other) {
      const bool has_run = outages_.broken_since({other, other}) >= start - timeout;
      has_cause = has_cause || ((other == one || has_run) && was_silent({one, other}));
    }
  }
  const bool is_calm = outages_.calm_since() < start - (2 * timeout);
  if (is_calm || !has_cause) run_.violate("listing", "n{} said without cause: {}", node, gap);
}

void JobChecks::judge_jobs(const wire::In<wire::JobList>& list, NodeId node, Time start) {
  for (const JobRecord& job : catalog_.jobs()) {
    const auto row =
        std::ranges::find(list.items, job.id, [](const auto& of) { return of.job.id; });
    const bool is_listed = row != list.items.end();
    const bool has_ended =
        job.ended != nullptr && job.ended->is_of_a_call && job.ended->returned < start;
    if (is_listed && (has_ended || news_.has_spread(job.ended, start))) {
      run_.violate("listing", "n{} lists job {:x}, which has ended", node, fmt::underlying(job.id));
    } else if (!is_listed && must_be_known(job) && job.made->returned < start) {
      run_.violate("listing", "n{} leaves out job {:x}, which lives", node,
                   fmt::underlying(job.id));
    } else {
      judge_counts(job, is_listed ? *row : wire::JobTotal{}, node, start);
    }
  }
}

// Counts may lag, but not in a cluster that has been calm.
void JobChecks::judge_counts(const JobRecord& job, const wire::JobTotal& total, NodeId node,
                             Time start) {
  const Time settled = start - (3 * run_.scenario.timeout);
  bool is_calm = outages_.calm_since() < settled;
  for (NodeId one = 0; one < run_.scenario.nodes; ++one)
    is_calm = is_calm && !outages_.was_short_of_heap(one, settled);
  std::uint64_t least = 0;
  std::uint64_t most = 0;
  std::uint64_t least_lost = 0;
  std::uint64_t most_lost = 0;
  for (const Object* object : job.objects) {
    const bool is_known =
        object->is_live() && (is_published(*object, start) ||
                              (is_calm && object->saved_at < settled && total.doubts == 0 &&
                               object->owner.doubt_accepted == kNever));
    const std::uint64_t lately =
        object->count_holders([&](const Presence& at) { return at.whole_until >= settled; });
    const std::uint64_t throughout = object->count_holders([&](const Presence& at) {
      return at.is_visible() && !at.was_damaged && at.stays.back().begin < settled &&
             is_running(at.node);
    });
    least += is_known ? 1 : 0;
    most += was_freed(*object, start) ? 0 : 1;
    least_lost += is_known && is_calm && object->saved_at < settled && lately == 0 ? 1 : 0;
    most_lost += is_calm && (throughout > 0 || was_freed(*object, settled)) ? 0 : 1;
  }
  if (total.objects < least || total.objects > most || total.lost < least_lost ||
      total.lost > most_lost) {
    run_.violate(
        "listing", "n{} counts {} and {} lost in job {:x}, which has {} to {}, and {} to {}", node,
        total.objects, total.lost, fmt::underlying(job.id), least, most, least_lost, most_lost);
  }
}

// A doubt needs a founder that has gone silent, and as many missing lives as there are copies.
void JobChecks::judge_lost(const JobRecord& job, const Ref& handle, const Listing& listing) {
  const Duration timeout = run_.scenario.timeout;
  if (handle.id.number >= wire::kFirstDoubt) {
    if (!catalog_.has_owner(handle.id.owner))
      return;  // Its first worker had gone before the answer.
    const Owner& share = catalog_.owner(handle.id.owner);
    std::uint64_t lost_lives = 0;
    for (NodeId one = 0; one < run_.scenario.nodes; ++one) lost_lives += views_.lives_lost(one);
    bool was_ever_cut = false;  // So that the founder may have had no company.
    for (NodeId one = 0; one < run_.scenario.nodes; ++one) {
      was_ever_cut =
          was_ever_cut || (one != share.node && (outages_.may_have_orphaned({one, one}) ||
                                                 primaries_.was_draining(one, Time{})));
    }
    const bool is_calm = outages_.calm_since() < listing.start - (3 * timeout);
    if (is_calm && (views_.lives_lost(share.node) == 0 ||
                    (lost_lives < 2 && share.copies > 1 && !was_ever_cut)))
      run_.violate("listing", "n{} doubts a share of n{} without cause", listing.node, share.node);
    return;
  }
  Object* object = catalog_.find(handle.id);
  if (object == nullptr || object->owner.job != &job || was_freed(*object, listing.start))
    return run_.violate("listing", "n{} wrongly has {} lost", listing.node, short_name(handle.id));
  const Call as_get{Call::Kind::kGet, listing.node, {}, listing.start - timeout, 0, {}};
  if (object->is_saved && was_in_reach_throughout(as_get, {*object, listing.node}))
    run_.violate("I5 false loss", "n{} lists {} as lost", listing.node, short_name(handle.id));
}

// Whoever accepts a doubt gives up what a founder that is dead or out of touch has not published.
void JobChecks::judge_refs(const JobRecord& job, const Listing& listing) {
  const NodeId node = listing.node;
  judge_gap(listing.gap.text(), node, listing.start);
  Set<ObjectId> ids;
  Set<OwnerId> doubted;
  for (const Ref& ref : listing.refs) {
    const Object* object = catalog_.find(ref.id);
    if (object == nullptr || object->owner.job != &job || object->ref != ref ||
        !ids.insert(ref.id).second || was_freed(*object, listing.start)) {
      run_.violate("listing", "n{} wrongly lists {}", node, short_name(ref.id));
    }
  }
  for (const Ref& handle : listing.lost) {
    judge_lost(job, handle, listing);
    if (handle.id.number >= wire::kFirstDoubt) doubted.insert(handle.id.owner);
    if (!ids.insert(handle.id).second)
      run_.violate("listing", "n{} has {} twice", node, short_name(handle.id));
  }
  for (Object* object : job.objects) {
    if (listing.gap || !object->is_live() || object->saved_at > listing.start ||
        ids.contains(object->ref.id)) {
      continue;
    }
    const Call as_get{Call::Kind::kGet, node, {}, listing.start - run_.scenario.timeout, 0, {}};
    const bool is_excused =
        doubted.contains(object->ref.id.owner) || object->owner.doubt_accepted != kNever;
    if (!is_excused || is_published(*object, listing.start) ||
        was_in_reach_throughout(as_get, {*object, node})) {
      run_.violate("listing", "n{} leaves out {}", node, short_name(object->ref.id));
    }
  }
}

}  // namespace plasmid::sim
