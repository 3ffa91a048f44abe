// A session's socket. Two threads may sleep on it at once: the session's own thread, and one
// caller. Those two sleeps need no lock. Every other call REQUIRES the session's lock.
#pragma once

#include "base/time.h"
#include "os/fd.h"

namespace plasmid {

// The two sleeps need no lock. All else REQUIRES the session's.
class SessionSocket {
 public:
  static Result<SessionSocket> open(os::Fd socket);

  int fd() const { return fd_.get(); }
  bool is_readable() const;

  // Until the socket is broken or ready for what is watched, or until the alarm.
  void sleep_as_thread() const;
  void watch(bool reading, bool writing);
  // Does not disturb the thread before then.
  void wake_thread_by(Time time);
  void clear_alarm_if_past(Time now);

  // Until the socket is readable, wake_caller(), or the time.
  void sleep_as_caller(Time until) const;
  void wake_caller() const;

 private:
  os::Fd fd_;
  os::Fd epoll_;
  os::Fd timer_;
  os::Fd wake_;
  Time alarm_ = kNever;
  bool reading_ = true;
  bool writing_ = false;
};

}  // namespace plasmid
