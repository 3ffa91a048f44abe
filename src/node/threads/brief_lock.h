// A mutex that is held for microseconds, which is less than it costs to sleep and be woken. So a
// thread that wants it spins first.
#pragma once

#include <atomic>
#include <mutex>

namespace plasmid {

class BriefLock {
 public:
  bool try_lock() {
    if (is_held_.load(std::memory_order_relaxed) || !mutex_.try_lock()) return false;
    is_held_.store(true, std::memory_order_relaxed);
    return true;
  }
  void lock() {
    if (spin()) return;
    mutex_.lock();
    is_held_.store(true, std::memory_order_relaxed);
  }
  void unlock() {
    is_held_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  bool spin() {
    constexpr int kTries = 2000;
    for (int i = 0; i < kTries; ++i) {
      if (try_lock()) return true;
#ifdef __x86_64__
      __builtin_ia32_pause();
#endif
    }
    return false;
  }

  // Waiters only read this cache line, so they do not take it, or its neighbours, from the holder.
  alignas(64) std::mutex mutex_;
  std::atomic<bool> is_held_ = false;
};

}  // namespace plasmid
