#include "os/exit_delay.h"

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <thread>
#include <tuple>

namespace plasmid::os {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(2);

std::atomic<std::uint64_t> delays = 0;
std::atomic<Duration> longest_patience{};
std::atomic<bool> has_progressed = false;
std::atomic<bool> is_exiting = false;

// Sleeps are counted instead of time, so that a pause of this process is not taken for a stall.
void wait_for_delays() {
  is_exiting = true;
  for (Duration stalled{}; delays > 0 && stalled < longest_patience.load();) {
    std::this_thread::sleep_for(kLookEvery);
    stalled = has_progressed.exchange(false) ? Duration() : stalled + kLookEvery;
  }
}

}  // namespace

ExitDelay::ExitDelay(Duration patience) : is_counted_(!is_exiting) {
  if (!is_counted_) return;
  static std::atomic<bool> is_registered = false;
  if (!is_registered.exchange(true)) std::ignore = std::atexit(wait_for_delays);
  if (patience > longest_patience.load()) longest_patience = patience;
  ++delays;
}

ExitDelay::~ExitDelay() {
  if (is_counted_) --delays;
}

void ExitDelay::note_progress() { has_progressed = true; }

void ExitDelay::forget_all() { delays = 0; }

}  // namespace plasmid::os
