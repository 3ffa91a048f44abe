#include "ownership/directory/repair_queue.h"

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "ownership/directory/live_copies.h"

namespace plasmid {
namespace {

// Full steps take about this much for their tasks and placements. With less heap they are short.
constexpr std::uint64_t kBytesForFullSteps = 12 * kMiB;
constexpr std::size_t kInShortStep = 2048;
constexpr std::uint64_t kBytesForObject = 1536;
constexpr std::uint64_t kBytesForFlows = 12 * kKiB;

// For an object with no live primary. Every readable copy is promoted once when the last primary is
// lost, and from then on whenever it has not been refused a promotion, whatever else its node has
// refused.
bool is_to_promote(const Location& at, bool lacked_primary) {
  return at.has_copy() && !at.is_unreadable() && !(lacked_primary && at.has_refused_promotion());
}

}  // namespace

void RepairQueue::look_at(std::uint64_t number, Record& record, bool is_swept) {
  lacks_.update(record);
  if (!LiveCopies(holders_, record).need_work() || stuck_.contains(number)) return;
  // A task takes several times the memory of a record, so work beyond two steps is left to a sweep.
  if (!is_swept && queue_.size() >= 2 * placements_.most()) return start_sweep();
  if (!record.is_being_put && !tasks_.contains(number) && !may_begin()) return start_sweep();
  const auto [entry, is_new] = tasks_.try_emplace(number, RepairTask{.is_swept = is_swept});
  if (!is_new) return interrupt_for_last_copies(number, entry->second, record);
  queue_.push_back(number);
  // Only as the queue grows, since to ask for heap can take as long as a thousand tasks.
  if (queue_.size() == 2 * kInShortStep) placements_.limit(step_for(queue_.size()));
}

bool RepairQueue::may_begin() {
  const std::uint64_t bytes =
      kBytesForFlows + (std::min(records_.size(), kInShortStep) * kBytesForObject);
  is_refused_ = may_repair_ && !may_repair_(bytes);
  return !is_refused_;
}

// A placement may wait long at a full node, and meanwhile the last copies could be evicted. Its
// destination reports the copy if it gets one after all.
void RepairQueue::interrupt_for_last_copies(std::uint64_t number, RepairTask& task,
                                            const Record& record) {
  const bool is_waiting = task.placement != 0 || task.is_parked;
  if (!is_waiting || LiveCopies(holders_, record).have_primary()) return;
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

std::optional<std::uint64_t> RepairQueue::take_turn() {
  std::optional<std::uint64_t> number;
  if (const auto parked = placements_.unpark()) {
    if (resume(*parked)) number = parked->number;
  } else if (!queue_.empty()) {
    number = queue_.front();
    queue_.pop_front();
  }
  RepairTask* task = number ? find(*number) : nullptr;
  if (task == nullptr) return std::nullopt;
  follow_primaries(*task, records_.at(*number));
  return number;
}

// A holder that has refused is asked again, since a promotion makes it retain a last copy.
void RepairQueue::follow_primaries(RepairTask& task, const Record& record) const {
  const bool lacked =
      std::exchange(task.lacks_primary, !LiveCopies(holders_, record).have_primary());
  if (!task.lacks_primary) return;
  for (const Location& location : record.locations) {
    if (is_to_promote(location, lacked)) std::erase(task.refused_by, location.holder());
  }
}

void RepairQueue::end_step() {
  if (tasks_.empty()) tasks_ = decltype(tasks_)();
  if (queue_.empty()) decltype(queue_)().swap(queue_);
}

void RepairQueue::finish(std::uint64_t number) {
  tasks_.erase(number);
  stuck_.erase(number);
}

void RepairQueue::give_up(std::uint64_t number, const Failure& failure) {
  stuck_.add(number, failure);
  tasks_.erase(number);
}

void RepairQueue::requeue(std::uint64_t number, RepairTask& task) {
  task.placement = 0;
  task.is_overtaken = false;
  queue_.push_back(number);
}

void RepairQueue::resume_postponed() {
  queue_.insert(queue_.begin(), postponed_.begin(), postponed_.end());
  postponed_ = std::vector<std::uint64_t>();
}

void RepairQueue::retry_stuck() {
  // On a lone node, every object with the default copies waits here for a second.
  if (!holders_.knows_other_nodes() && stuck_.are_all_for(Cause::kTooFewNodes)) return;
  if (stuck_.size() <= step_for(stuck_.size())) {
    for (const auto number : std::exchange(stuck_, {}).numbers())
      look_at(number, records_.at(number));
  } else if (!sweep_from_) {
    stuck_.clear();
    start_sweep();
  }
}

// How many of `count` objects may get tasks and placements at once. Full steps only save time, so
// they must not take the heap that puts and calls need in the same round.
std::size_t RepairQueue::step_for(std::size_t count) const {
  const bool is_short = count > kInShortStep && may_grow_ && !may_grow_(kBytesForFullSteps, true);
  return is_short ? kInShortStep : kSweptInStep;
}

void RepairQueue::sweep() {
  start_sweep();
  if (!sweeps_again_ && records_.size() <= kSweptInStep) sweep_some();
}

void RepairQueue::start_sweep() {
  sweeps_again_ = sweep_from_.has_value();
  if (!sweeps_again_) sweep_from_ = 0;
}

void RepairQueue::sweep_some() {
  if (!sweep_from_ || is_refused_) return;
  sweep_from_ = records_.for_some(
      *sweep_from_, step_for(records_.size()),
      [this](std::uint64_t number, Record& record) { look_at(number, record, true); });
  if (sweep_from_) return;
  if (std::exchange(sweeps_again_, false)) sweep_from_ = 0;
}

bool RepairQueue::contains(std::uint64_t number) const {
  if (tasks_.contains(number)) return true;
  const Record& record = records_.at(number);
  return (sweep_from_ || record.is_parked) && !stuck_.contains(number) &&
         LiveCopies(holders_, record).need_work();
}

// Millions may be parked, so a task that has learned nothing is made again when its turn comes.
void RepairQueue::park(std::uint64_t number, Record& record, const Flow& flow) {
  RepairTask& task = tasks_.at(number);
  // Even a place in line takes heap. If that is short, a sweep finds the object again.
  const bool is_short = placements_.most() < Placements::kMost;
  const bool can_do_without =
      record.is_parked || (placements_.parked() >= Placements::kMost && !task.has_history());
  if (is_short && can_do_without) {
    tasks_.erase(number);
    if (record.is_parked) return;
    return start_sweep();
  }
  const Placements::Parked parked{number, task.is_swept};
  // Among many tasks, even one with a history is let go.
  const bool may_share =
      task.has_history() && !record.is_parked && tasks_.size() > placements_.most();
  const std::uint8_t history = may_share ? share_history(task) : 0;
  if (task.has_history() && history == 0) {
    task.is_parked = true;
  } else {
    tasks_.erase(number);
    if (record.is_parked) return;
    record.history = history & Record::kMostHistories;
    record.is_parked = true;
  }
  placements_.park(flow, parked);
}

// The objects of one placement are refused together, so millions have only a few histories. Zero if
// there are too many.
std::uint8_t RepairQueue::share_history(const RepairTask& task) {
  if (!placements_.has_parked()) histories_.clear();
  const auto is_alike = [&](const RepairTask& other) { return task.history() == other.history(); };
  const std::size_t index = std::ranges::find_if(histories_, is_alike) - histories_.begin();
  if (index == Record::kMostHistories) return 0;
  if (index == histories_.size()) histories_.push_back(task);
  return static_cast<std::uint8_t>(index + 1);
}

// False if the object has been freed, or has had a turn since it was parked.
bool RepairQueue::resume(const Placements::Parked& parked) {
  const std::uint64_t number = parked.number;
  Record* record = records_.find(number);
  if (record == nullptr) return false;
  RepairTask resumed = record->history == 0 ? RepairTask() : histories_.at(record->history - 1);
  resumed.is_swept = parked.is_swept;
  record->is_parked = false;
  record->history = 0;
  if (stuck_.contains(number)) return false;
  const auto [entry, is_new] = tasks_.try_emplace(number, std::move(resumed));
  return is_new || std::exchange(entry->second.is_parked, false);
}

}  // namespace plasmid
