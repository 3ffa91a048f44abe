#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <vector>

#include "base/time.h"
#include "os/fd.h"

namespace plasmid::os {

// Level-triggered epoll. A handler may be called when there is nothing to do, and may close any
// descriptor, its own included. While one thread waits, another may change what is polled.
//
// A kernel that is short of memory or of watches may refuse a descriptor. That one is then looked
// at every few milliseconds, until epoll takes it.
class Poller {
 public:
  class Handler {
   public:
    // An error or a hang-up counts as readable.
    virtual void on_ready(bool readable, bool writable) = 0;

   protected:
    ~Handler() = default;
  };

  // `bulk_in_round`: see dispatch().
  explicit Poller(std::uint64_t bulk_in_round = 200 << 10);
  // False if it could not get its descriptor.
  explicit operator bool() const { return static_cast<bool>(epoll_); }

  // Sleeps until something is ready, or the deadline. True if something is.
  bool wait(Time deadline);
  // Calls the handlers of the descriptors that wait() found ready. Handlers that last read payload
  // in bulk come last and take turns, and once a round has read enough payload, the rest wait for
  // the next round. So a short message waits behind little payload, however many sockets are full.
  void dispatch();

 private:
  friend class PolledFd;

  struct Ready {
    int fd;
    bool readable;
    bool writable;
  };

  struct Entry {
    Handler* handler = nullptr;
    std::uint64_t bulk_at = 0;  // `bulk_bytes_` after its latest call, if that read in bulk.
  };

  void set_events(int fd, int operation, std::uint32_t events);
  void forget(int fd);
  void poll_refused();

  const std::uint64_t bulk_in_round_;
  Fd epoll_;
  std::map<int, std::uint32_t> refused_;   // The events that each is to be watched for.
  std::atomic<bool> has_refused_ = false;  // For wait(), which runs beside the other calls.
  std::vector<Entry> entries_;  // By descriptor, so that handing one over costs no system call.
  std::vector<Ready> ready_;
  std::uint64_t bulk_bytes_ = 0;  // Ever read.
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

  void hand_to(Poller::Handler& handler) { poller_->entries_[get()] = {&handler}; }
  void watch(bool reading, bool writing);
  void move_to(Poller& poller);
  bool is_refused() const { return poller_->refused_.contains(get()); }
  // Records that the handler has just read `bytes` of payload. See Poller::dispatch().
  void note_bulk(std::uint64_t bytes) {
    poller_->entries_[get()].bulk_at = poller_->bulk_bytes_ += bytes;
  }

 private:
  void enter(Poller::Handler& handler);
  void forget();

  Poller* poller_ = nullptr;
  Fd fd_;
  bool reading_ = true;
  bool writing_ = false;
};

}  // namespace plasmid::os
