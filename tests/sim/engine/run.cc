#include "sim/engine/run.h"

#include <algorithm>

namespace plasmid::sim {
namespace {

// Some fifty times what the busiest seeds take.
constexpr std::uint64_t kMostEventsForNode = 500'000;

}  // namespace

bool Run::is_later(const Event& one, const Event& other) {
  return one.time != other.time ? one.time > other.time : one.order > other.order;
}

void Run::at(Time time, Action action) {
  heap_.push_back({std::max(time, now_), scheduled_++, std::move(action)});
  std::ranges::push_heap(heap_, is_later);
}

void Run::advance(Duration length) {
  const Time end = now_ + length;
  while (violation_.empty() && !heap_.empty() && heap_.front().time <= end) {
    std::ranges::pop_heap(heap_, is_later);
    const Event event = std::move(heap_.back());
    heap_.pop_back();
    now_ = event.time;
    hash(now_.time_since_epoch().count());
    event.action();
    if (++events_ > kMostEventsForNode * std::min<NodeId>(scenario.nodes, 100) &&
        !scenario.is_experiment) {
      violate("livelock", "{} events, and no end", events_);
    }
  }
  if (violation_.empty()) now_ = end;
}

bool Run::advance_until(const std::function<bool()>& done, Duration limit) {
  for (const Time end = now_ + limit; violation_.empty() && !done();) {
    if (now_ >= end) return false;
    const Time next = heap_.empty() ? end : std::min(heap_.front().time, end);
    advance(std::max(next - now_, scenario.tick()));
  }
  return true;
}

void Run::print(const std::string& line) const {
  fmt::print("{:.6f} {}\n", seconds(now_), line);
  std::fflush(stdout);  // The next event may crash.
}

}  // namespace plasmid::sim
