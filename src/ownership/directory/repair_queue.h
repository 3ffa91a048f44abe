// The objects that need a repair, and the order of their turns.
//
// A task takes several times the memory of a record, and one loss can leave millions of objects
// short. So only a few steps' worth have tasks. The others are found by a sweep of the records, are
// parked behind their flow in Placements, or are stuck until they are tried again.
#pragma once

#include <boost/container/deque.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "ownership/directory/lack_counts.h"
#include "ownership/directory/placements.h"
#include "ownership/directory/repair_task.h"
#include "ownership/directory/stuck.h"

namespace plasmid {

// Whether `bytes` of heap may be taken. Records of small cache, and full steps, are optional.
using MayGrow = std::function<bool(std::uint64_t bytes, bool is_optional)>;
// Whether a repair may begin, whose first step takes so much. Puts do not ask.
using MayRepair = std::function<bool(std::uint64_t bytes)>;

class RepairQueue {
 public:
  static constexpr std::size_t kSweptInStep = Placements::kMost;

  RepairQueue(Records& records, const Holders& holders, Placements& placements,
              const MayGrow& may_grow, MayRepair may_repair)
      : records_(records),
        holders_(holders),
        placements_(placements),
        may_grow_(may_grow),
        may_repair_(std::move(may_repair)) {}

  // Gives the object a turn, if it needs work.
  void look_at(std::uint64_t number, Record& record, bool is_swept = false);
  LackCounts& lacks() { return lacks_; }
  const LackCounts& lacks() const { return lacks_; }
  RepairTask* find(std::uint64_t number) { return find_in(tasks_, number); }
  bool has_tasks() const { return !tasks_.empty(); }
  bool is_short() const { return queue_.size() < placements_.most(); }

  // Fits the size of the next step to the heap.
  void begin_step() { placements_.limit(step_for(tasks_.size() + placements_.parked())); }
  bool has_work() const {
    return (!queue_.empty() || placements_.may_unpark()) && postponed_.size() < Placements::kMost;
  }
  // The object whose turn it is, which has a task. None if the next in line needs no turn after
  // all.
  std::optional<std::uint64_t> take_turn();
  void end_step();

  // A turn ends in a placement, or in one of these.
  void finish(std::uint64_t number);
  void give_up(std::uint64_t number, const Failure& failure);
  void postpone(std::uint64_t number) { postponed_.push_back(number); }
  // REQUIRES: the flow has no room.
  void park(std::uint64_t number, Record& record, const Flow& flow);

  void requeue(std::uint64_t number, RepairTask& task);
  void resume_postponed();

  const Failure* why_stuck(std::uint64_t number) const { return stuck_.find(number); }
  void unstick(std::uint64_t number) { stuck_.erase(number); }
  void unstick_all() { stuck_.clear(); }
  void retry_stuck();

  // A sweep goes in steps, since a task costs twenty times as much as a change of role. This starts
  // one, and finishes it if one step will do.
  void sweep();
  bool can_sweep() const {
    return sweep_from_ && !is_refused_ && queue_.size() < Placements::kMost;
  }
  void sweep_some();

  bool contains(std::uint64_t number) const;
  void resume() { is_refused_ = false; }
  bool is_active() const {
    return !tasks_.empty() || !postponed_.empty() || sweep_from_ || placements_.has_parked();
  }
  bool idle() const { return !is_active() && stuck_.empty(); }

 private:
  std::size_t step_for(std::size_t count) const;
  bool may_begin();
  void start_sweep();
  std::uint8_t share_history(const RepairTask& task);
  bool resume(const Placements::Parked& parked);
  void interrupt_for_last_copies(std::uint64_t number, RepairTask& task, const Record& record);
  void follow_primaries(RepairTask& task, const Record& record) const;

  Records& records_;
  const Holders& holders_;
  Placements& placements_;
  const MayGrow& may_grow_;
  MayRepair may_repair_;
  bool is_refused_ = false;  // By that, so the sweep waits.

  LackCounts lacks_{holders_};
  Map<std::uint64_t, RepairTask> tasks_;
  boost::container::deque<std::uint64_t> queue_;  // An empty std::deque takes 600 bytes.
  std::vector<std::uint64_t> postponed_;
  std::vector<RepairTask> histories_;  // See Record::history.
  Stuck stuck_;
  std::optional<std::uint64_t> sweep_from_;  // The records from this number on are yet to be swept.
  bool sweeps_again_ = false;                // There has been news since this sweep began.
};

}  // namespace plasmid
