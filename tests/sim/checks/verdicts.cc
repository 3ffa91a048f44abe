#include "sim/checks/verdicts.h"

#include <algorithm>

#include "sim/engine/describe.h"

namespace plasmid::sim {
namespace {

// What a get needs if each adopted object in it shares its original's pages on that node.
std::uint64_t least_footprint(const Call& call) {
  if (call.kind != Call::Kind::kGet) return call.footprint;
  std::uint64_t bytes = 0;
  for (auto item = call.items.begin(); item != call.items.end(); ++item) {
    const auto is_same = [&](const Call::Item& other) {
      return other.object.content.is_same_as(item->object.content) &&
             other.object.ref.size == item->object.ref.size;
    };
    if (std::none_of(call.items.begin(), item, is_same)) {
      bytes += Layout(item->object.ref.size).footprint();
    }
  }
  return std::min(bytes, call.footprint);
}

}  // namespace

void Verdicts::judge(const Call& call, const Call::Item& item, const Failure& failure) {
  if (failure.cause == Cause::kNotJoined && views_.was_unjoined(node_at(failure.node), call.start))
    return;
  if (call.kind == Call::Kind::kFree && item.object.owner.job != nullptr &&
      lacks_members(call, failure))
    return;
  const bool is_lost =
      failure.code == ErrorCode::kObjectLost || failure.code == ErrorCode::kObjectCorrupt;
  if (item.object.owner.job != nullptr && (!failure || (is_lost && item.object.is_saved)))
    return judge_of_job(call, item, failure);
  if (!failure) return judge_success(call, item);
  const Owner& owner = item.object.owner;
  if (failure.cause == Cause::kEnded && owner.job == nullptr && owner.ended == kNever &&
      !views_.was_removed(owner.node, item.object.ref.id.owner)) {
    return run_.violate("2c no false end", "{} says that the living owner of {} has ended",
                        call.name, short_name(item.object.ref.id));
  }
  if (has_cause(call, item, failure)) return;
  run_.violate("2b no false error", "{} gave {} for {}, without cause", call.name,
               describe(failure), short_name(item.object.ref.id));
}

bool Verdicts::lacks_members(const Call& call, const Failure& failure) const {
  return failure.code == ErrorCode::kNodeUnreachable && views_.was_unjoined(call.node, run_.now());
}

void Verdicts::judge_of_job(const Call& call, const Call::Item& item, const Failure& failure) {
  if (failure) return jobs_.judge_loss(call, item, failure);
  if (call.kind == Call::Kind::kGet) return jobs_.judge_read(call, item);
  // A seal's copy may be provisional, or passed on. The whole put is judged when it returns.
  if (call.kind != Call::Kind::kSeal) judge_success(call, item);
}

void Verdicts::judge_allocation(const Call& call, const Failure& failure) {
  if (failure.cause == Cause::kNotBooked) return;  // BatchedSave judges the whole call.
  if (failure.cause == Cause::kNotJoined && views_.was_unjoined(call.node, call.start)) return;
  if (!failure || was_unreachable({call.node, node_at(failure.node)}, call.start)) return;
  run_.violate("2b no false error", "{} gave {}, without cause", call.name, describe(failure));
}

void Verdicts::judge_rejection(const Call& call, ErrorCode code) {
  if (code == ErrorCode::kJobEnded && !call.items.empty() && call.items[0].object.is_free_asked)
    return;
  if (code == ErrorCode::kStoreFull && outages_.was_short_of_heap(call.node, call.start)) return;
  if (code == ErrorCode::kNodeUnreachable && call.kind == Call::Kind::kSeal &&
      jobs_.is_in_last_step(call.node))
    return;
  const bool may_never_fit = call.footprint > run_.scenario.store_bytes;
  const bool may_fit = least_footprint(call) <= run_.scenario.store_bytes;
  const Duration waited = run_.now() - call.start;
  const bool has_waited = !run_.scenario.is_roomy() && waited >= run_.scenario.full_timeout;
  const bool is_timely = (may_never_fit && waited == Duration{}) || (may_fit && has_waited);
  if (code == ErrorCode::kStoreFull && is_timely) return;
  run_.violate("3e store full", "{} gave {} after {} s", call.name, name_of(code), seconds(waited));
}

void Verdicts::judge_success(const Call& call, const Call::Item& item) {
  const Object& object = item.object;
  const Time long_ago = call.start - run_.scenario.timeout;
  if (call.kind == Call::Kind::kGet) {
    const bool silent = outages_.severed_since(object.path_to_owner(call.node)) < long_ago;
    if (!silent && !was_long_gone(call, object)) return;
    run_.violate("3b lease", "{} read {} long after its free, or its owner's end or silence",
                 call.name, short_name(object.ref.id));
  }
  // A copy that can be dropped may come and go between two looks at the store.
  const bool can_drop = object.may_be_freed() || object.owner.ended != kNever ||
                        (call.kind == Call::Kind::kPush && !run_.scenario.is_roomy());
  if (!call.is_sending() || can_drop) return;
  const Presence& there = object.presences.at(item.reader);
  if (!there.stays.empty() && there.stays.back().end >= call.start) return;
  // A pushed copy that went bad while it waited for its turn may be shown and dropped in one step,
  // if the next offer would make it a primary and so has it hashed.
  const bool was_just_dropped = there.whole_until >= call.start && there.whole_until != kNever;
  if (call.kind == Call::Kind::kPush && there.may_look_wrong && was_just_dropped) return;
  // A scattered one is hashed only if a placement waits for it, and then in the step in which its
  // last block lands.
  const bool was_awaited = there.placement_offered >= call.start && there.last_block >= call.start;
  if (call.kind == Call::Kind::kSeal && there.may_look_wrong && was_awaited) return;
  run_.violate("2a saved", "{} succeeded, and n{} never had {}", call.name, item.reader,
               short_name(object.ref.id));
}

bool Verdicts::has_cause(const Call& call, const Call::Item& item, const Failure& failure) const {
  const Object& object = item.object;
  switch (failure.code) {
    case ErrorCode::kOwnerDied:
      if (object.owner.job != nullptr) return false;
      return object.owner.ended != kNever ||
             was_unreachable(object.path_to_owner(item.reader), call.verify_start);
    case ErrorCode::kJobEnded:
    case ErrorCode::kObjectFreed:
      return object.is_free_asked;
    case ErrorCode::kObjectLost:
      if (failure.cause == Cause::kDiskFailed &&
          !object.presences.at(node_at(failure.node)).was_damaged) {
        return false;
      }
      [[fallthrough]];
    case ErrorCode::kObjectCorrupt:
      return is_lost(call, item) && !was_long_gone(call, object);
    case ErrorCode::kNodeUnreachable:
      if (object.owner.job != nullptr && jobs_.lacks_nodes(call, item)) return true;
      return call.is_sending() && was_unreachable({call.node, item.reader}, call.scatter_start);
    case ErrorCode::kStoreFull:
      if (failure.cause == Cause::kNotBooked) return call.kind == Call::Kind::kSeal;  // As above.
      if (Layout(object.ref.size).footprint() > run_.scenario.store_bytes) return true;
      if (outages_.was_short_of_heap(item.reader, call.start)) return true;
      if (waited_to_refetch(call, item)) return true;
      if (call.kind == Call::Kind::kSeal && object.owner.job != nullptr)  // It may be passed on.
        return crowding_[node_at(failure.node)] >= call.start;
      return (call.kind == Call::Kind::kSeal || call.is_stream) &&
             crowding_[item.reader] >= call.start;
    default:
      return false;
  }
}

// Not if a holder that the owner had recorded was sound, and within reach but for a short break.
// The home counts whatever the owner has done with its copy, and a free is no loss.
bool Verdicts::is_lost(const Call& call, const Call::Item& item) const {
  // A repeated get has the deadline of the first (3a), so it cannot wait for a holder that has been
  // away since then and has had no time to answer.
  const Time since = std::max(call.verify_start, call.start - run_.scenario.tick());
  const Path to_home{item.reader, node_at(item.object.ref.home)};
  if (item.object.is_home_unharmed() && !was_unreachable(to_home, since)) return false;
  return std::ranges::none_of(item.object.presences, [&](const auto& entry) {
    const Presence& holder = entry.second;
    const bool is_staged = call.kind == Call::Kind::kSeal && holder.node == call.node &&
                           holder.whole_until >= run_.now();
    const bool is_recorded =
        (holder.is_visible() ? holder.recorded : holder.freed_since) <= call.start;
    return (is_staged || is_recorded) && !holder.was_damaged &&
           !was_unreachable({item.reader, holder.node}, since);
  });
}

// A get is admitted as a whole. If a copy then proves damaged, that object alone needs room again.
bool Verdicts::waited_to_refetch(const Call& call, const Call::Item& item) const {
  const Presence& here = item.object.presences.at(item.reader);
  const Time crowded_until = std::min(crowding_[item.reader], run_.now());
  return call.kind == Call::Kind::kGet && here.was_damaged && here.whole_until >= call.start &&
         here.whole_until <= crowded_until - run_.scenario.full_timeout;
}

bool Verdicts::was_unreachable(const Path& path, Time since) const {
  return outages_.longest_break(path, since) >= run_.scenario.timeout / 2;
}

bool Verdicts::was_long_gone(const Call& call, const Object& object) const {
  return std::min(object.freed, object.owner.ended) < call.start - run_.scenario.timeout;
}

}  // namespace plasmid::sim
