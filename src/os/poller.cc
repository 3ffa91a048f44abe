#include "os/poller.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/units.h"
#include "os/process.h"

namespace plasmid::os {
namespace {

void control(int epoll, int operation, int fd, bool reading, bool writing) {
  epoll_event event{.events = (reading ? EPOLLIN : 0U) | (writing ? EPOLLOUT : 0U),
                    .data = {.fd = fd}};
  check(epoll_ctl(epoll, operation, fd, &event) == 0, "epoll takes every open socket");
}

}  // namespace

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)) {}

// One call takes the events of a whole large cluster. Otherwise a node that is short of CPU would
// take peers for silent whose answers it has yet to read.
bool Poller::wait(Time deadline) {
  std::array<epoll_event, 4096> events;
  const int count = epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()),
                               milliseconds_until(deadline));
  ready_.clear();
  for (int i = 0; i < count; ++i) {
    const std::uint32_t flags = events[i].events;
    ready_.push_back({events[i].data.fd, (flags & ~EPOLLOUT) != 0, (flags & EPOLLOUT) != 0});
  }
  return count > 0;
}

void Poller::dispatch() {
  constexpr std::uint64_t kBulkInRound = 200 * kKiB;
  const auto turn = [&](Ready ready) { return entries_[ready.fd].bulk_at; };
  if (!std::ranges::is_sorted(ready_, {}, turn)) std::ranges::sort(ready_, {}, turn);
  const std::uint64_t enough = bulk_bytes_ + kBulkInRound;
  for (const Ready& ready : ready_) {
    Entry& entry = entries_[ready.fd];
    if (entry.bulk_at != 0 && bulk_bytes_ >= enough) return;
    entry.bulk_at = 0;
    if (entry.handler != nullptr) entry.handler->on_ready(ready.readable, ready.writable);
  }
}

PolledFd::PolledFd(Poller& poller, Fd fd, Poller::Handler& handler)
    : poller_(&poller), fd_(std::move(fd)) {
  if (fd_) enter(handler);
}

void PolledFd::enter(Poller::Handler& handler) {
  const auto index = static_cast<std::size_t>(get());
  if (poller_->entries_.size() <= index) poller_->entries_.resize(index + 1);
  hand_to(handler);
  control(poller_->epoll_.get(), EPOLL_CTL_ADD, get(), reading_, writing_);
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
  if (fd_) poller_->entries_[get()] = {};
}

void PolledFd::move_to(Poller& poller) {
  Poller::Handler& handler = *poller_->entries_[get()].handler;
  forget();
  control(poller_->epoll_.get(), EPOLL_CTL_DEL, get(), false, false);
  poller_ = &poller;
  enter(handler);
}

void PolledFd::watch(bool reading, bool writing) {
  if (reading == reading_ && writing == writing_) return;
  control(poller_->epoll_.get(), EPOLL_CTL_MOD, get(), reading_ = reading, writing_ = writing);
}

}  // namespace plasmid::os
