// Runs many blocking calls on a few threads. Each call is a *fiber*, with a stack of its own, and
// gives up its thread while it sleeps. It may wake on another thread, so it must hold no lock and
// rely on nothing thread-local across a sleep. See journal/completion-queue.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/time.h"
#include "plasmid/error.h"

namespace plasmid::os {

struct Fiber;

// Null unless the caller is on a fiber.
Fiber* this_fiber();
// Ends its sleep, or else its next one. REQUIRES: its work has not returned.
void wake(Fiber& fiber);
// For a fiber or a thread. A fiber may be woken earlier.
void sleep_until(Time time);

class FiberPool {
 public:
  explicit FiberPool(std::size_t most_threads) : most_threads_(most_threads) {}
  FiberPool(const FiberPool&) = delete;
  FiberPool& operator=(const FiberPool&) = delete;
  // Waits until all its work is done.
  ~FiberPool();

  // Work begins in order, but after any fiber that can go on. It must not throw.
  Result<Fiber*> start(std::function<void()> work);

 private:
  friend void wake(Fiber& fiber);

  // These REQUIRE the lock.
  Result<> find_thread();
  void resume(Fiber& fiber);
  Fiber* take_next();
  void run(Fiber& fiber, std::unique_lock<std::mutex>& lock);

  void serve();

  const std::size_t most_threads_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::thread> threads_;
  std::size_t busy_threads_ = 0;
  std::size_t fibers_ = 0;
  std::deque<Fiber*> resumed_;
  std::deque<Fiber*> new_;
  std::set<std::pair<Time, Fiber*>> sleeping_;
  std::deque<void*> spare_stacks_;  // The last was used last.
  bool is_ending_ = false;
};

}  // namespace plasmid::os
