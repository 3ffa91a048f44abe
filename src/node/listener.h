// Accepts connections on a listening socket. When descriptors run out, it rests for a moment
// instead of spinning, and callers wait in the kernel's queue.
#pragma once

#include <sys/socket.h>

#include <functional>

#include "os/poller.h"
#include "os/process.h"

namespace plasmid {

class Listener final : private os::Poller::Handler {
 public:
  // `make_room` closes some descriptor if it can, and says whether it did.
  Listener(os::Poller& poller, os::Fd socket, std::function<void(os::Fd)> on_accepted,
           std::function<bool()> make_room)
      : socket_(poller, std::move(socket), *this),
        on_accepted_(std::move(on_accepted)),
        make_room_(std::move(make_room)) {}

  void on_time(Time now) {
    if (now < resume_at_) return;
    resume_at_ = kNever;
    socket_.watch(true, false);
  }

  Time deadline() const { return resume_at_; }

 private:
  static constexpr Duration kRest = std::chrono::milliseconds(10);
  // A whole cluster may call at once, but a flood must not starve the rest.
  static constexpr int kMostAtOnce = 1024;

  void on_ready(bool /*readable*/, bool /*writable*/) override {
    for (int i = 0; i < kMostAtOnce; ++i) {
      os::Fd accepted(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!accepted) return i == 0 ? on_refused() : void();
      on_accepted_(std::move(accepted));
    }
  }

  void on_refused() {
    if (!os::is_out_of_descriptors() || make_room_()) return;
    resume_at_ = os::now() + kRest;
    socket_.watch(false, false);
  }

  os::PolledFd socket_;
  std::function<void(os::Fd)> on_accepted_;
  std::function<bool()> make_room_;
  Time resume_at_ = kNever;
};

}  // namespace plasmid
