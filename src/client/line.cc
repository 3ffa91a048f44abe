#include "client/line.h"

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

}  // namespace

Result<Line> Line::open(os::Fd socket) {
  Line line;
  line.socket_ = std::move(socket);
  line.epoll_ = os::Fd(epoll_create1(EPOLL_CLOEXEC));
  line.timer_ = os::Fd(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  line.bell_ = os::Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (line.epoll_ && line.timer_ && line.bell_ &&
      control(line.epoll_, EPOLL_CTL_ADD, line.socket_, EPOLLIN) &&
      control(line.epoll_, EPOLL_CTL_ADD, line.timer_, EPOLLIN)) {
    return line;
  }
  return os::last_error("open a connection to the node");
}

bool Line::is_broken() const {
  pollfd polled{socket_.get(), POLLRDHUP};
  return poll(&polled, 1, 0) > 0;
}

void Line::sleep_as_thread() const {
  epoll_event ignored{};
  epoll_wait(epoll_.get(), &ignored, 1, -1);
}

void Line::watch(bool reading, bool writing) {
  if (reading == reading_ && writing == writing_) return;
  reading_ = reading;
  writing_ = writing;
  control(epoll_, EPOLL_CTL_MOD, socket_, (reading ? EPOLLIN : 0U) | (writing ? EPOLLOUT : 0U));
}

void Line::wake_thread_by(Time time) {
  if (time >= alarm_) return;
  alarm_ = time;
  const Duration since_boot = std::max(time.time_since_epoch(), Duration(1));  // Zero is never.
  const auto seconds = std::chrono::floor<std::chrono::seconds>(since_boot);
  const itimerspec setting{.it_value = {seconds.count(), (since_boot - seconds).count()}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void Line::clear_alarm_if_past(Time now) {
  if (now < alarm_) return;
  alarm_ = kNever;
  const itimerspec never{};
  timerfd_settime(timer_.get(), 0, &never, nullptr);
}

void Line::sleep_as_caller(Time until) const {
  std::array<pollfd, 2> polled{{{socket_.get(), POLLIN}, {bell_.get(), POLLIN}}};
  poll(polled.data(), polled.size(), os::milliseconds_until(until));
  if (eventfd_t rings = 0; polled[1].revents != 0) eventfd_read(bell_.get(), &rings);
}

void Line::wake_caller() const { eventfd_write(bell_.get(), 1); }

}  // namespace plasmid
