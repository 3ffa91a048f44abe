// io_uring, for one thread.
#pragma once

#include <liburing.h>

#include <vector>

#include "base/check.h"
#include "os/race.h"

namespace plasmid::os {

class Ring {
 public:
  static constexpr unsigned kEntries = 256;

  Ring() {
    constexpr unsigned kFlags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
    check(io_uring_queue_init(kEntries, &ring_, kFlags) == 0, "io_uring is allowed");
  }
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { io_uring_queue_exit(&ring_); }

  io_uring* get() { return &ring_; }

  io_uring_sqe* next(std::uint64_t tag) {
    if (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    entry->user_data = tag;
    return entry;
  }

  template <class Take>
  void reap(Take take) {
    for (io_uring_cqe* done = nullptr; io_uring_peek_cqe(&ring_, &done) == 0;) {
      take(done->user_data, done->res);
      io_uring_cqe_seen(&ring_, done);
    }
  }

  // One system call for all that is queued, which is tagged from zero and does not block.
  std::vector<int> run(std::size_t count) {
    std::vector<int> results(count);
    io_uring_submit_and_wait(&ring_, static_cast<unsigned>(count));
    reap([&](std::uint64_t tag, int result) { results[tag] = result; });
    return results;
  }

 private:
  io_uring ring_{};
};

}  // namespace plasmid::os
