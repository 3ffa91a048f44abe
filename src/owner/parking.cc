// How Repairs keeps the objects that wait for their turn in Placements, mostly without their tasks.
#include <algorithm>
#include <tuple>
#include <utility>

#include "owner/repairs.h"

namespace plasmid {

bool Repairs::Task::has_history_of(const Task& other) const {
  const auto history = [](const Task& of) {
    return std::tie(of.refused_by, of.last_refusal.code, of.last_refusal.cause,
                    of.last_refusal.node, of.insists, of.declined, of.full, of.unfetched,
                    of.lacks_primary, of.looked_at);
  };
  return history(*this) == history(other);
}

// Millions may be parked, so a task that has learned nothing is made again when its turn comes.
void Repairs::park(std::uint64_t number, Record& record, const Flow& flow) {
  Task& task = tasks_.at(number);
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
std::uint8_t Repairs::share_history(const Task& task) {
  if (!placements_.has_parked()) histories_.clear();
  const auto is_alike = [&](const Task& other) { return task.has_history_of(other); };
  const std::size_t index = std::ranges::find_if(histories_, is_alike) - histories_.begin();
  if (index == Record::kMostHistories) return 0;
  if (index == histories_.size()) histories_.push_back(task);
  return static_cast<std::uint8_t>(index + 1);
}

void Repairs::resume(const Placements::Parked& parked) {
  const std::uint64_t number = parked.number;
  Record* record = records_.find(number);
  if (record == nullptr) return;
  Task resumed = record->history == 0 ? Task() : histories_.at(record->history - 1);
  resumed.is_swept = parked.is_swept;
  record->is_parked = false;
  record->history = 0;
  if (stuck_.contains(number)) return;
  const auto [entry, is_new] = tasks_.try_emplace(number, std::move(resumed));
  Task& task = entry->second;
  if (is_new || std::exchange(task.is_parked, false)) advance(number, task, *record);
}

}  // namespace plasmid
