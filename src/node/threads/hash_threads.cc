#include "node/threads/hash_threads.h"

#include <sched.h>

#include <system_error>

#include "os/process.h"

namespace plasmid {
namespace {

// More would only wait for memory.
constexpr std::size_t kMostHashThreads = 12;
constexpr std::uint64_t kBytesInHashJob = 4 * kMiB;
constexpr Duration kHashThreadsStay = std::chrono::milliseconds(100);
// A job that waits this long for a core halves the threads, and a calm of this length doubles them.
constexpr Duration kLongWaitForCore = std::chrono::milliseconds(1);
constexpr Duration kCalm = std::chrono::milliseconds(200);

}  // namespace

HashThreads::HashThreads(os::Poller& poller, Checks& checks)
    : checks_(checks),
      most_(std::min<std::size_t>(os::usable_cores(), kMostHashThreads)),
      endings_(poller) {
  if (endings_) checks.use(*this, kBytesInHashJob);
}

bool HashThreads::submit(HashJob& job) {
  std::unique_lock lock(mutex_);
  threads_.remove_if([](const Thread& thread) { return thread.has_ended; });
  for (const Time now = os::now(); allowed_ < most_ && allowed_at_ + kCalm <= now;
       allowed_at_ += kCalm)
    allowed_ = std::min(2 * allowed_, most_);
  if (running_ <= unfinished_ && running_ < allowed_) start_thread();
  if (threads_.empty()) return false;
  waiting_.push_back(&job);
  ++unfinished_;
  lock.unlock();
  has_jobs_.notify_one();
  return true;
}

void HashThreads::start_thread() {
  Thread& self = threads_.emplace_back();
  try {
    self.thread = std::jthread([this, &self](const std::stop_token& stop) { work(stop, self); });
    ++running_;
  } catch (const std::system_error&) {
    threads_.pop_back();
  }
}

bool HashThreads::must_give_way(Duration waited) {
  if (waited >= kLongWaitForCore && running_ <= allowed_) {
    allowed_ = std::max<std::size_t>(running_ / 2, 1);
    allowed_at_ = os::now();
  }
  return running_ > allowed_;
}

void HashThreads::work(const std::stop_token& stop, Thread& self) {
  // Or it would take the core from the loop that has just woken it, and that holds the CoreLock.
  const sched_param none{};
  sched_setscheduler(0, SCHED_BATCH, &none);
  std::unique_lock lock(mutex_);
  const auto time_off_core = [] { return os::now() - os::cpu_time_of_thread(); };
  Duration waited{};
  while (!must_give_way(waited) &&
         has_jobs_.wait_for(lock, stop, kHashThreadsStay, [this] { return !waiting_.empty(); })) {
    HashJob& job = *waiting_.front();
    waiting_.pop_front();
    lock.unlock();
    const Time before = time_off_core();
    job.run();
    waited = time_off_core() - before;
    lock.lock();
    --unfinished_;
    lock.unlock();
    endings_.add([this, &job] { checks_.on_hashed(job); });
    lock.lock();
  }
  --running_;
  self.has_ended = true;
}

}  // namespace plasmid
