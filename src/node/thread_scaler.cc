#include "node/thread_scaler.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace plasmid {
namespace {

constexpr double kSaturated = 0.95;
// What the others may have to carry when one leaves. The gap keeps the number from swinging.
constexpr double kComfortable = 0.7;
constexpr double kWorthAThread = 0.25;  // Of what each of the others moved.

// A new thread often starts on the core of the one that it is to help.
constexpr int kReviewsToSettle = 2;
constexpr int kReviewsInTrial = 5;
// Then a thread has to earn its place again, since the traffic may have changed.
constexpr int kReviewsInTerm = 50;
constexpr Duration kRestAfterFailedTrial = std::chrono::seconds(1);

}  // namespace

std::size_t ThreadScaler::review(const Period& period, Time now) {
  const std::size_t threads = period.loads.size();
  const auto count = static_cast<double>(threads);
  const double total = std::reduce(period.loads.begin(), period.loads.end());
  if (threads > 1 && (total < kComfortable * (count - 1) || ++reviews_ > kReviewsInTerm)) {
    return change_to(threads - 1, 0);
  }
  if (threads > 1 && reviews_ <= kReviewsToSettle) return threads;
  total_rate_ += period.bytes_per_second;
  const bool pays = total_rate_ >= rate_to_beat_ * (reviews_ - kReviewsToSettle);
  if (!pays && reviews_ >= kReviewsInTrial) {
    too_many_ = threads;
    no_trial_before_ = now + kRestAfterFailedTrial;
    return change_to(threads - 1, 0);
  }

  const bool is_behind =
      std::ranges::max(period.loads) >= kSaturated && total > kComfortable * count;
  const double before = std::exchange(rate_when_behind_, is_behind ? period.bytes_per_second : 0);
  const bool has_use = threads < std::min(period.links, most_) &&
                       (threads + 1 < too_many_ || now >= no_trial_before_);
  if (!is_behind || before == 0 || !pays || !has_use) return threads;
  return change_to(threads + 1,
                   std::max(before, rate_when_behind_) * (1 + (kWorthAThread / count)));
}

std::size_t ThreadScaler::change_to(std::size_t threads, double rate_to_beat) {
  reviews_ = 0;
  total_rate_ = rate_when_behind_ = 0;
  rate_to_beat_ = rate_to_beat;
  return threads;
}

void deal(std::span<Share> links, std::size_t threads) {
  std::uint64_t total = 0;
  for (const Share& link : links) total += link.bytes;
  std::vector<std::uint64_t> loads(threads);
  std::vector<Share*> displaced;
  for (Share& link : links) {
    std::uint64_t& load = loads[link.thread];
    if (load == 0 || load + (link.bytes / 2) < total / threads) {
      load += link.bytes;
    } else {
      displaced.push_back(&link);
    }
  }
  for (Share* link : displaced) {
    link->thread = std::ranges::min_element(loads) - loads.begin();
    loads[link->thread] += link->bytes;
  }
}

}  // namespace plasmid
