#include "sim/cluster/tcp.h"

#include <algorithm>

#include "base/timeouts.h"
#include "os/tcp.h"

namespace plasmid::sim {
namespace {

using namespace std::chrono_literals;

// Linux's, which double with each try.
constexpr Duration kFirstSynRetry = 1s;
constexpr Duration kFirstRetransmission = 200ms;
constexpr Duration kKeepaliveRetry = 1s;

}  // namespace

Fabric::Fabric(Run& in, Outages& cuts)
    : run(in),
      outages(cuts),
      hosts(in.scenario.nodes + 1, {in.scenario.bytes_per_second, in.scenario.latency}) {}

std::shared_ptr<Socket> Socket::dial(Fabric& fabric, NodeId from, NodeId to,
                                     wire::Purpose purpose) {
  auto socket = std::make_shared<Socket>(fabric, from, to);
  socket->far_ = socket->unaccepted_ = std::make_shared<Socket>(fabric, to, from);
  socket->unaccepted_->far_ = socket;
  socket->purpose_ = purpose;
  socket->unaccepted_->purpose_ = as_accepted(purpose);
  socket->send_syn(kFirstSynRetry);
  return socket;
}

void Socket::hedge() { try_syn(); }

// False if it was lost.
bool Socket::try_syn() {
  if (state_ != State::kOpen || established_) return true;
  const Outages& outages = fabric_.outages;
  const bool is_refused = outages.is_refused(host_, far_host_);
  if (!is_refused && (outages.is_cut(host_, far_host_) || outages.is_cut(far_host_, host_)))
    return false;
  fabric_.run.after(host().latency + fabric_.hosts[far_host_].latency,
                    [self = shared_from_this(), is_refused] { self->on_syn_arrived(is_refused); });
  return true;
}

void Socket::send_syn(Duration retry_after) {
  if (try_syn()) return;
  fabric_.run.after(retry_after,
                    [self = shared_from_this(), retry_after] { self->send_syn(2 * retry_after); });
}

void Socket::on_syn_arrived(bool is_refused) {
  if (established_) return;
  const auto& accept = fabric_.hosts[far_host_].accept;
  was_refused_ = was_refused_ || (state_ == State::kOpen && (is_refused || !accept));
  if (state_ != State::kOpen || was_refused_) return abort();
  established_ = unaccepted_->established_ = true;
  established_at_ = moving_since_ = fabric_.run.now();
  accept(std::move(unaccepted_));
  transmit();
}

void Socket::notify() const {
  if (on_ready) on_ready();
}

std::uint64_t Socket::room() const {
  const std::uint64_t most = fabric_.run.scenario.socket_bytes;
  return most - std::min(buffered_, most);
}

void Socket::write(Bytes bytes, bool is_payload) {
  const auto copy = std::make_shared<const Buffer>(bytes.begin(), bytes.end());
  queue({copy, *copy, is_payload});
}

void Socket::write(const Memory& memory, Extent extent) {
  queue({memory, extent.of(*memory), true});
}

void Socket::close() {
  on_ready = nullptr;
  if (state_ != State::kOpen) return;
  state_ = State::kClosed;
  unread_.clear();
  queue({});
}

void Socket::abort() {
  if (std::exchange(state_, State::kBroken) != State::kBroken) await_keepalive();
  unsent_.clear();
  unread_.clear();
  notify();
}

// The far end's kernel probes a connection that has been idle.
void Socket::await_keepalive() {
  const Duration idle = os::idle_limit(unacknowledged_limit(fabric_.run.scenario.timeout));
  fabric_.run.after(fabric_.run.dice.up_to(idle), [far = far_] {
    if (const std::shared_ptr<Socket> socket = far.lock()) socket->abort();
  });
}

void Socket::keep_alive(bool is_wanted) {
  is_kept_alive_ = is_wanted;
  if (!has_idle_timer_) probe_if_idle();
}

void Socket::probe_if_idle() {
  has_idle_timer_ = is_kept_alive_ && state_ == State::kOpen;
  if (!has_idle_timer_) return;
  Run& run = fabric_.run;
  const Duration idle = os::short_idle_limit(unacknowledged_limit(run.scenario.timeout));
  if (heard_at_ + idle <= run.now()) {
    heard_at_ = run.now();
    const std::shared_ptr<Socket> far = far_.lock();
    const Outages& outages = fabric_.outages;
    if (outages.is_cut(host_, far_host_) || outages.is_cut(far_host_, host_)) {
      const Duration limit = unacknowledged_limit(run.scenario.timeout);
      const Time since = run.now() - std::min<Duration>(idle, limit - kKeepaliveRetry);
      if (!std::exchange(is_unacknowledged_, true)) retransmit(since, kKeepaliveRetry);
    } else if (!far || far->state_ == State::kBroken) {
      abort();
    }
  }
  run.at(heard_at_ + idle, [self = shared_from_this()] { self->probe_if_idle(); });
}

void Socket::queue(Segment segment) {
  if (state_ == State::kBroken) return;
  segment.written = fabric_.run.now();
  buffered_ += segment.bytes.size();
  undelivered_ += segment.bytes.size();
  unsent_.push_back(std::move(segment));
  transmit();
}

// A connection has one packet at a time in its machine's queue, so connections share the link.
void Socket::transmit() {
  if (!established_ || is_transmitting_ || is_stalled_ || unsent_.empty()) return;
  is_stalled_ = fabric_.outages.is_cut(host_, far_host_);
  if (is_stalled_ || fabric_.outages.is_cut(far_host_, host_)) await_acknowledgement();
  if (is_stalled_) return;

  Run& run = fabric_.run;
  heard_at_ = run.now();
  const std::uint64_t largest = std::clamp(host().bytes_per_second / 100, kKiB, 256 * kKiB) /
                                fabric_.hosts[far_host_].disfavour;
  if (run.now() - std::max(unsent_.front().written, moving_since_) > run.scenario.tick()) {
    for (const NodeId end : {host_, far_host_}) fabric_.outages.note_backlog(end);
  }
  std::uint64_t room = run.dice.one_in(8) ? run.dice.spread(1, largest) : largest;
  while (room > 0 && !unsent_.empty()) {
    Segment& next = unsent_.front();
    Segment part{next.keeper, next.bytes.first(std::min(room, next.bytes.size())), next.is_payload};
    next.bytes = next.bytes.subspan(part.bytes.size());
    room -= part.bytes.size();
    if (next.bytes.empty()) unsent_.pop_front();
    launch(std::move(part));
  }
  if (unsent_.empty() && host().busy_until < run.now() + 20us) return;
  is_transmitting_ = true;
  run.at(host().busy_until, [self = shared_from_this()] {
    self->is_transmitting_ = false;
    self->transmit();
  });
}

void Socket::launch(Segment segment) {
  Run& run = fabric_.run;
  const Duration length(segment.bytes.size() * std::nano::den / host().bytes_per_second);
  host().busy_until = std::max(host().busy_until, run.now()) + length;
  const Duration latency = (host().latency + fabric_.hosts[far_host_].latency) / 2;
  last_arrival_ = std::max(last_arrival_, host().busy_until + latency + run.dice.up_to(latency));
  run.at(last_arrival_, [self = shared_from_this(), segment = std::move(segment)]() mutable {
    const std::shared_ptr<Socket> far = self->far_.lock();
    if (far && far->state_ == State::kOpen) {
      self->undelivered_ -= segment.bytes.size();
      return far->on_arrived(std::move(segment));
    }
    if (self->fabric_.outages.is_cut(self->far_host_, self->host_)) {
      return self->await_acknowledgement();
    }
    self->abort();  // The far machine answers with a reset.
  });
}

void Socket::on_arrived(Segment segment) {
  heard_at_ = fabric_.run.now();
  if (segment.bytes.empty()) {
    far_closed_ = true;
  } else {
    unread_.push_back(std::move(segment));
  }
  notify();
}

void Socket::await_acknowledgement() {
  if (std::exchange(is_unacknowledged_, true)) return;
  retransmit(fabric_.run.now(), kFirstRetransmission);
}

void Socket::retransmit(Time since, Duration waited) {
  const Time limit = since + unacknowledged_limit(fabric_.run.scenario.timeout);
  const Time next = std::min(fabric_.run.now() + waited, limit);
  fabric_.run.at(next, [this, self = shared_from_this(), since, waited, last = next == limit] {
    if (last) return abort();
    const Outages& outages = fabric_.outages;
    if (outages.is_cut(host_, far_host_) || outages.is_cut(far_host_, host_)) {
      return retransmit(since, 2 * waited);
    }
    const std::shared_ptr<Socket> far = far_.lock();
    if (!far || far->state_ != State::kOpen) return abort();
    is_unacknowledged_ = is_stalled_ = false;
    moving_since_ = fabric_.run.now();
    transmit();
  });
}

std::size_t Socket::read(MutableBytes place) {
  std::size_t count = 0;
  while (count < place.size() && !unread_.empty()) {
    Bytes& bytes = unread_.front().bytes;
    const std::size_t taken = std::min(bytes.size(), place.size() - count);
    std::memcpy(&place[count], bytes.data(), taken);
    count += taken;
    if (unread_.front().is_payload) payload_read_ += taken;
    bytes = bytes.subspan(taken);
    if (bytes.empty()) unread_.pop_front();
  }
  std::uint64_t& damage_in = host().damage_in;
  if (damage_in > 0 && damage_in <= count) {
    place[damage_in - 1] ^= std::byte{1} << fabric_.run.dice.below(8);
    fabric_.run.note("n{} reads a damaged byte from n{}", host_, far_host_);
  }
  damage_in -= std::min(damage_in, count);

  const std::shared_ptr<Socket> far = far_.lock();
  if (!far || count == 0) return count;
  const bool was_full = far->room() == 0;
  far->buffered_ -= count;
  if (was_full) far->notify();
  return count;
}

}  // namespace plasmid::sim
