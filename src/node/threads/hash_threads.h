// The real Hasher. Its threads start as jobs come, and end when they have had none for a moment.
// All but one give way when cores are short, since they would delay the transfers beside them.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

#include "node/threads/job_thread.h"
#include "requests/get/checks.h"

namespace plasmid {

class HashThreads final : public Hasher {
 public:
  HashThreads(os::Poller& poller, Checks& checks);

  std::size_t threads() const override { return most_; }
  bool submit(HashJob& job) override;

 private:
  struct Thread {
    bool has_ended = false;
    std::jthread thread;
  };

  void start_thread();
  bool must_give_way(Duration waited);
  void work(const std::stop_token& stop, Thread& self);

  Checks& checks_;
  const std::size_t most_;
  Endings endings_;
  std::mutex mutex_;
  std::condition_variable_any has_jobs_;
  std::deque<HashJob*> waiting_;
  std::size_t unfinished_ = 0;
  std::size_t running_ = 0;
  std::size_t allowed_ = most_;
  Time allowed_at_;  // When `allowed_` last changed.
  std::list<Thread> threads_;
};

}  // namespace plasmid
