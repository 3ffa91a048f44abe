#pragma once

#include <vector>

#include "base/time.h"
#include "os/fd.h"

namespace plasmid::os {

// Level-triggered epoll. A handler may be called when there is nothing to do, and may close any
// descriptor, its own included. While one thread waits or rests, another may change what is polled.
class Poller {
 public:
  class Handler {
   public:
    // An error or a hang-up counts as readable.
    virtual void on_ready(bool readable, bool writable) = 0;

   protected:
    ~Handler() = default;
  };

  Poller();
  // False if it could not get its descriptors.
  explicit operator bool() const { return epoll_ && prompt_epoll_; }

  // Sleeps until something is ready, or the deadline. True if something is.
  bool wait(Time deadline);
  // Sleeps for whole milliseconds of `length`, or until a prompt descriptor is readable.
  void rest(Duration length);
  // Calls the handlers of what wait() found.
  void dispatch();

 private:
  friend class PolledFd;

  struct Ready {
    int fd;
    bool readable;
    bool writable;
  };

  Fd epoll_;
  Fd prompt_epoll_;
  std::vector<Handler*> handlers_;  // By descriptor, so that handing one over costs no system call.
  std::vector<Ready> ready_;
};

// A descriptor that is polled for as long as it is open. It starts out watched for reading.
class PolledFd {
 public:
  PolledFd() = default;
  PolledFd(Poller& poller, Fd fd, Poller::Handler& handler);
  PolledFd(PolledFd&&) noexcept = default;
  PolledFd& operator=(PolledFd&& other) noexcept;
  ~PolledFd() { forget(); }

  explicit operator bool() const { return static_cast<bool>(fd_); }
  int get() const { return fd_.get(); }

  void hand_to(Poller::Handler& handler) { poller_->handlers_[get()] = &handler; }
  void watch(bool reading, bool writing);
  void move_to(Poller& poller);
  // Lets it cut Poller::rest() short.
  void make_prompt();

 private:
  void enter(Poller::Handler& handler);
  void forget();

  Poller* poller_ = nullptr;
  Fd fd_;
  bool reading_ = true;
  bool writing_ = false;
};

}  // namespace plasmid::os
