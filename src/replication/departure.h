// What a node does between SIGTERM and its exit: a forced drain. The node serves its workers
// meanwhile, since a task that is about to end can still save its result.
//
// It waits for busy workers, and for further copies, only for a while. It stays for as long as it
// has last copies, unless it was given a deadline, or no node is left to take them.
//
// In its last step it takes no more puts, so that its shares close.
//
// Its owner calls flush() ahead of the Core's, and stops the node once there is an outcome.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/core.h"

namespace plasmid {

class Departure {
 public:
  // It fits in the 30 s of notice that Kubernetes, Slurm and most spot machines give.
  static constexpr Duration kUsualTime = std::chrono::seconds(25);

  enum class Outcome : std::uint8_t {
    kDrained,
    kTooFewNodes,  // Every member that stays has all that this node has.
    kOutOfTime,
  };

  enum class Reason : std::uint8_t {
    kSignal,     // Only signals can add up to a stop of the whole cluster.
    kRequest,    // As by `plasmid stop`.
    kDisplaced,  // Nobody has asked for it, so it never leaves a last copy behind.
  };

  // `is_firm`: it leaves after `within` even if it has last copies.
  Departure(Core& core, Duration within, bool is_firm, Reason reason = Reason::kSignal);

  bool is_in_last_step() const { return last_step_at_ != kNever; }
  Reason reason() const { return reason_; }
  // That worker only waits for the outcome.
  void excuse(OwnerId worker) { std::erase(workers_at_signal_, excused_.emplace_back(worker)); }

  void flush();
  Time deadline() const { return outcome_ ? kNever : poll_at_; }

  std::optional<Outcome> outcome() const { return outcome_; }
  // With an outcome: some object may have no copy on any other node.
  bool may_lose_objects() const { return may_lose_objects_; }
  // As of the last poll: the workers here that own objects, or have not said. No drain saves those.
  std::uint64_t owners_here() const { return owners_here_; }
  // The objects that were not known to have all their copies elsewhere at the last poll.
  std::uint64_t left() const { return left_; }

 private:
  enum class Company : std::uint8_t {
    kInService,  // Some other member is.
    kAway,       // None is, but one may come back.
    kStopping,   // The whole cluster is.
    kNone,       // This node has never had another member.
  };

  struct Run {
    Time first;
    Time last;
  };

  Run run_of_signals(std::span<const membership::Member> others) const;
  Company company() const;
  std::vector<membership::Member> other_members() const;
  bool was_lately_up(const membership::Member& member) const;
  std::vector<membership::Member> may_have_restarted() const;
  void look_among_the_gone();
  bool add_new_copies(Time& last_look);
  bool take_last_step();
  bool has_busy_workers() const;
  bool count_owners_here();

  Core& core_;
  const Time began_;
  const Time ends_at_;
  const Duration for_last_step_;
  const bool is_firm_;
  const Reason reason_;
  Time last_step_at_ = kNever;
  std::vector<OwnerId> excused_;
  Time poll_at_;
  Time looked_at_ = Time::min();  // These two are for new copies.
  Time looked_before_leaving_at_ = Time::min();
  Time hopeless_since_ = kNever;
  Time stopping_since_ = kNever;
  int searches_ = 0;                 // Since then.
  bool has_met_a_new_life_ = false;  // Or may have. It takes no part in that stop.
  Time look_at_ = Time::min();
  Time search_began_ = Time::min();
  Time searched_since_ = Time::min();  // When the last search that is over began.
  std::uint64_t left_ = 0;
  std::vector<OwnerId> workers_at_signal_;  // A later one can make no objects of its own.
  std::uint64_t owners_here_ = 0;
  bool may_lose_objects_ = false;
  std::optional<Outcome> outcome_;
};

}  // namespace plasmid
