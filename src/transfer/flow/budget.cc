#include "transfer/flow/budget.h"

#include <utility>

namespace plasmid {
namespace {

using std::chrono::milliseconds;

// With fewer pieces than this in flight, one late piece leaves the link idle.
constexpr std::uint64_t kFewestPieces = 12;
constexpr std::uint64_t kSmallestWindow = 512 * kKiB;

// Beyond the round trip, a window covers the time for which either end may be busy elsewhere.
constexpr Duration kSlack = milliseconds(8);
// A sender's window is shorter than a receiver's. Otherwise readers would run out of grants, and
// their windows would decide their shares of the sender's link, instead of its round robin.
constexpr Duration kSendingSlack = milliseconds(3);
// On a fast link, its pieces queue in the switch behind those of its readers' swarms.
constexpr Duration kFastSendingSlack = milliseconds(5);
// Several sources need little slack, since the others keep the link full while one is busy. On a
// fast link, a piece also waits for threads at both ends, and for the pieces that they are on.
constexpr Duration kSwarmSlack = milliseconds(1);
constexpr Duration kFastSwarmSlack = milliseconds(2);
// A peer that takes longer than this to answer is busy.
constexpr Duration kPrompt = milliseconds(3);
// Slack is queueing, in the switch and in the sockets, and a lone read waits behind it. So after
// lone reads, windows have only this much.
constexpr Duration kShortSlack = std::chrono::microseconds(500);
constexpr Duration kShortForEachRead = milliseconds(20);
constexpr Duration kShortAtMost = milliseconds(500);
// Beyond this many bytes a second, several threads take turns at a node, and so little slack would
// halve the rate.
constexpr double kFastLink = 1.5e9;
// A peer that seems farther than this is more likely busy.
constexpr Duration kFarthest = milliseconds(10);
constexpr Duration kSampleLength = milliseconds(10);
constexpr Duration kLeastPatience = milliseconds(20);

Duration short_slack(double rate) { return rate > kFastLink ? kSendingSlack : kShortSlack; }

// No window takes more, so that a few stalled peers cannot use up the ceiling. On the fastest links
// a quarter would not cover the slack, and threads would wait for each other's grants.
std::uint64_t largest_window(const Budget& budget, Direction direction, double rate) {
  constexpr double kFastestLinks = 3.5e9;
  const bool needs_more = rate > (direction == Direction::kSending ? kFastLink : kFastestLinks);
  return budget.half() / (needs_more ? 2 : 4);
}

}  // namespace

void Budget::note_delivery(Direction direction, std::uint64_t bytes, Time now) {
  Samples& samples = samples_[static_cast<int>(direction)];
  samples.bytes += bytes;
  if (now - samples.start < kSampleLength) return;
  const double rate = static_cast<double>(samples.bytes) / in_seconds(now - samples.start);
  // One sample could be a slower link's backlog, read at a stroke.
  link_rate_ = std::max(link_rate_, std::min(rate, std::ranges::min(samples.last_rates)));
  samples = {now, 0, {rate, samples.last_rates[0]}};
}

void Window::note_lone_read() {
  Time& until = budget_.short_until_;
  until = std::min(std::max(until, context_.now) + kShortForEachRead, context_.now + kShortAtMost);
}

std::uint64_t Window::size() const {
  if (context_.now < budget_.short_until_) return size_with(short_slack(budget_.link_rate_));
  if (direction_ == Direction::kReceiving) return size_with(kSlack);
  return size_with(budget_.link_rate_ > kFastLink ? kFastSendingSlack : kSendingSlack);
}

// The rate times the round trip and the slack. `least_latency_` is that of the nearest peer ever
// heard from, so distant peers need a term of their own.
std::uint64_t Window::size_with(Duration slack) const {
  const double for_near =
      kSmallestWindow + (bytes_per_second_ * in_seconds(slack + 2 * least_latency_));
  const double for_far = (3 * bytes_under_way_) + (bytes_per_second_ * in_seconds(slack));
  const auto usual = static_cast<std::uint64_t>(std::max(for_near, for_far));
  return std::min(
      {usual, largest_window(budget_, direction_, bytes_per_second_), limit_.value_or(usual)});
}

// A window may exceed its size in order to hold kFewestPieces, but a sender's by only a quarter.
// With more in flight, a destination of small objects could not grant enough to keep its share.
bool Window::has_room() const {
  if (limit_) return bytes_ < size() && bytes_ + late_bytes_ < 2 * size();
  if (count_ + late_count_ >= 2 * kFewestPieces && late_count_ > 0 &&
      bytes_ + late_bytes_ >= 2 * size())
    return false;
  if (bytes_ < size()) return true;
  if (direction_ == Direction::kSending && bytes_ >= size() * 5 / 4) return false;
  return count_ < kFewestPieces && bytes_ < largest_window(budget_, direction_, bytes_per_second_);
}

// A piece larger than the whole ceiling goes alone. That takes an object of over 28 GiB.
bool Window::is_under_ceiling(std::uint64_t length) const {
  return budget_.used(direction_) == 0 ||
         budget_.promised(direction_) + cost_of(length) <= budget_.half();
}

// A grant, a piece and an ack, with their wakeups, cost as much CPU as 64 KiB of payload. That
// matters only when peers are slow to answer: asking hundreds at once then adds to their load.
std::uint64_t Window::cost_of_exchange() const { return usual_latency_ > kPrompt ? 64 * kKiB : 0; }

// A swarm's members queue for the same sources, so each one's rate follows its share. A share that
// followed that rate in turn would leave one member far behind, so it follows the link's best.
std::uint64_t Window::size_in_swarm() const {
  const double rate = std::max(bytes_per_second_, budget_.link_rate_);
  const auto for_link =
      kSmallestWindow + static_cast<std::uint64_t>(
                            rate * in_seconds(rate > kFastLink ? kFastSwarmSlack : kSwarmSlack));
  return std::max(size_with(kShortSlack), std::min(for_link, size()));
}

std::uint64_t Window::pieces_of(std::uint64_t length, std::size_t peers) const {
  const std::uint64_t bytes = peers > 1 ? size_in_swarm() : size();
  return std::max(kFewestPieces, bytes / cost_of(length));
}

// `usual_latency_` follows the smallest pieces. A sender's large pieces take longer, since they
// share the link, so a sender also allows for the time to drain its window. A link that has been
// idle measures as slow, so its fastest piece counts too, and the allowance is capped.
Duration Window::patience() const {
  Duration patience = std::max(4 * usual_latency_, kLeastPatience);
  const double rate = std::max(bytes_per_second_, fastest_piece_);
  if (direction_ == Direction::kSending && rate >= 1) {
    const std::chrono::duration<double> to_drain(static_cast<double>(size()) / rate);
    patience =
        std::clamp(std::chrono::duration_cast<Duration>(6 * to_drain), patience, 4 * patience);
  }
  return std::min(patience, context_.length_of(kBriefly));
}

Time Window::deadline() const {
  const Time overdue = charges_.empty() ? kNever : charges_.front().since_ + patience();
  return std::min(overdue, late_deadline());
}

Time Window::late_deadline() const {
  return late_.empty() ? kNever : late_.front().since_ + context_.length_of(kConnectWithin);
}

// While overdue pieces keep landing, their peers have not stalled: the receiver's own link is
// dropping packets, and asking yet more peers would make that worse.
void Window::expire(OwnLink* own_link) {
  while (late_deadline() <= context_.now) leave(late_.front());
  const bool is_congested = direction_ == Direction::kReceiving &&
                            last_late_delivery_ > context_.now - context_.length_of(kAskAfter);
  while (!charges_.empty() && charges_.front().since_ + patience() <= context_.now) {
    Charge& charge = charges_.front();
    leave(charge);
    charge.is_overdue_ = true;
    unblamed_.push_back(charge);
    late_bytes_ += charge.bytes_in_window_;
    ++late_count_;
  }
  while (!unblamed_.empty()) {
    const Time overdue_at = unblamed_.front().since_ + (patience() / 2);
    if (own_link != nullptr && !own_link->has_worked_since(overdue_at)) {
      if (!has_room()) own_link->may_blame(overdue_at);
      // The next latencies will be the stall's and its queue's, and must not pass for distance.
      if (own_link->is_stalled()) least_latency_ = std::min(least_latency_, own_link->round_trip());
      return;
    }
    is_congested ? late_.push_back(take_front(unblamed_)) : leave(unblamed_.front());
  }
}

void Window::leave(Charge& charge) {
  charge.unlink();
  (charge.is_overdue_ ? late_bytes_ : bytes_) -= charge.bytes_in_window_;
  --(charge.is_overdue_ ? late_count_ : count_);
}

void Window::measure(std::uint64_t bytes, Duration latency, Duration distance) {
  least_latency_ = std::min(least_latency_, latency);
  // Quick to fall and slow to rise, so that it follows the healthy peers.
  usual_latency_ += (latency - usual_latency_) / (latency < usual_latency_ ? 4 : 32);

  if (latency > Duration{}) {
    fastest_piece_ = std::max(fastest_piece_, static_cast<double>(bytes) / in_seconds(latency));
  }
  sample_bytes_ += bytes;
  sample_byte_seconds_ += static_cast<double>(bytes) * in_seconds(std::min(distance, kFarthest));
  const Duration elapsed = context_.now - sample_start_;
  if (elapsed < kSampleLength) return;
  const double sample = static_cast<double>(sample_bytes_) / in_seconds(elapsed);
  bytes_per_second_ = std::max(sample, bytes_per_second_ * 0.875);
  bytes_under_way_ = std::max(std::exchange(sample_byte_seconds_, 0) / in_seconds(elapsed),
                              bytes_under_way_ * 0.875);
  fastest_piece_ *= 0.875;
  sample_start_ = context_.now;
  sample_bytes_ = 0;
}

Charge::Charge(Window& window, std::uint64_t length, std::uint64_t surcharge)
    : window_(window),
      bytes_(Window::cost_of(length)),
      bytes_in_window_(bytes_ + surcharge),
      since_(window.context_.now),
      is_alone_(window.count_ == 0) {
  window.charges_.push_back(*this);
  window.bytes_ += bytes_in_window_;
  ++window.count_;
  window.budget_.take(window.direction_, bytes_);
}

void Charge::note_delivery(Distance& distance) {
  const Duration latency = window_.context_.now - since_;
  distance.note(latency, is_alone_);
  if (is_overdue_) window_.last_late_delivery_ = window_.context_.now;
  window_.budget_.note_delivery(window_.direction_, bytes_, window_.context_.now);
  window_.measure(bytes_in_window_, latency, distance.known());
}

Charge::~Charge() {
  if (is_linked()) window_.leave(*this);
  window_.budget_.give_back(window_.direction_, bytes_);
}

}  // namespace plasmid
