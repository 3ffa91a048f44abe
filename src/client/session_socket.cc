#include "client/session_socket.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>

#include "os/process.h"

namespace plasmid {
namespace {

bool control(const os::Fd& epoll, int operation, const os::Fd& fd, std::uint32_t events) {
  epoll_event event{.events = events};
  return epoll_ctl(epoll.get(), operation, fd.get(), &event) == 0;
}

bool shows(const os::Fd& fd, short events) {
  pollfd polled{fd.get(), events};
  return poll(&polled, 1, 0) > 0;
}

}  // namespace

Result<SessionSocket> SessionSocket::open(os::Fd socket) {
  SessionSocket opened;
  opened.fd_ = std::move(socket);
  opened.epoll_ = os::Fd(epoll_create1(EPOLL_CLOEXEC));
  opened.timer_ = os::Fd(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  opened.wake_ = os::Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (opened.epoll_ && opened.timer_ && opened.wake_ &&
      control(opened.epoll_, EPOLL_CTL_ADD, opened.fd_, EPOLLIN) &&
      control(opened.epoll_, EPOLL_CTL_ADD, opened.timer_, EPOLLIN)) {
    return opened;
  }
  return os::last_error("open a connection to the node");
}

bool SessionSocket::is_readable() const { return shows(fd_, POLLIN); }

void SessionSocket::sleep_as_thread() const {
  epoll_event ignored{};
  epoll_wait(epoll_.get(), &ignored, 1, -1);
}

void SessionSocket::watch(bool reading, bool writing) {
  if (reading == reading_ && writing == writing_) return;
  reading_ = reading;
  writing_ = writing;
  control(epoll_, EPOLL_CTL_MOD, fd_, (reading ? EPOLLIN : 0U) | (writing ? EPOLLOUT : 0U));
}

void SessionSocket::wake_thread_by(Time time) {
  if (time >= alarm_) return;
  alarm_ = time;
  const Duration since_boot = std::max(time.time_since_epoch(), Duration(1));  // Zero is never.
  const auto seconds = std::chrono::floor<std::chrono::seconds>(since_boot);
  const itimerspec setting{.it_value = {seconds.count(), (since_boot - seconds).count()}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void SessionSocket::clear_alarm_if_past(Time now) {
  if (now < alarm_) return;
  alarm_ = kNever;
  const itimerspec never{};
  timerfd_settime(timer_.get(), 0, &never, nullptr);
}

void SessionSocket::sleep_as_caller(Time until) const {
  std::array<pollfd, 2> polled{{{fd_.get(), POLLIN}, {wake_.get(), POLLIN}}};
  poll(polled.data(), polled.size(), os::milliseconds_until(until));
  if (eventfd_t count = 0; polled[1].revents != 0) eventfd_read(wake_.get(), &count);
}

void SessionSocket::wake_caller() const { eventfd_write(wake_.get(), 1); }

}  // namespace plasmid
