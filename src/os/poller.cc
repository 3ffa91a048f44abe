#include "os/poller.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "os/process.h"

namespace plasmid::os {
namespace {

constexpr Duration kPollRefusedEvery = std::chrono::milliseconds(5);

static_assert(POLLIN == EPOLLIN && POLLOUT == EPOLLOUT);

std::uint32_t events_for(bool reading, bool writing) {
  return (reading ? EPOLLIN : 0U) | (writing ? EPOLLOUT : 0U);
}

bool control(const Fd& epoll, int operation, int fd, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = fd}};
  return epoll_ctl(epoll.get(), operation, fd, &event) == 0;
}

}  // namespace

Poller::Poller(std::uint64_t bulk_in_round)
    : bulk_in_round_(bulk_in_round), epoll_(epoll_create1(EPOLL_CLOEXEC)) {}

// One call takes the events of a whole large cluster. Otherwise a node that is short of CPU would
// take peers for silent whose answers it has yet to read.
bool Poller::wait(Time deadline) {
  if (has_refused_) deadline = std::min(deadline, now() + kPollRefusedEvery);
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

// A descriptor whose change is refused leaves epoll, which would go on reporting the old events.
void Poller::set_events(int fd, int operation, std::uint32_t events) {
  if (!refused_.contains(fd)) {
    if (control(epoll_, operation, fd, events)) return;
    control(epoll_, EPOLL_CTL_DEL, fd, 0);
  }
  refused_[fd] = events;
  has_refused_ = true;
}

void Poller::forget(int fd) {
  entries_[fd] = {};
  refused_.erase(fd);
}

void Poller::poll_refused() {
  std::erase_if(refused_, [this](const auto& refused) {
    const auto [fd, events] = refused;
    pollfd asked{.fd = fd, .events = static_cast<short>(events)};
    if (poll(&asked, 1, 0) == 1) {
      ready_.push_back({fd, (asked.revents & ~POLLOUT) != 0, (asked.revents & POLLOUT) != 0});
    }
    return control(epoll_, EPOLL_CTL_ADD, fd, events) || control(epoll_, EPOLL_CTL_MOD, fd, events);
  });
  has_refused_ = !refused_.empty();
}

void Poller::dispatch() {
  if (has_refused_) poll_refused();
  const auto turn = [&](Ready ready) { return entries_[ready.fd].bulk_at; };
  if (!std::ranges::is_sorted(ready_, {}, turn)) std::ranges::sort(ready_, {}, turn);
  const std::uint64_t enough = bulk_bytes_ + bulk_in_round_;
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
  poller_->set_events(get(), EPOLL_CTL_ADD, events_for(reading_, writing_));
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
  if (fd_) poller_->forget(get());
}

void PolledFd::move_to(Poller& poller) {
  Poller::Handler& handler = *poller_->entries_[get()].handler;
  forget();
  control(poller_->epoll_, EPOLL_CTL_DEL, get(), 0);
  poller_ = &poller;
  enter(handler);
}

void PolledFd::watch(bool reading, bool writing) {
  if (reading == reading_ && writing == writing_) return;
  reading_ = reading;
  writing_ = writing;
  poller_->set_events(get(), EPOLL_CTL_MOD, events_for(reading, writing));
}

}  // namespace plasmid::os
