// How several threads share one Core. Only the thread that holds the CoreLock may touch the Core,
// or anything of the shell around it, so decisions are made one at a time and need no locks of
// their own. A thread releases it only to sleep, or for an UnlockedIo.
#pragma once

#include <mutex>

namespace plasmid {

class CoreLock {
 public:
  // Spins first. The lock is held for microseconds, which is less than it costs to sleep and be
  // woken.
  void lock() {
    constexpr int kTries = 2000;
    for (int i = 0; i < kTries; ++i) {
      if (mutex_.try_lock()) return;
#ifdef __x86_64__
      __builtin_ia32_pause();
#endif
    }
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

  template <class Work>
  void unlock_for(Work work) {
    unlock();
    work();
    lock();
  }

 private:
  std::mutex mutex_;
};

// Lets a thread move bytes in one direction of one link while it does not hold the CoreLock. The
// work must not block, since any thread that takes away the memory or the socket waits for it to
// finish.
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

  // After this the work touches nothing more, though its thread has yet to report it.
  void wait() { const std::lock_guard lock(working_); }

  // False if the UnlockedIo was destroyed meanwhile, and so was its link. REQUIRES: !is_under_way()
  template <class Work>
  [[nodiscard]] bool run(CoreLock& lock, Work work) {
    bool destroyed = false;
    destroyed_ = &destroyed;
    working_.lock();
    lock.unlock_for([&] {
      work();
      working_.unlock();
    });
    if (!destroyed) destroyed_ = nullptr;
    return !destroyed;
  }

 private:
  std::mutex working_;
  bool* destroyed_ = nullptr;  // On the stack of the thread that is at it.
};

}  // namespace plasmid
