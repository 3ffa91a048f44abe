#include "sim/checks/jobs.h"

#include <fmt/format.h>

#include "sim/engine/describe.h"

namespace plasmid::sim {
namespace {

bool is_sound_copy(const Presence& holder) { return holder.is_visible() && !holder.was_damaged; }

std::string holders_of(const Object& object) {
  std::string text;
  for (const auto& [node, holder] : object.presences) {
    if (is_sound_copy(holder)) text += fmt::format(" n{}", node);
  }
  return text;
}

}  // namespace

void JobChecks::judge_read(const Call& call, const Call::Item& item) {
  const Object& object = item.object;
  const auto may_hold = [&](NodeId node) { return object.presences.contains(node); };
  if (!object.must_not_be_read && !news_.has_spread(object.free_news, call.start, may_hold)) return;
  run_.violate("3b freed", "{} read {}, which was freed at {:.6f}", call.name,
               short_name(object.ref.id), seconds(object.free_news->returned));
}

void JobChecks::judge_loss(const Call& call, const Call::Item& item, const Failure& failure) {
  const Object& object = item.object;
  if (was_in_reach_throughout(call, item)) {
    return run_.violate("I5 false loss", "{} gave {} for {}, which is on{}", call.name,
                        describe(failure), short_name(object.ref.id), holders_of(object));
  }
  // A ref does not name its job, so the end of that need not reach an object that was lost before.
  const News* end =
      object.free_news != nullptr && object.free_news->is_an_end ? object.free_news : nullptr;
  const auto saw_the_end = [&](const Presence& at) { return at.whole_until >= end->start; };
  if (end != nullptr && object.count_holders(saw_the_end) == 0) return;
  if (news_.has_spread(object.free_news, call.start) &&
      !was_hindered_anywhere(call.start - run_.scenario.timeout)) {
    run_.violate("3b freed", "{} gave {} for {}, which was freed at {:.6f}", call.name,
                 describe(failure), short_name(object.ref.id), seconds(object.free_news->returned));
  }
}

// Nobody knows of a retired member until it has joined again (12j).
bool JobChecks::was_retired(NodeId node, NodeId reader, Time start) const {
  const Path to_catalog{node, run_.scenario.catalog()};
  const Time lately = start - (run_.scenario.timeout / 2);
  return std::min(outages_.longest_break({reader, node}, lately, start),
                  outages_.longest_break(to_catalog, lately, start)) >= run_.scenario.retire_after;
}

// A holder that is out of reach is no excuse, since the call can raise.
void JobChecks::judge_no_holder(const Call& call, const Call::Item& item) {
  if (!item.object.is_live() || item.object.owner.job->may_have_ended) return;
  for (const auto& [node, holder] : item.object.presences) {
    if (!holder.is_visible() || holder.was_damaged || holder.stays.back().begin > call.start ||
        was_retired(node, call.node, call.start) || views_.was_ever_removed(node))
      continue;
    run_.violate("I5 false loss", "{} names no holder of {}, though n{} has it", call.name,
                 short_name(item.object.ref.id), node);
  }
}

// It need not be the same copy all the time: a drain may move it, or a reader's may outlast it.
bool JobChecks::was_in_reach_throughout(const Call& call, const Call::Item& item) const {
  const Time since = std::max(call.verify_start, call.start - run_.scenario.tick());
  std::vector<Presence::Stay> stays;
  for (const auto& [node, holder] : item.object.presences) {
    for (const Presence::Stay& stay : holder.stays) {
      const Duration away = outages_.longest_break({item.reader, node}, since, stay.end);
      if (!holder.was_damaged && away < run_.scenario.timeout / 2 &&
          !was_retired(node, item.reader, call.start))
        stays.push_back(stay);
    }
  }
  std::ranges::sort(stays, {}, &Presence::Stay::begin);
  Time covered = call.start;
  for (const Presence::Stay& stay : stays) {
    if (stay.begin <= covered) covered = std::max(covered, stay.end);
  }
  return covered == kNever;
}

bool JobChecks::was_hindered_anywhere(Time since) const {
  for (NodeId node = 0; node < run_.scenario.nodes; ++node) {
    if (outages_.was_hindered(node, since, run_.now())) return true;
  }
  return false;
}

bool JobChecks::lacked_catalog(NodeId node, Time start) const {
  return outages_.longest_break({node, run_.scenario.catalog()}, start) >=
         run_.scenario.timeout / 2;
}

bool JobChecks::lacks_nodes(const Call& call, const Call::Item& item) const {
  if (call.kind == Call::Kind::kFree) return lacked_catalog(call.node, call.start);
  if (call.kind != Call::Kind::kSeal) return false;
  std::uint64_t willing = 0;
  for (NodeId node = 0; node < run_.scenario.nodes; ++node) {
    const Duration away = std::max(outages_.longest_break({call.node, node}, call.scatter_start),
                                   outages_.longest_break({item.reader, node}, call.scatter_start));
    willing += away < run_.scenario.timeout / 2 && !primaries_.was_draining(node, call.start);
  }
  return willing < item.object.copies;
}

bool JobChecks::is_in_last_step(NodeId node) const { return primaries_.is_in_last_step(node); }

bool JobChecks::must_be_known(const JobRecord& job) {
  return !job.may_have_ended && job.made != nullptr;
}

void JobChecks::judge_refusal(const JobRecord* job, ErrorCode code, NodeId node, Time start) {
  if (code == ErrorCode::kStoreFull && outages_.was_short_of_heap(node, start)) return;
  if (code == ErrorCode::kNodeUnreachable && lacked_catalog(node, start)) return;
  if (code == ErrorCode::kJobEnded && job != nullptr && job->id != kStandingJob &&
      !must_be_known(*job))
    return;
  run_.violate("job lives", "a call on n{} at {:.6f} gave {}, without cause", node, seconds(start),
               name_of(code));
}

// A node that has restarted since the job's end must have asked the others.
void JobChecks::judge_put(const Object& object, NodeId node, Time start) {
  if (run_.scenario.is_experiment) return;  // It does not follow primaries.
  const std::uint64_t primaries = object.count_holders([](const Presence& holder) {
    return holder.primary_until != Time{} && !holder.is_provisional;
  });
  if (primaries < object.copies && !object.is_free_asked) {
    return run_.violate("I1 primaries", "a put returned with {} primaries of {}", primaries,
                        short_name(object.ref.id));
  }
  const JobRecord& job = *object.owner.job;
  const News* end = job.ended;
  if (end == nullptr || end->is_lost || start <= end->returned) return;
  const Time before = end->start - run_.scenario.timeout;
  const bool was_told = end->is_of_a_call &&
                        outages_.last_broken({end->from, node}, end->returned) < before &&
                        (outages_.last_broken({node, node}, start) < before ||
                         !outages_.was_hindered(node, start - run_.scenario.timeout, run_.now()));
  if (!was_told && !news_.has_spread(end, start)) return;
  run_.violate("put after end", "n{} took a put of {}, whose job ended at {:.6f}", node,
               short_name(object.ref.id), seconds(end->returned));
}

void JobChecks::judge_mend(const Object& object, std::uint64_t copies, const Failure& failure,
                           NodeId node, Time start) {
  if (object.is_free_asked) return;
  const std::uint64_t primaries = object.count_holders(
      [&](const Presence& holder) { return holder.is_leaving || holder.primary_until >= start; });
  if (!failure && primaries < copies) {
    run_.violate("I1 primaries", "a mend returned with {} primaries of {}", primaries,
                 short_name(object.ref.id));
  }
  bool has_cause = !run_.scenario.is_roomy() ||
                   object.count_holders(std::mem_fn(&Presence::was_damaged)) > 0 ||
                   was_hindered_anywhere(start - run_.scenario.timeout);
  for (NodeId one = 0; one < run_.scenario.nodes; ++one)
    has_cause = has_cause || primaries_.was_draining(one, start - run_.scenario.timeout);
  if (failure && (!has_cause || failure.code == ErrorCode::kObjectFreed)) {
    run_.violate("2b no false error", "a mend of {} on n{} gave {}", short_name(object.ref.id),
                 node, describe(failure));
  }
}

// Across a cut, a steward may reach neither a copy nor a node with room. A full store takes none.
std::string JobChecks::unrepaired() const {
  if (!run_.scenario.is_roomy() || outages_.has_lasting_cut()) return {};
  std::uint64_t willing = 0;
  for (NodeId node = 0; node < run_.scenario.nodes; ++node) {
    // A node that has restarted takes no copy until the catalog has admitted it.
    if (views_.was_unjoined(node, run_.now()) && !is_running(run_.scenario.catalog())) continue;
    willing += is_running(node) && !primaries_.was_draining(node, run_.now()) ? 1 : 0;
  }
  for (const JobRecord& job : catalog_.jobs()) {
    for (const Object* object : job.objects) {
      const std::uint64_t sources = object->count_holders(
          [&](const Presence& holder) { return is_sound_copy(holder) && is_running(holder.node); });
      const std::uint64_t primaries = object->count_holders(
          [&](const Presence& holder) { return holder.is_kept() && is_running(holder.node); });
      if (!object->is_live() || sources == 0 || primaries >= std::min(object->copies, willing))
        continue;
      return fmt::format("{} has {} of {} primaries", short_name(object->ref.id), primaries,
                         object->copies);
    }
  }
  return {};
}

std::string JobChecks::surplus() const {
  for (const JobRecord& job : catalog_.jobs()) {
    for (const Object* object : job.objects) {
      const std::uint64_t primaries = object->count_holders(std::mem_fn(&Presence::is_kept));
      if (!object->is_live() || primaries <= object->copies) continue;
      return fmt::format("{} has {} primaries, and needs {}", short_name(object->ref.id), primaries,
                         object->copies);
    }
  }
  return {};
}

std::string JobChecks::unfreed() const {
  for (const JobRecord& job : catalog_.jobs()) {
    for (const Object* object : job.objects) {
      const bool must_be_gone = news_.has_spread(object->free_news, run_.now());
      for (const auto& [node, holder] : object->presences) {
        const bool is_provisional =
            holder.is_provisional || (!object->is_saved && !holder.is_visible());
        if (holder.whole_until != kNever || !(must_be_gone || is_provisional)) continue;
        return fmt::format("n{} still has {}, {}", node, short_name(object->ref.id),
                           object->is_saved ? "which was freed" : "whose put failed");
      }
    }
  }
  return {};
}

}  // namespace plasmid::sim
