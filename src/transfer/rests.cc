#include "transfer/rests.h"

#include <algorithm>
#include <utility>

namespace plasmid {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kRememberFor = std::chrono::seconds(1);
constexpr Seconds kSampleLength{0.2};

constexpr Duration kLongestRest = std::chrono::milliseconds(40);
constexpr double kMostBytesInRest = 512 * kKiB;

// Of a slow link. The extra is left out as far as the whole window would be a long queue in front
// of every message: on a very slow link, the usual one covers the rests by itself.
constexpr double kUsualWindow = 600 * kKiB;
constexpr double kExtraWindow = 840 * kKiB;
constexpr Seconds kLongQueue{0.2};

}  // namespace

void Rests::note_tempo(wire::Tempo tempo, Time granted) {
  if (tempo == wire::Tempo::kFast) heard_fast_ = granted;
  if (tempo == wire::Tempo::kResting) heard_resting_ = granted;
}

void Rests::note_totals(std::uint64_t sent, std::uint64_t received) {
  const Seconds elapsed = context_.now - sampled_at_;
  if (elapsed < kSampleLength) return;
  sampled_at_ = context_.now;
  const std::uint64_t bytes =
      std::max(sent - std::exchange(sent_, sent), received - std::exchange(received_, received));
  steady_rate_ = std::max(static_cast<double>(bytes) / elapsed.count(), 0.9 * steady_rate_);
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
  const double spare = (steady_rate_ * kLongQueue.count()) - kUsualWindow;
  extra_window_ = static_cast<std::uint64_t>(std::clamp(spare, 0.0, kExtraWindow));
}

}  // namespace plasmid
