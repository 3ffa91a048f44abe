// Accepts connections on a listening socket. When descriptors run out, it rests for a moment
// instead of spinning, and callers wait in the kernel's queue.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <functional>

#include "os/poller.h"
#include "os/process.h"

namespace plasmid {

class Listener final : private os::Poller::Handler {
 public:
  static constexpr Duration kRest = std::chrono::milliseconds(10);

  // `find_descriptor` is called before each accept. It may close something, and says whether the
  // caller can be accepted now.
  Listener(os::Poller& poller, os::Fd socket, std::function<void(os::Fd)> on_accepted,
           std::function<bool()> find_descriptor)
      : socket_(poller, std::move(socket), *this),
        on_accepted_(std::move(on_accepted)),
        find_descriptor_(std::move(find_descriptor)) {}

  void on_time(Time now) {
    if (now < resume_at_) return;
    resume_at_ = kNever;
    socket_.watch(true, false);
  }

  Time deadline() const { return resume_at_; }

  // False if nobody is calling, or the caller has to wait.
  bool accept_one() {
    pollfd caller{.fd = socket_.get(), .events = POLLIN};
    if (poll(&caller, 1, 0) == 0) return false;
    os::Fd accepted;
    if (find_descriptor_())
      accepted = os::Fd(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!accepted) {
      resume_at_ = os::now() + kRest;
      socket_.watch(false, false);
      return false;
    }
    on_accepted_(std::move(accepted));
    return true;
  }

 private:
  // A whole cluster may call at once, but a flood must not starve the rest.
  static constexpr int kMostAtOnce = 1024;

  void on_ready(bool /*readable*/, bool /*writable*/) override {
    for (int i = 0; i < kMostAtOnce && accept_one(); ++i) {
    }
  }

  os::PolledFd socket_;
  std::function<void(os::Fd)> on_accepted_;
  std::function<bool()> find_descriptor_;
  Time resume_at_ = kNever;
};

}  // namespace plasmid
