// The node's threads. There is one until payload keeps it busy without a break. Then more are
// started, and the links that carry the payload are dealt among them.
//
// All run the same loop under the CoreLock, and differ only in what they poll. So the thread that
// reads a block also checks it, decides what follows and sends that, and no byte or message is
// handed from one thread to another. Lending frames to a thread cost half as much CPU time again.
#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "base/list.h"
#include "node/core_lock.h"
#include "node/thread_scaler.h"
#include "os/poller.h"

namespace plasmid {

class IoThreads {
 public:
  // Each is called with the lock, on any of the threads.
  class Host {
   public:
    // Polls for a moment instead of sleeping. Only the first thread does, while it is alone.
    virtual bool linger() = 0;
    virtual Time deadline() = 0;
    // Dispatches what the poller has found, and acts on it.
    virtual void serve(os::Poller& poller) = 0;

   protected:
    ~Host() = default;
  };

  struct Carrying;

  // A socket that any thread may be given to poll. It starts with the first.
  struct Socket : ListHook<Socket>, ListHook<Carrying> {
    os::PolledFd fd;
    std::uint64_t bytes = 0;  // Since the last review.
    std::size_t thread = 0;
  };

  // The first thread is the caller of run(). If `threads` is not zero, there are always so many.
  IoThreads(Host& host, os::Poller& first, std::size_t threads);

  void run();
  void stop() { stopping_ = true; }

  CoreLock& core_lock() { return core_lock_; }
  void note_moved(Socket& socket, std::uint64_t bytes);

 private:
  struct Thread {
    explicit Thread(os::Poller& given) : poller(given), sampled(0) {}

    os::Poller& poller;
    pthread_t handle = pthread_self();
    List<Socket> sockets;  // Those that were ever moved to it.
    Duration sampled;      // Its CPU time at the last review.
  };

  struct Helper final : os::Poller::Handler {
    void on_ready(bool /*readable*/, bool /*writable*/) override { is_stopped = true; }

    os::Poller poller;
    Thread state{poller};
    os::PolledFd stop_signal;
    bool is_stopped = false;
    std::jthread thread;
  };

  std::size_t size() const { return helpers_.size() + 1; }
  Thread& thread_at(std::size_t thread) {
    return thread == 0 ? first_ : helpers_[thread - 1]->state;
  }

  void run_once(os::Poller& poller, Time latest);
  void review(Time now);
  std::vector<double> sample_loads(Time now);
  void deal_sockets();
  void move(Socket& socket, std::size_t thread);
  void start_helper();
  void stop_helper();

  Host& host_;
  const std::size_t fixed_size_;
  ThreadScaler scaler_;
  CoreLock core_lock_;
  bool stopping_ = false;
  Thread first_;
  std::vector<std::unique_ptr<Helper>> helpers_;

  List<Socket, Carrying> carrying_;
  std::uint64_t bytes_ = 0;
  Time reviewed_at_;
  Time sampled_at_;
};

}  // namespace plasmid
