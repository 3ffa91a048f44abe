#include "transfer/flow/credits.h"

namespace plasmid {
namespace {

// Credit for less than a whole batch spares no frame. So with many senders, some get none.
constexpr std::uint64_t kLeastCredit = 128 * kKiB;

}  // namespace

Credits::Account::~Account() { release(lent_); }

void Credits::Account::release(std::uint64_t bytes) {
  lent_ -= bytes;
  all_.budget_.set_lent(all_.budget_.lent() - bytes);
  if (lent_ > 0 || !is_linked()) return;
  unlink();
  --all_.count_;
}

bool Credits::Account::spend(std::uint64_t size) {
  if (wire::credit_for(size) > unspent_) return false;
  unspent_ -= wire::credit_for(size);
  return true;
}

bool Credits::Account::on_credited(const wire::Credited& said) {
  if (said.returned > unspent_) return false;
  unspent_ -= said.returned;
  release(said.returned);
  heard_at_ = std::min(Time(Duration(std::max<std::int64_t>(said.sent, 0))), all_.context_.now);
  round_trip_ = all_.context_.now - heard_at_ - std::chrono::microseconds(said.held_us);
  return true;
}

void Credits::Account::on_landed(std::uint64_t size) {
  release(wire::credit_for(size));
  all_.round_trip_ = round_trip_;
  all_.in_flight_ = all_.in_flight() + size;
  all_.landed_at_ = all_.context_.now;
}

// With steady arrivals this comes to their rate times their round trip, as in Little's law.
std::uint64_t Credits::in_flight() const {
  const Duration since = context_.now - landed_at_;
  if (since >= round_trip_) return 0;
  const double left = 1 - (in_seconds(since) / in_seconds(round_trip_));
  return static_cast<std::uint64_t>(static_cast<double>(in_flight_) * left);
}

void Credits::Account::note_lack(std::uint64_t size) {
  wanted_ =
      std::min(wanted_ + wire::credit_for(std::min(size, wire::kMostCredit)), wire::kMostCredit);
}

// Even no more bytes are news, since they date the leases of the next pieces.
void Credits::Account::top_up(bool link_has_room) {
  // Its lack meanwhile is no sign that it needs more.
  if (!link_has_room) wanted_ = std::min(wanted_, kLeastCredit);
  if (!link_has_room || wanted_ == 0) return;
  const std::uint64_t fair = all_.pool() / (all_.count_ + 1);
  const std::uint64_t whole = std::max(std::min(wanted_, fair), kLeastCredit);
  std::uint64_t more = whole - std::min(whole, lent_);
  if (!all_.can_lend(more)) {
    all_.recall_one();
    more = 0;
  }
  if (lent_ + more == 0) return;
  if (!is_linked()) ++all_.count_;
  unlink();
  all_.accounts_.push_back(*this);
  used_at_ = all_.context_.now;
  lent_ += more;
  unspent_ += more;
  all_.budget_.set_lent(all_.budget_.lent() + more);
  all_.peers_.send_with_next(
      peer_, wire::Credit{used_at_.time_since_epoch().count(), static_cast<std::uint32_t>(more)});
}

std::uint64_t Credits::pool() const {
  return (budget_.half() - std::min(budget_.half(), Budget::kSmallest / 2)) / 2;
}

bool Credits::can_lend(std::uint64_t bytes) const {
  return budget_.lent() + bytes <= pool() &&
         budget_.leaves_room_for_block(Direction::kReceiving, bytes);
}

// A recall costs two frames, so senders that take turns must not cause one each time.
void Credits::recall_one() {
  if (accounts_.empty() || context_.now - accounts_.front().used_at_ < context_.settings.timeout)
    return;
  Account& idle = take_front(accounts_);
  accounts_.push_back(idle);
  idle.used_at_ = context_.now;
  idle.wanted_ = 0;
  peers_.send(idle.peer_, wire::Credit{context_.now.time_since_epoch().count(), 0, 1});
}

}  // namespace plasmid
