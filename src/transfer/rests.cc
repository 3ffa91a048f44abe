#include "transfer/rests.h"

#include <algorithm>

namespace plasmid {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kRememberFor = std::chrono::seconds(1);

constexpr Duration kLongestRest = std::chrono::milliseconds(40);
constexpr double kMostBytesInRest = 512 * kKiB;

// About as much again as a slow link's usual window. On a very slow link that would be a long queue
// in front of every message, so there it is less.
constexpr double kExtraWindow = 840 * kKiB;
constexpr Seconds kLongestExtraQueue{0.15};

}  // namespace

void Rests::note_tempo(wire::Tempo tempo, Time granted) {
  if (tempo == wire::Tempo::kFast) heard_fast_ = granted;
  if (tempo == wire::Tempo::kResting) heard_resting_ = granted;
}

void Rests::review(const Window::Pace& pace, bool is_pushing) {
  longest_ = {};
  extra_window_ = 0;
  const Time lately = context_.now - kRememberFor;
  // A pusher's rests would add to every turn of its one window, and all its destinations wait for
  // that. A fast sender with many receivers looks like a slow link to each of them.
  if (is_pushing || pace.is_fast() || heard_fast_ > lately) return;

  const Seconds on_the_link(kMostBytesInRest / std::max(pace.bytes_per_second, 1.0));
  const auto most = std::min<Seconds>({on_the_link, kLongestRest, context_.length_of(1) / 10});
  longest_ = std::chrono::duration_cast<Duration>(crowding_ * most);

  // The window is the same however long the rests are, and whoever takes them. Among neighbours
  // with larger windows, a node would get less than its share and fall behind for good.
  if (!is_resting() && heard_resting_ <= lately) return;
  extra_window_ = static_cast<std::uint64_t>(
      std::min(kExtraWindow, pace.bytes_per_second * kLongestExtraQueue.count()));
}

}  // namespace plasmid
