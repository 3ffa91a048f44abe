#include "transfer/flow/copied_pieces.h"

namespace plasmid {
namespace {

// Linux delays the acknowledgement of a short segment by 40 ms.
constexpr Duration kAcknowledgedWithin = std::chrono::milliseconds(50);

}  // namespace

void CopiedPieces::Backlog::add(Pin copy, std::uint64_t length, const SharedQueue::Place& place) {
  pins_.push_back(std::move(copy));
  bytes_ += Window::cost_of(length);
  all_.budget_.take(Direction::kSending, Window::cost_of(length));
  place_ = place;
  sent_at_ = all_.context_.now;
  look_at_ = sent_at_ + all_.pause();
  unlink();
  all_.unsettled_.push_back(*this);
}

void CopiedPieces::Backlog::on_copied(std::size_t pieces) {
  for (; pieces > 0 && !pins_.empty(); --pieces) pins_.pop_front();
}

// A peer that acknowledges what it cannot have read must not unpin it.
void CopiedPieces::Backlog::settle() {
  if (!is_linked() || !pins_.empty()) return;
  all_.budget_.give_back(Direction::kSending, std::exchange(bytes_, 0));
  all_.shared_queue_.on_passed(place_);
  in_flight_.reset();
  unlink();
}

Duration CopiedPieces::pause() const {
  return std::min(kAcknowledgedWithin, context_.length_of(1) / 2);
}

void CopiedPieces::flush() {
  const Duration patience = std::max(context_.length_of(1) / 2, 2 * kAcknowledgedWithin);
  while (!unsettled_.empty() && unsettled_.front().look_at_ <= context_.now) {
    Backlog& backlog = unsettled_.front();
    if (backlog.pins_.empty() && peers_.links().has_delivered_all(backlog.peer_)) {
      backlog.settle();
      continue;
    }
    backlog.look_at_ = context_.now + pause();
    unsettled_.push_back(take_front(unsettled_));
    if (backlog.in_flight_ || context_.now - backlog.sent_at_ < patience) continue;
    backlog.in_flight_.emplace(peers_, detector_, backlog.peer_);
    distrust(backlog.peer_);
  }
}

// A busy node looks in passing, and is never woken for it.
Time CopiedPieces::deadline() const {
  return unsettled_.empty() ? kNever : unsettled_.front().look_at_ + pause();
}

}  // namespace plasmid
