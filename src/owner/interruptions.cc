// What Repairs does with the placements that news has made void, or less urgent than a promotion.
#include <algorithm>
#include <utility>

#include "owner/repairs.h"

namespace plasmid {
namespace {

// For an object with no live primary. Every readable copy is promoted once when the last primary is
// lost, and from then on whenever it has not been refused a promotion, whatever else its node has
// refused.
bool is_to_promote(const Location& at, bool lacked_primary) {
  return at.has_copy() && !at.is_unreadable() && !(lacked_primary && at.has_refused_promotion());
}

}  // namespace

void Repairs::on_reported(std::uint64_t number, HolderIndex holder, bool held) {
  if (idle()) return;
  stuck_.erase(number);
  Task* task = find_in(tasks_, number);
  if (task == nullptr || task->placement == 0) return;
  const Placement& placement = *placements_.find(task->placement);
  const bool expected = held && placement.keep != wire::Keep::kPromoted;
  if (placement.to == holder && !expected) requeue(number, *task);
}

void Repairs::on_leaving(std::uint64_t number, HolderIndex holder) {
  Task* task = find_in(tasks_, number);
  if (task == nullptr || task->placement == 0) return;
  if (placements_.find(task->placement)->to == holder) task->is_overtaken = true;
}

// A placement whose source is down would only wait out the same silence again. One restart of a
// destination may be old news. A second counts as a refusal, or a node that restarts sooner than it
// can take its copy would be chosen for ever.
void Repairs::cancel_placements_with_news() {
  const auto has_news = [this](const Placement& placement) {
    return holders_.news_of(placement.to) != Holders::News::kNone ||
           holders_.is_down(placement.from);
  };
  const Set<HolderIndex> earlier = interrupters_;
  for (const auto& [tag, placement] : placements_.cancel_if(has_news)) {
    const HolderIndex to = placement.to;
    if (holders_.is_down(to)) holders_.scout_beyond(to);
    const bool has_restarted = holders_.news_of(to) == Holders::News::kRestarted &&
                               placement.keep != wire::Keep::kPromoted;
    if (has_restarted) interrupters_.insert(to);
    const bool is_refusal = has_restarted && earlier.contains(to);
    if (is_refusal) holders_.shun(to);
    for (const std::uint64_t number : placement.numbers) {
      Task* task = find_in(tasks_, number);
      if (task == nullptr || task->placement != tag) continue;
      if (is_refusal) {
        task->refused_by.push_back(to);
        task->last_refusal = {ErrorCode::kNodeUnreachable, Cause::kReset, holders_.address(to)};
      }
      requeue(number, *task);
    }
  }
}

// A placement may wait long at a full node, and meanwhile the last copies could be evicted. Its
// destination reports the copy if it gets one after all.
void Repairs::interrupt_for_last_copies(std::uint64_t number, Task& task, const Record& record) {
  const bool is_waiting = task.placement != 0 || task.is_parked;
  if (!is_waiting || has_live_primary(record)) return;
  // A promotion needs no room, so it soon ends by itself, unless its node is late.
  const Placement* placement = placements_.find(task.placement);
  const bool is_promoting =
      task.lacks_primary && placement != nullptr && placement->keep == wire::Keep::kPromoted;
  if (is_promoting && !holders_.is_late(placement->to)) return;
  const auto is_to_ask = [&](const Location& at) {
    return is_to_promote(at, task.lacks_primary) && !holders_.is_down(at.holder()) &&
           !(is_promoting && holders_.is_late(at.holder()));
  };
  if (std::ranges::none_of(record.locations, is_to_ask)) return;
  task.is_parked = false;
  requeue(number, task);
}

// A holder that has refused is asked again, since a promotion makes it retain a last copy.
void Repairs::follow_primaries(Task& task, const Record& record) const {
  const bool lacked = std::exchange(task.lacks_primary, !has_live_primary(record));
  if (!task.lacks_primary) return;
  for (const Location& location : record.locations) {
    if (is_to_promote(location, lacked)) std::erase(task.refused_by, location.holder());
  }
}

}  // namespace plasmid
