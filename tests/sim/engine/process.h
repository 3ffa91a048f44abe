#pragma once

#include <memory>

#include "sim/engine/cores.h"
#include "sim/engine/run.h"

namespace plasmid::sim {

// Something that sleeps until it is woken or its deadline comes, unless it is paused or destroyed.
// Each time it does a round of work. If the scenario's cores are finite, a round waits for a core,
// and holds it for as long as the work costs. Otherwise a round takes no time.
class Process {
 public:
  Process(Run& run, Cores& cores) : run_(run), cores_(cores), slowdown_(run.scenario.slowdown) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  void wake();

  bool is_paused() const { return is_paused_; }
  Time resumed_at() const { return resumed_at_; }
  void pause() { is_paused_ = true; }
  void resume() {
    is_paused_ = false;
    resumed_at_ = run_.now();
    wake();
  }

  // Charges the present step.
  void spend(Duration cost) {
    if (run_.scenario.has_finite_cores()) debt_ += cost * slowdown_;
  }
  // The step should end, so that the rest of the round's work shows no sooner than it is paid for.
  bool has_spent_its_turn() const { return debt_ >= Cores::kSlice; }

  // Multiplies every cost from now on.
  void set_slowdown(std::uint32_t factor) { slowdown_ = factor; }

  Duration cpu_time() const { return cpu_time_; }
  // For how long its present round has been due.
  Duration lag() const { return wants_core_ ? run_.now() - round_due_ : Duration{}; }

 protected:
  ~Process() = default;

  // Does a round, or the next part of one. Returns its next deadline, or else to_be_continued().
  virtual Time step() = 0;
  Time to_be_continued() {
    is_in_round_ = true;
    return run_.now();
  }

  Run& run_;

 private:
  friend class Cores;

  void wake_at(Time time);
  void on_alarm();
  // Returns the length of the turn.
  Duration begin_turn();
  void end_turn();

  Cores& cores_;
  std::uint32_t slowdown_;
  std::shared_ptr<Process*> self_ = std::make_shared<Process*>(this);
  Time alarm_ = kNever;
  Time resumed_at_ = Time::min();
  bool is_paused_ = false;

  bool wants_core_ = false;  // It is in the queue, or on a core.
  bool was_asleep_ = false;
  bool was_woken_ = false;  // Since its round began.
  bool is_in_round_ = false;
  Time round_due_;
  Time deadline_ = kNever;
  Duration debt_{};  // For work that is done, and whose time has yet to pass.
  Duration share_{};
  Duration cpu_time_{};
};

}  // namespace plasmid::sim
