#include "os/poller.h"

#include <poll.h>
#include <sys/epoll.h>

#include <array>

#include "base/check.h"
#include "os/process.h"
#include "os/ring.h"

namespace plasmid::os {
namespace {

void control(int epoll, int operation, int fd, bool reading, bool writing) {
  epoll_event event{.events = (reading ? EPOLLIN : 0U) | (writing ? EPOLLOUT : 0U),
                    .data = {.fd = fd}};
  check(epoll_ctl(epoll, operation, fd, &event) == 0, "epoll takes every open socket");
}

}  // namespace

Poller::Poller()
    : ring_(races("ringpoll") ? std::make_shared<Ring>() : nullptr),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      prompt_epoll_(epoll_create1(EPOLL_CLOEXEC)) {}

void Poller::change(int operation, int fd, bool reading, bool writing) {
  if (!ring_) return control(epoll_.get(), operation, fd, reading, writing);
  armed_.resize(handlers_.size());
  disarm(fd);
  armed_[fd].events = (reading ? EPOLLIN : 0U) | (writing ? EPOLLOUT : 0U);
  to_arm_.push_back(fd);
}

void Poller::disarm(int fd) {
  if (!ring_ || !std::exchange(armed_[fd].is_in_ring, false)) return;
  io_uring_prep_poll_remove(ring_->next(0), (std::uint64_t{armed_[fd].turn} << 32) | fd);
}

bool Poller::wait_on_ring(Time deadline) {
  for (const int fd : to_arm_) {
    Armed& armed = armed_[fd];
    if (handlers_[fd] == nullptr || std::exchange(armed.is_in_ring, true)) continue;
    io_uring_prep_poll_add(ring_->next((std::uint64_t{++armed.turn} << 32) | fd), fd, armed.events);
  }
  to_arm_.clear();
  const std::int64_t left = milliseconds_until(deadline);
  __kernel_timespec limit{left / 1000, left % 1000 * 1'000'000};
  io_uring_cqe* first = nullptr;
  io_uring_submit_and_wait_timeout(ring_->get(), &first, 1, left < 0 ? nullptr : &limit, nullptr);
  ready_.clear();
  ring_->reap([&](std::uint64_t tag, int flags) {
    const auto fd = static_cast<int>(tag & 0xffffffff);
    if (tag == 0 || armed_[fd].turn != tag >> 32 || !std::exchange(armed_[fd].is_in_ring, false))
      return;
    to_arm_.push_back(fd);
    ready_.push_back({fd, (flags & ~EPOLLOUT) != 0, (flags & EPOLLOUT) != 0});
  });
  return !ready_.empty();
}

bool Poller::wait(Time deadline) {
  if (ring_) return wait_on_ring(deadline);
  std::array<epoll_event, 256> events;
  const int count = epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()),
                               milliseconds_until(deadline));
  ready_.clear();
  for (int i = 0; i < count; ++i) {
    const std::uint32_t flags = events[i].events;
    ready_.push_back({events[i].data.fd, (flags & ~EPOLLOUT) != 0, (flags & EPOLLOUT) != 0});
  }
  return count > 0;
}

void Poller::rest(Duration length) {
  // A round with this many events was worth its waking, and there may be a crowd behind them.
  constexpr std::size_t kBusyRound = 32;
  if (ready_.size() >= kBusyRound) return;
  if (races("nap") && length > std::chrono::microseconds(150) && length < std::chrono::seconds(1)) {
    pollfd prompt{.fd = prompt_epoll_.get(), .events = POLLIN};
    const timespec limit{0, length.count()};
    ppoll(&prompt, 1, &limit, nullptr);
    return;
  }
  const auto whole = std::chrono::floor<std::chrono::milliseconds>(length).count();
  epoll_event ignored{};
  if (whole > 0) epoll_wait(prompt_epoll_.get(), &ignored, 1, static_cast<int>(whole));
}

void Poller::dispatch() {
  for (const Ready& ready : ready_) {
    if (Handler* handler = handlers_[ready.fd]) handler->on_ready(ready.readable, ready.writable);
  }
}

PolledFd::PolledFd(Poller& poller, Fd fd, Poller::Handler& handler)
    : poller_(&poller), fd_(std::move(fd)) {
  if (fd_) enter(handler);
}

void PolledFd::enter(Poller::Handler& handler) {
  const auto index = static_cast<std::size_t>(get());
  if (poller_->handlers_.size() <= index) poller_->handlers_.resize(index + 1);
  hand_to(handler);
  poller_->change(EPOLL_CTL_ADD, get(), reading_, writing_);
}

PolledFd& PolledFd::operator=(PolledFd&& other) noexcept {
  forget();
  poller_ = other.poller_;
  fd_ = std::move(other.fd_);
  reading_ = other.reading_;
  writing_ = other.writing_;
  return *this;
}

// Closing the descriptor takes it out of epoll, since it is never duplicated.
void PolledFd::forget() {
  if (!fd_) return;
  poller_->handlers_[get()] = nullptr;
  poller_->disarm(get());
}

void PolledFd::move_to(Poller& poller) {
  Poller::Handler& handler = *poller_->handlers_[get()];
  forget();
  control(poller_->epoll_.get(), EPOLL_CTL_DEL, get(), false, false);
  poller_ = &poller;
  enter(handler);
}

void PolledFd::make_prompt() {
  control(poller_->prompt_epoll_.get(), EPOLL_CTL_ADD, get(), true, false);
}

void PolledFd::watch(bool reading, bool writing) {
  if (reading == reading_ && writing == writing_) return;
  poller_->change(EPOLL_CTL_MOD, get(), reading_ = reading, writing_ = writing);
}

}  // namespace plasmid::os
