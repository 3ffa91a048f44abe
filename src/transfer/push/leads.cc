#include "transfer/push/leads.h"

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
// A destination that keeps up for this many of the allowed leads starts afresh.
constexpr std::uint64_t kLeadsToRecover = 4;

}  // namespace

void Leads::join(PeerId peer) {
  begin_backlog(peer);
  add_place_unless_excused(peer);
}

void Leads::add_place_unless_excused(PeerId peer) {
  const Excuse* excuse = find_in(excuses_, peer);
  if (received_.contains(peer) || (excuse != nullptr && delivered_ < excuse->until)) return;
  if (places_.empty()) {
    bytes_per_second_ = wasted_ = 0;
    sample_bytes_ = 0;
    last_sample_ = {};
  }
  received_.emplace(peer, last());
  places_.emplace(last(), peer);
}

// A slow destination that is sent one push at a time would otherwise hold the others back for each.
void Leads::begin_backlog(PeerId peer) {
  Excuse* excuse = find_in(excuses_, peer);
  if (excuse == nullptr || excuse->left_at == kNever) return;
  if (context_.now - std::exchange(excuse->left_at, kNever) > context_.length_of(1)) {
    excuses_.erase(peer);
  } else if (!excuse->was_tried_afresh) {
    *excuse = {.was_tried_afresh = true};
  }
}

void Leads::leave(PeerId peer) {
  if (Excuse* excuse = find_in(excuses_, peer)) {
    excuse->left_at = std::min(excuse->left_at, context_.now);
  }
  remove_place(peer);
}

void Leads::on_reset(PeerId peer) {
  excuses_.erase(peer);
  remove_place(peer);
}

void Leads::remove_place(PeerId peer) {
  const std::uint64_t* received = find_in(received_, peer);
  if (received == nullptr) return;
  places_.erase({*received, peer});
  stop_holding(peer);
  received_.erase(peer);
}

void Leads::stop_holding(PeerId peer) {
  const std::uint64_t* awaited = find_in(awaited_, peer);
  if (awaited == nullptr) return;
  held_.erase({*awaited, peer});
  awaited_.erase(peer);
}

void Leads::advance(PeerId peer, std::uint64_t bytes) {
  std::uint64_t* received = find_in(received_, peer);
  if (received == nullptr) return;
  auto place = places_.extract({*received, peer});
  place.value().first = *received += bytes;
  places_.insert(std::move(place));
  Excuse* excuse = find_in(excuses_, peer);
  if (excuse == nullptr) return;
  excuse->kept_up += bytes;
  if (excuse->kept_up >= kLeadsToRecover * most_) excuses_.erase(peer);
}

void Leads::on_delivered(PeerId peer, std::uint64_t bytes) {
  if (places_.empty()) return;
  advance(peer, bytes);
  count_waste();
  quiet_since_ = context_.now;
  wasted_ = std::max(wasted_ - static_cast<double>(bytes), 0.0);
  delivered_ += bytes;
  measure(bytes);
  // Its next grant could be long in coming, since a receiver sends none while many are overdue.
  const Excuse* excuse = find_in(excuses_, peer);
  if (excuse != nullptr && excuse->left_at == kNever) add_place_unless_excused(peer);
}

// Acknowledgements that were late come in a burst, so each sample is pooled with the one before.
// A rate that the link cannot reach would make every hold seem to waste it.
void Leads::measure(std::uint64_t bytes) {
  // The wait for the first delivery says nothing of the rate.
  if (bytes_per_second_ < 1 && sample_bytes_ == 0) sample_start_ = context_.now;
  sample_bytes_ += bytes;
  const Duration elapsed = context_.now - sample_start_;
  const Duration shortest = bytes_per_second_ < 1 ? kShortestFirstSample : kShortestSample;
  if (sample_bytes_ < kLeastSampleBytes || elapsed < shortest) return;
  const auto [bytes_before, time_before] = std::exchange(last_sample_, {sample_bytes_, elapsed});
  const double sample = static_cast<double>(bytes_before + std::exchange(sample_bytes_, 0)) /
                        in_seconds(time_before + elapsed);
  bytes_per_second_ = std::max(sample, bytes_per_second_ * (sample_was_held_ ? 1 : 0.875));
  held_samples_ = sample_was_held_ ? held_samples_ + 1 : 0;
  is_probing_ = held_samples_ == kMostHeldSamples;
  sample_was_held_ = !held_.empty() && !is_probing_;
  sample_start_ = context_.now;
}

// What is on its way to a leader will add to its lead. So the two together may not exceed a window.
bool Leads::hold(PeerId peer, std::uint64_t in_flight) {
  const std::uint64_t* received = find_in(received_, peer);
  if (received == nullptr || bytes_per_second_ < 1) return false;
  const std::uint64_t allowed = std::min(most_, window_ - std::min(window_, in_flight));
  const std::uint64_t awaited = *received - std::min(*received, allowed);
  if (!must_wait_for(awaited)) return false;
  count_waste();
  if (held_.empty()) quiet_since_ = context_.now;
  stop_holding(peer);
  awaited_.emplace(peer, awaited);
  held_.emplace(awaited, peer);
  sample_was_held_ = true;
  return true;
}

void Leads::count_waste() {
  const Duration elapsed = context_.now - std::exchange(counted_at_, context_.now);
  if (!held_.empty()) wasted_ += kFull * bytes_per_second_ * in_seconds(elapsed);
}

std::vector<PeerId> Leads::release(std::uint64_t window, Duration patience) {
  most_ = std::clamp(window / 2, kLeastLead, kMostLead);
  // The link must not seem idle merely between the acknowledgements of two large pieces.
  window = std::max(window, kLeastSampleBytes);
  window_ = window;
  count_waste();
  std::vector<PeerId> released;
  while (!held_.empty()) {
    if (!must_wait_for(held_.begin()->first)) {
      stop_holding(released.emplace_back(held_.begin()->second));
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
  const auto [awaited, leader] = *held_.begin();
  const std::uint64_t behind = std::min(awaited + (most_ / 2), received_.at(leader));
  while (last() < behind) {
    const PeerId laggard = places_.begin()->second;
    remove_place(laggard);
    Excuse& excuse = excuses_[laggard];
    const auto windows = std::clamp(4 * excuse.windows, kFewestWindowsExcused, kMostWindowsExcused);
    excuse.windows = windows;
    excuse.until = delivered_ + (windows * window);
    excuse.kept_up = 0;
    if (windows < kMostWindowsExcused) continue;
    if (longest_until_ <= delivered_) longest_until_ = excuse.until;
    excuse.until = longest_until_;
  }
  wasted_ = 0;
  quiet_since_ = context_.now;
}

}  // namespace plasmid
