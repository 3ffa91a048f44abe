#include "transfer/leads.h"

#include <algorithm>

namespace plasmid {
namespace {

// A lead of one block, or of a few turns, is no more than round robin gives.
constexpr std::uint64_t kLeastLead = 512 * kKiB;
constexpr std::uint64_t kMostLead = kMiB;
// A link that delivers this much of its best rate counts as full.
constexpr double kFull = 0.75;
// A sample is long enough for acknowledgements that come in bursts to even out.
constexpr std::uint64_t kLeastSampleBytes = 512 * kKiB;
constexpr Duration kShortestSample = std::chrono::milliseconds(20);
// Nobody is held before the first, and on a fast link a lead builds up sooner than that.
constexpr Duration kShortestFirstSample = std::chrono::milliseconds(2);
// Then one sample is taken with nobody held, since the link may be able to carry more by now.
constexpr std::uint32_t kMostHeldSamples = 16;
// Each excuse is four times as long as the last, so a slow destination soon costs the others about
// one part in the greater of these.
constexpr std::uint64_t kFewestWindowsExcused = 4;
constexpr std::uint64_t kMostWindowsExcused = 64;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void Leads::join(PeerId peer) {
  if (received_.contains(peer) || excused_.contains(peer)) return;
  if (places_.empty()) {
    bytes_per_second_ = wasted_ = 0;
    sample_bytes_ = 0;
    if (excused_.empty()) windows_excused_ = 0;
  }
  received_.emplace(peer, last());
  places_.emplace(last(), peer);
}

void Leads::leave(PeerId peer) {
  const std::uint64_t* received = find_in(received_, peer);
  if (received == nullptr) return;
  places_.erase({*received, peer});
  held_.erase({*received, peer});
  received_.erase(peer);
}

void Leads::advance(PeerId peer, std::uint64_t bytes) {
  std::uint64_t* received = find_in(received_, peer);
  if (received == nullptr) return;
  if (held_.erase({*received, peer}) > 0) held_.emplace(*received + bytes, peer);
  auto place = places_.extract({*received, peer});
  place.value().first = *received += bytes;
  places_.insert(std::move(place));
}

void Leads::on_delivered(PeerId peer, std::uint64_t bytes) {
  if (places_.empty()) return;
  advance(peer, bytes);
  count_waste();
  quiet_since_ = context_.now;
  wasted_ = std::max(wasted_ - static_cast<double>(bytes), 0.0);
  excused_for_ -= std::min(excused_for_, bytes);
  if (excused_for_ == 0 && !excused_.empty()) excused_.clear();

  // The wait for the first delivery says nothing of the rate.
  if (bytes_per_second_ < 1 && sample_bytes_ == 0) sample_start_ = context_.now;
  sample_bytes_ += bytes;
  const Duration elapsed = context_.now - sample_start_;
  const Duration shortest = bytes_per_second_ < 1 ? kShortestFirstSample : kShortestSample;
  if (sample_bytes_ < kLeastSampleBytes || elapsed < shortest) return;
  const double sample = static_cast<double>(std::exchange(sample_bytes_, 0)) / seconds(elapsed);
  bytes_per_second_ = std::max(sample, bytes_per_second_ * (sample_was_held_ ? 1 : 0.875));
  held_samples_ = sample_was_held_ ? held_samples_ + 1 : 0;
  is_probing_ = held_samples_ == kMostHeldSamples;
  sample_was_held_ = !held_.empty() && !is_probing_;
  sample_start_ = context_.now;
}

bool Leads::hold(PeerId peer) {
  const std::uint64_t* received = find_in(received_, peer);
  if (received == nullptr || bytes_per_second_ < 1 || !is_ahead(*received)) return false;
  count_waste();
  if (held_.empty()) quiet_since_ = context_.now;
  held_.emplace(*received, peer);
  sample_was_held_ = true;
  return true;
}

void Leads::count_waste() {
  const Duration elapsed = context_.now - std::exchange(counted_at_, context_.now);
  if (!held_.empty()) wasted_ += kFull * bytes_per_second_ * seconds(elapsed);
}

std::vector<PeerId> Leads::release(std::uint64_t window, Duration patience) {
  most_ = std::clamp(window / 2, kLeastLead, kMostLead);
  // The link must not seem idle merely between the acknowledgements of two large pieces.
  window = std::max(window, kLeastSampleBytes);
  count_waste();
  std::vector<PeerId> released;
  while (!held_.empty()) {
    if (!is_ahead(held_.begin()->first)) {
      released.push_back(held_.extract(held_.begin()).value().second);
    } else if (wasted_ >= static_cast<double>(window) || context_.now >= quiet_since_ + patience) {
      excuse_laggards(window);
    } else {
      break;
    }
  }
  deadline_ = kNever;
  if (!held_.empty()) {
    const std::chrono::duration<double> left((static_cast<double>(window) - wasted_) /
                                             (kFull * bytes_per_second_));
    deadline_ = std::min(context_.now + std::chrono::ceil<std::chrono::milliseconds>(left),
                         quiet_since_ + patience);
  }
  return released;
}

// Those that could use the link have caught up with the leaders by now.
void Leads::excuse_laggards(std::uint64_t window) {
  const std::uint64_t behind = held_.begin()->first - (most_ / 2);
  while (last() < behind) {
    const PeerId laggard = places_.begin()->second;
    leave(laggard);
    excused_.insert(laggard);
  }
  windows_excused_ = std::clamp(4 * windows_excused_, kFewestWindowsExcused, kMostWindowsExcused);
  excused_for_ = windows_excused_ * window;
  wasted_ = 0;
  quiet_since_ = context_.now;
}

}  // namespace plasmid
