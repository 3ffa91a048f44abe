// Threads that write the links on which much payload is queued. They never wait for the CoreLock,
// so a node's link stays full while it decides. See journal/send-threads.md.
//
// A socket that can take more wakes one of them. There are as many as are busy at once.
#pragma once

#include <atomic>
#include <condition_variable>
#include <future>
#include <list>
#include <mutex>

#include "base/containers.h"
#include "os/fd.h"

namespace plasmid {

class SendThreads {
 public:
  using Lock = std::unique_lock<std::mutex>;

  class Job {
   public:
    enum class Progress : std::uint8_t { kMore, kBlocked, kDone };

    // Writes a little, and releases the lock for that.
    virtual Progress send_some(Lock& lock) = 0;

   protected:
    ~Job() = default;
  };

  // All jobs must have ended or been removed before it is destroyed.
  explicit SendThreads(std::size_t most) : most_(most) {}

  bool has_jobs() const { return has_jobs_; }

  // Guards all that a Job shares with its owner. The calls below REQUIRE it.
  Lock lock() { return Lock(mutex_); }
  // False if there can be no thread for it.
  bool add(int socket, Job& job);
  bool has(int socket) const { return jobs_.contains(socket); }
  // Waits until no thread is in the socket's job.
  void remove(Lock& lock, int socket);

 private:
  struct Entry {
    Job* job;
    bool is_running = false;
    bool is_removed = false;
  };

  bool await_room(int socket);
  void erase(int socket);
  void start_thread();
  void work();
  void run(Lock& lock, int socket);

  const std::size_t most_;
  os::Fd epoll_;
  std::mutex mutex_;
  std::condition_variable job_paused_;
  Map<int, Entry> jobs_;
  std::atomic<bool> has_jobs_ = false;
  std::size_t running_ = 0;
  std::size_t busy_ = 0;
  std::list<std::future<void>> threads_;  // Last, since its end waits for them.
};

}  // namespace plasmid
