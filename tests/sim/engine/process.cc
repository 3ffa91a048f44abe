#include "sim/engine/process.h"

#include "sim/engine/costs.h"

namespace plasmid::sim {

void Process::wake() {
  if (is_paused_) return;
  if (!run_.scenario.has_finite_cores()) {
    // Not at once, so that some rounds have several events to deal with.
    return wake_at(run_.now() + run_.dice.spread(Duration(1000), Duration(200'000)));
  }
  was_woken_ = true;
  if (std::exchange(wants_core_, true)) return;
  was_asleep_ = true;
  round_due_ = run_.now();
  cores_.enqueue(self_, share_);
}

void Process::wake_at(Time time) {
  if (time >= alarm_) return;
  alarm_ = time;
  run_.at(time, [process = std::weak_ptr(self_)] {
    if (const auto alive = process.lock()) (*alive)->on_alarm();
  });
}

void Process::on_alarm() {
  if (alarm_ > run_.now()) return;
  alarm_ = kNever;
  if (is_paused_) return;
  const Time deadline = run_.scenario.has_finite_cores() ? deadline_ : step();
  deadline <= run_.now() ? wake() : wake_at(deadline);
}

Duration Process::begin_turn() {
  if (is_paused_) return {};
  if (debt_ == Duration{}) {
    if (std::exchange(was_asleep_, false)) spend(costs::kWakeup);
    if (!std::exchange(is_in_round_, false)) {
      was_woken_ = false;
      spend(costs::kRound);
    }
    deadline_ = step();
  }
  // The last turn may be longer, or each step that just overran would wait for the queue twice.
  const Duration turn = debt_ < 2 * Cores::kSlice ? debt_ : Cores::kSlice;
  debt_ -= turn;
  share_ += turn;
  cpu_time_ += turn;
  return turn;
}

void Process::end_turn() {
  const bool is_round_over = debt_ == Duration{} && !is_in_round_;
  if (is_round_over) round_due_ = run_.now();
  wants_core_ = !is_paused_ && (!is_round_over || was_woken_ || deadline_ <= run_.now());
  if (wants_core_) return cores_.enqueue(self_, share_);
  if (deadline_ == kNever || is_paused_) return;
  // As epoll_wait does.
  wake_at(run_.now() + std::chrono::ceil<std::chrono::milliseconds>(deadline_ - run_.now()));
}

}  // namespace plasmid::sim
