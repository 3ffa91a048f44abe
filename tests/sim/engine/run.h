// What all parts of one seed's run share: its dice, its clock, its trace and its verdict.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "sim/engine/dice.h"
#include "sim/engine/scenario.h"

namespace plasmid::sim {

class Run {
 public:
  using Action = std::function<void()>;

  Run(std::uint64_t seed, bool prints_trace)
      : dice(seed), scenario(Scenario::draw(seed, dice)), prints_trace_(prints_trace) {}
  Run(std::uint64_t seed, Scenario given, bool prints_trace)
      : dice(seed), scenario(std::move(given)), prints_trace_(prints_trace) {}

  Time now() const { return now_; }
  void at(Time time, Action action);
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }

  // These run events in order, and stop for good at the first violation.
  void advance(Duration length);
  // False if `done`, which is asked once a tick, did not come to hold within `limit`.
  bool advance_until(const std::function<bool()>& done, Duration limit);

  bool prints_trace() const { return prints_trace_; }
  template <class... Arguments>
  void note(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
    if (prints_trace_) print(fmt::format(text, std::forward<Arguments>(arguments)...));
  }

  // Covers the time of every event, and whatever else is given here.
  std::uint64_t trace_hash() const { return hash_; }
  void hash(std::uint64_t value) { hash_ = (std::rotl(hash_, 23) ^ value) * 0x9e3779b97f4a7c15; }

  // `rule` starts with the line of docs/guarantees.md that it holds, if there is one.
  template <class... Arguments>
  void violate(std::string_view rule, fmt::format_string<Arguments...> text,
               Arguments&&... arguments) {
    if (!violation_.empty()) return;
    violation_ =
        fmt::format("[{}] {}", rule, fmt::format(text, std::forward<Arguments>(arguments)...));
    note("VIOLATION {}", violation_);
  }
  const std::string& violation() const { return violation_; }
  std::uint64_t events() const { return events_; }

  Dice dice;
  const Scenario scenario;

 private:
  struct Event {
    Time time;
    std::uint64_t order;
    Action action;
  };

  static bool is_later(const Event& one, const Event& other);
  void print(const std::string& line) const;

  bool prints_trace_;
  Time now_{std::chrono::seconds(1000)};
  std::vector<Event> heap_;
  std::uint64_t scheduled_ = 0;
  std::uint64_t events_ = 0;
  std::uint64_t hash_ = 0;
  std::string violation_;
};

// For traces and violations.
inline double seconds(Duration length) { return std::chrono::duration<double>(length).count(); }
inline double seconds(Time time) { return seconds(time.time_since_epoch()); }

}  // namespace plasmid::sim
