// What Repairs makes of the answers to its placements.
#include <algorithm>
#include <ranges>

#include "owner/repairs.h"

namespace plasmid {
namespace {

// After a wait in vain, so many of a placement's objects ask the other nodes again. The rest follow
// them to any room that they find.
constexpr std::size_t kMostScouts = 32;

// Other refusals say nothing of the copy: the offer was lost, or waited too long behind another.
bool cannot_keep(Cause cause) {
  return cause == Cause::kDraining || cause == Cause::kDiskFailed || cause == Cause::kOverQuota;
}

// The holders have answered, and would say the same to any other node.
bool cannot_give(Cause cause) { return cause == Cause::kNoCopy || cause == Cause::kDiskFailed; }

}  // namespace

bool Repairs::on_placed(const wire::In<wire::Placed>& placed) {
  const Placement* found = placements_.find(placed.tag);
  if (found == nullptr) return true;  // It was cancelled.
  if (placed.items.size() != found->numbers.size()) return false;
  const Placement placement = placements_.take(placed.tag);
  for (std::size_t i = 0; i < placed.items.size(); ++i) {
    Task* task = find_in(tasks_, placement.numbers[i]);
    if (task != nullptr && task->placement == placed.tag) {
      const bool has_waited = task->insists && placed.items[i].failure.cause == Cause::kNoRoom;
      if (has_waited && i < kMostScouts) task->look_for_room(holders_.beats());
      settle(placement.numbers[i], placement, placed.items[i].failure);
    } else if (!placed.items[i].failure) {
      on_placed_unawaited(placement.numbers[i], placement.to);
    }
  }
  return true;
}

// The repair went on without this placement, and its Demote may have come before the primary.
void Repairs::on_placed_unawaited(std::uint64_t number, HolderIndex holder) {
  Record* record = records_.find(number);
  if (record == nullptr) return;
  Location& location = record->find_or_add(holder);  // A report of damage may have removed it.
  if (location.role() == Role::kKept) return;
  location.doubt();
  look_at(number, *record);
}

void Repairs::settle(std::uint64_t number, const Placement& placement, Failure failure) {
  Record& record = records_.at(number);
  Location& location = record.find_or_add(placement.to);
  Task& task = tasks_.at(number);
  if (task.is_overtaken && !failure) {
    failure = {ErrorCode::kNodeUnreachable, Cause::kDraining, holders_.address(placement.to)};
  }
  if (!failure && !holders_.may_count_on(location)) {
    location.set(Role::kSpare);
    location.set_known_primary(true);
    task.refused_by.push_back(placement.to);
  } else if (!failure) {
    holders_.on_heard(placement.to);  // Its probes may have been lost with a connection.
    if (placement.keep != wire::Keep::kPromoted) holders_.on_stored(placement.to);
    if (placement.keep == wire::Keep::kIfItFits) holders_.set_room_may_come(placement.to, true);
    location.set(Role::kKept);
    record.damaged = false;
    location.set_unreadable(false);
    relieve_stand_ins(record, location);
    if (record.copies > 1) holders_.guard(placement.to);
  } else if (placement.keep == wire::Keep::kPromoted && failure.cause == Cause::kNoCopy) {
    location.set(Role::kAbsent);
    if (!holders_.is_listed(placement.to)) location.set_home(false);
  } else if (placement.keep == wire::Keep::kIfItFits &&
             (failure.cause == Cause::kFull || failure.cause == Cause::kCrowded)) {
    holders_.set_room_may_come(placement.to, failure.cause == Cause::kCrowded);
    return on_no_fit(number, task, record, location);
  } else if (!note_refusal(task, location, record.size, failure) ||
             is_last_and_unreadable(record, location, failure)) {
    return give_up(number, failure);
  }
  // Last, since a change of role above would clear it, and the holder would be asked for ever.
  if (failure && placement.keep == wire::Keep::kPromoted)
    location.set_refused_promotion(location.has_copy() && !location.is_unreadable());
  requeue(number, task);
}

// The node may yet be waited for. It has no copy, and a record of each that is asked would add up.
void Repairs::on_no_fit(std::uint64_t number, Task& task, Record& record, const Location& at) {
  holders_.on_declined(at, record.size, false);
  holders_.shun(at.holder());
  if (task.declined < kMostDeclined) ++task.declined;
  if (!at.has_copy() && !at.is_home()) record.forget(at.holder());
  requeue(number, task);
}

// The holder has just tried its disk, so no other node could fetch that copy either.
bool Repairs::is_last_and_unreadable(const Record& record, const Location& location,
                                     const Failure& failure) const {
  const auto is_another = [&](const Location& at) { return &at != &location && at.has_copy(); };
  return failure.cause == Cause::kDiskFailed && location.has_copy() && location.is_unreadable() &&
         failure.node == holders_.address(location.holder()) &&
         std::ranges::none_of(record.locations, is_another);
}

// False if it is not worth asking another node now.
bool Repairs::note_refusal(Task& task, Location& location, std::uint64_t size, Failure failure) {
  const HolderIndex holder = location.holder();
  holders_.shun(holder);
  task.refused_by.push_back(holder);
  task.last_refusal = failure;
  const bool blames_itself = failure.node == holders_.address(holder);
  if (blames_itself && cannot_keep(failure.cause)) location.set_home(false);
  if (!blames_itself && cannot_give(failure.cause)) return false;

  if (failure.code == ErrorCode::kNodeUnreachable) {
    // A node that can receive no payload may still answer probes, and has the copies that it had.
    if (failure.cause != Cause::kDraining && !holders_.is_down(holder) &&
        !holders_.is_answering(holder)) {
      holders_.take_for_dead(holder);
      holders_.scout_beyond(holder);
    }
    return true;
  }
  if (failure.code != ErrorCode::kStoreFull) {
    // A partition may part the source from any number of nodes, and not from the next.
    if (task.unfetched < kFewNodes) ++task.unfetched;
    return failure.is_silence() || task.unfetched < kFewNodes;
  }
  if (task.insists || failure.cause == Cause::kNoRoom) {
    // All the others might be full too, and each would take a --full-timeout to say so.
    holders_.on_full(holder);
    return failure.cause == Cause::kNeverFits || ++task.full < kFewNodes;
  }
  holders_.on_declined(location, size, failure.cause == Cause::kCrowded);
  if (!location.has_copy()) {
    if (task.declined < kMostDeclined) ++task.declined;
  } else if (failure.cause == Cause::kCrowded) {
    location.set(Role::kCached);  // A primary would not have declined.
  }
  return true;
}

// For when a holder has come back to find its place taken. One that shares a rack gives way first.
// A stand-in may be in the home's own rack, so when the home is back it gives way even if it is not
// surplus. It is promoted again if no other rack will take its copy.
void Repairs::relieve_stand_ins(Record& record, const Location& back) const {
  for (Location& location : record.locations | std::views::reverse) {
    const bool may_give_way = back.is_home() || record.kept() > record.copies;
    if (may_give_way && racks_.is_crowded(record, location)) location.set(Role::kSpare);
  }
  for (Location& location : record.locations | std::views::reverse) {
    if (record.kept() <= record.copies) return;
    if (location.role() == Role::kKept && !location.is_home()) location.set(Role::kSpare);
  }
}

}  // namespace plasmid
