// The node's threads. A node has one until it moves payload fast. It then has as many helpers as
// that keeps busy, and deals the busy links among them. They end after a second of slow traffic.
//
// All run the same loop under the CoreLock, and differ only in the sockets that they poll. So the
// thread that reads a block also checks it, decides what follows and sends that, and no byte or
// message is handed from one thread to another. See journal/io-threads.md.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "base/containers.h"
#include "node/threads/brief_lock.h"
#include "os/poller.h"
#include "os/process.h"

namespace plasmid {

// Only the thread that holds this lock may touch the Core, or the shell around it. So decisions are
// made one at a time and need no locks of their own. A thread releases it only to sleep, or for an
// UnlockedIo.
class CoreLock : public BriefLock {
 public:
  // Returns how long the work took.
  template <class Work>
  Duration unlock_for(Work work) {
    const Time start = os::now();
    held_ += start - held_since_;
    unlock();
    work();
    const Time end = os::now();
    const bool is_free = try_lock();
    if (!is_free) lock();
    held_since_ = is_free ? end : os::now();
    waited_ += held_since_ - end;
    return end - start;
  }

  Time held_since() const { return held_since_; }
  // By all threads together.
  Duration waited() const { return waited_; }
  // For how long decisions have held it. A node can do no more once that grows as fast as time.
  Duration held() const { return held_; }
  template <class Wait>
  void without_counting(Wait wait) {
    held_ += os::now() - held_since_;
    wait();
    held_since_ = os::now();
  }

 private:
  Duration held_{};
  Duration waited_{};
  Time held_since_ = os::now();
};

// Lets a thread move bytes in one direction of one link, or to the workers, without the CoreLock.
// The work must not block, since any thread that takes away the memory or the socket waits for it.
// REQUIRES of every call: the CoreLock is held.
class UnlockedIo {
 public:
  UnlockedIo() = default;
  UnlockedIo(const UnlockedIo&) = delete;
  UnlockedIo& operator=(const UnlockedIo&) = delete;
  ~UnlockedIo() {
    wait();
    if (is_under_way()) *destroyed_ = true;
  }

  bool is_under_way() const { return destroyed_ != nullptr; }

  // Waits until the work has stopped touching memory. Its thread may not have reported the result
  // yet.
  void wait() { const std::lock_guard lock(working_); }

  // How long the last work took.
  Duration took() const { return took_; }

  // False if the UnlockedIo was destroyed meanwhile, and so was its link. REQUIRES: !is_under_way()
  template <class Work>
  [[nodiscard]] bool run(CoreLock& lock, Work work) {
    bool destroyed = false;
    destroyed_ = &destroyed;
    working_.lock();
    const Duration took = lock.unlock_for([&] {
      work();
      working_.unlock();
    });
    if (destroyed) return false;
    destroyed_ = nullptr;
    took_ = took;
    return true;
  }

 private:
  std::mutex working_;
  Duration took_{};
  // Points into the stack of the thread that is doing the work.
  bool* destroyed_ = nullptr;
};

struct LinkLoad {
  std::uint64_t bytes;
  std::size_t thread;
};

// Assigns the links to `threads` so that each moves about as many bytes, and reassigns few links.
void deal(std::span<LinkLoad> links, std::size_t threads);

// Where a node's threads spent their time, in cores.
struct ThreadTimes {
  double moving;  // Bytes, without the CoreLock.
  double holding;
  double waiting;  // For that lock.
  double running;  // The whole process's CPU time.
};

// How many threads two periods in a row call for. REQUIRES: the node moves payload fast.
std::size_t threads_to_fill(const ThreadTimes& before, const ThreadTimes& now);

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

  // A socket that any thread may be given to poll. At first it is the first thread's.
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
  void note_moved(Socket& socket, std::uint64_t read, std::uint64_t written, Duration took);

 private:
  struct Thread {
    explicit Thread(os::Poller& given) : poller(given) {}

    os::Poller& poller;
    List<Socket> sockets;  // Those that were ever moved to it.
  };

  struct Helper final : os::Poller::Handler {
    void on_ready(bool /*readable*/, bool /*writable*/) override { is_stopped = true; }

    // Each round takes the CoreLock for a flush, and helpers run only where a MiB is soon read.
    os::Poller poller{1 << 20};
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
  // The threads that the traffic since the last review calls for.
  std::size_t measure_need(Duration elapsed);
  void deal_sockets();
  void move(Socket& socket, std::size_t thread);
  bool start_helper();
  void stop_helper();

  Host& host_;
  const bool is_size_fixed_;
  const std::size_t full_size_;
  CoreLock core_lock_;
  bool stopping_ = false;
  Thread first_;
  std::vector<std::unique_ptr<Helper>> helpers_;

  List<Socket, Carrying> carrying_;
  std::uint64_t read_ = 0;
  std::uint64_t written_ = 0;
  Duration moving_{};  // The time that those took, on all threads.
  Time reviewed_at_;
  double last_rate_ = 0;  // In the busier direction.
  ThreadTimes last_times_{};
  Duration held_{};         // Of the lock, at the last review.
  Duration waited_{};       // Likewise.
  double cpu_seconds_ = 0;  // Of the process, likewise.
  Time helpers_needed_until_;
  Time all_needed_until_;
};

}  // namespace plasmid
