#pragma once

#include <memory>

#include "sim/engine/run.h"

namespace plasmid::sim {

// Something that sleeps until it is woken or its deadline comes, unless it is paused or destroyed.
class Process {
 public:
  explicit Process(Run& run) : run_(run) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  // Not at once, so that some steps have several events to deal with.
  void wake() {
    if (!is_paused_) wake_at(run_.now() + run_.dice.spread(Duration(1000), Duration(200'000)));
  }

  bool is_paused() const { return is_paused_; }
  void pause() { is_paused_ = true; }
  void resume() {
    is_paused_ = false;
    wake();
  }

 protected:
  ~Process() = default;

  // Returns its next deadline.
  virtual Time step() = 0;

  Run& run_;

 private:
  void wake_at(Time time) {
    if (time >= alarm_) return;
    alarm_ = time;
    run_.at(time, [process = std::weak_ptr(self_)] {
      if (const auto alive = process.lock()) (*alive)->on_alarm();
    });
  }

  void on_alarm() {
    if (alarm_ > run_.now()) return;
    alarm_ = kNever;
    if (is_paused_) return;
    const Time deadline = step();
    deadline <= run_.now() ? wake() : wake_at(deadline);
  }

  std::shared_ptr<Process*> self_ = std::make_shared<Process*>(this);
  Time alarm_ = kNever;
  bool is_paused_ = false;
};

}  // namespace plasmid::sim
