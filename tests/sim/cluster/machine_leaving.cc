// A node between SIGTERM and its exit.
#include "sim/cluster/machine.h"

namespace plasmid::sim {

void Machine::terminate(Duration notice, std::function<void()> on_exit) {
  check(!run_.scenario.has_finite_cores(), "only whole rounds flush a departure");
  workers_leave_ = run_.now() + notice;
  on_exit_ = [this, began = run_.now(), then = std::move(on_exit)] {
    if (has_drained()) world_.datasets.judge_drained(id_, began);
    then();
  };
  core_.set_time(run_.now());
  departure_.emplace(core_, run_.scenario.grace(), true);
  world_.primaries.take(id_, core_.store(), true);
  world_.primaries.on_drain_started(id_);
  wake();
}

Time Machine::leave() {
  const bool do_workers_leave = run_.now() >= workers_leave_;
  for (const auto& client : clients_) {
    if (do_workers_leave && !client->is_dead()) client->die();
  }
  if (!departure_->outcome())
    return std::min(departure_->deadline(), do_workers_leave ? kNever : workers_leave_);
  if (has_drained()) world_.primaries.judge_left(id_, core_.store());
  if (!departure_->may_lose_objects()) world_.primaries.judge_no_last_copies(id_);
  pause();
  on_exit_();
  return kNever;
}

}  // namespace plasmid::sim
