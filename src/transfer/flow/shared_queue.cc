#include "transfer/flow/shared_queue.h"

namespace plasmid {

// A piece that another has overtaken was late for reasons of its own peer. One that is in time may
// have been sent into a short queue, and then measures too little. It may also have passed a shaper
// in its first burst, and measure far too much, so the limit at most doubles in a round trip.
void SharedQueue::on_acknowledged(const Place& place, Duration latency, Duration interval) {
  constexpr Duration kShortest = std::chrono::microseconds(100);  // Keeps the ratio finite.
  const bool is_late = latency > interval;
  if (is_late && place.position < acknowledged_) return;
  acknowledged_ = std::max(acknowledged_, place.position);
  passed_ = std::max(passed_, place.position);
  const double round_trips = std::chrono::duration<double>(interval) / std::max(latency, kShortest);
  const auto deliverable =
      static_cast<std::uint64_t>(static_cast<double>(place.queued) * std::min(round_trips, 2.0));
  limit_ = std::max(deliverable, is_late ? kLeast : limit_);
}

}  // namespace plasmid
