// What a process asks of the system about itself: the clock, threads, signals, limits and
// randomness.
#pragma once

#include <pthread.h>
#include <sched.h>
#include <sodium.h>
#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "os/fd.h"

namespace plasmid::os {

inline Time now() { return Clock::now(); }

// Differs between a process and its forked children. The pid need not, across PID namespaces.
pid_t this_process();

// For poll() and its kin: rounded up, and -1 for kNever.
int milliseconds_until(Time deadline);

// Readable once the process has ended. Empty if it cannot be watched.
Fd watch_process(pid_t pid);

// From now on SIGTERM or SIGINT ends the process, also one that is pending. By default neither
// would, in a container's first process or where the parent had them ignored or blocked.
void end_at_stop_signals();
// Readable at SIGTERM or SIGINT, which then do nothing else. Also ignores SIGPIPE.
Fd watch_stop_signals();
// The same for SIGHUP. It is readable until the signal is taken.
Fd watch_hangups();
struct Signal {
  int number = 0;  // Zero if none is pending.
  bool is_from_parent = false;
  explicit operator bool() const { return number != 0; }
};
Signal take_signal(int watched);

std::size_t usable_cores();

// Starts a thread that takes no signals, which are the business of the program's own threads.
std::thread thread_without_signals(std::function<void()> work);

// Calls `act` with every index below `count`, on the caller's thread and on up to `helpers` more.
void for_each_in_parallel(std::size_t count, std::size_t helpers,
                          const std::function<void(std::size_t)>& act);

// As `ps` shows it, with ? for all but printable ASCII. Empty if it cannot be read.
std::string process_name(pid_t pid);

// Whether its main thread is stopped, or in an uninterruptible sleep. False if that cannot be told.
bool is_halted(pid_t pid);

// Makes all threads share malloc's main arena, which is the only one that trim_heap() can shrink.
void use_one_heap();
// Gives the heap's free pages back to the system.
void trim_heap();

Duration cpu_time_of_thread();

// Also enlarges the kernel's table of descriptors. Once a process has threads, each doubling of
// that table stops the caller for tens of milliseconds.
void raise_descriptor_limit();
// Whether connections of one kind, which have `held` descriptors, may take another. Each kind
// leaves half as many free as it holds, up to 128, so that no crowd keeps the node from opening a
// file.
// The same must hold after `more` others.
bool has_descriptor_to_spare(std::size_t held, std::size_t more = 0);
// What `ulimit -f` has set, in bytes.
std::uint64_t file_size_limit();

// Keeps pthread_cancel() from ending this thread, for code that must not be left half done.
class Uncancellable {
 public:
  Uncancellable() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable() { pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

// A line of /proc/meminfo or the like, in bytes. `name` ends with its colon.
std::optional<std::uint64_t> read_kibibytes(const char* path, std::string_view name);

// What memory cgroups, of either version, leave to this process.
struct MemoryLimit {
  std::string path;
  // The lower of memory.max and memory.high, above which a process without swap all but stops.
  std::uint64_t limit = 0;
  // Without the caches of pages and inodes, which the kernel can take back.
  std::uint64_t used = 0;

  std::uint64_t free() const { return limit - std::min(limit, used); }
};

// Those of this process's cgroup and of the groups above it, from the inside out.
std::vector<MemoryLimit> memory_limits(const std::filesystem::path& root = "/");
// Of those, the one with the least left.
std::optional<MemoryLimit> tightest_memory_limit(const std::filesystem::path& root = "/");

// What this process's cgroups and its machine have left. Nothing if it is out of descriptors.
std::optional<std::uint64_t> free_memory();

// Tells systemd "READY=1" or the like, if it started this process and is listening. This is one
// datagram (see sd_notify(3)), for which libsystemd would bring five libraries into every node.
void notify_supervisor(std::string_view state);

// From the system. REQUIRES: sodium_init() has succeeded.
template <Plain T>
T unpredictable() {
  T value;
  randombytes_buf(&value, sizeof value);
  return value;
}

// Waking a thread whose processor has gone idle takes 20 to 80 µs on a virtual machine, and a node
// answers a small call in 2. So in a run of short waits, and only then, each end looks for the
// other's next message for a moment before it sleeps. See journal/small-calls.md.
class Spinner {
 public:
  explicit Spinner(Duration longest) : longest_(longest) {}

  // To be called for every wait, whether it spun or slept. A wait counts as short at up to twice
  // the longest spin, which allows for the time to wake.
  void note_wait(Duration length) {
    credit_ = length < 2 * longest_ ? std::min(credit_ + 1, 4 * kCredit) : credit_ / 2;
  }

  // Calls `look` until it gives true, or until the longest spin has passed `since`. It does not
  // look at all unless recent waits were short. Between two looks it calls `give_way`, since the
  // other end may need this processor. True if `look` gave true.
  template <class Look, class GiveWay>
  bool spin(Time since, Look look, GiveWay give_way) {
    if (credit_ < kCredit || now() >= since + longest_) return false;
    for (; now() < since + longest_; give_way()) {
      if (look()) return true;
    }
    credit_ -= std::min(credit_, kCredit);
    return look();  // Another thread may have taken the news while this one gave way.
  }

 private:
  static constexpr int kCredit = 8;  // The short waits that earn a spin, and that a miss costs.

  Duration longest_;
  int credit_ = 0;
};

}  // namespace plasmid::os
