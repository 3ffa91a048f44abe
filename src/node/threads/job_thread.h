// Threads for work that is too slow for the event loop.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "core/core.h"
#include "os/disk_file.h"
#include "os/poller.h"

namespace plasmid {

// What other threads hand back to the node, which runs each as one of its events.
class Endings final : private os::Poller::Handler {
 public:
  explicit Endings(os::Poller& poller);
  explicit operator bool() const { return static_cast<bool>(wake_); }
  void add(std::function<void()> ending);

 private:
  void on_ready(bool readable, bool writable) override;

  os::PolledFd wake_;
  std::mutex mutex_;
  std::vector<std::function<void()>> endings_;
};

// A thread that does slow jobs in order, so that the node never waits for one.
class JobThread {
 public:
  using Job = std::function<void()>;

  explicit JobThread(os::Poller& poller) : endings_(poller) {}

  // Throws std::system_error if the system has no thread to give. Otherwise the first job starts
  // it, since most nodes never have one.
  void start();
  bool has_started();

  // Fails, and drops the job, only if the thread has not started and cannot.
  Result<> submit(Job job);
  // A job calls this to report its result.
  void hand_back(Job ending) { endings_.add(std::move(ending)); }
  // Whether destroying this object would have to wait for a job.
  bool is_busy();

 private:
  void work(const std::stop_token& stop);

  Endings endings_;
  std::mutex mutex_;
  std::condition_variable_any has_jobs_;
  std::deque<Job> jobs_;
  bool is_in_job_ = false;
  std::jthread thread_;
};

// The real Disk: a thread that does the spill file's jobs.
class DiskThread final : public Disk {
 public:
  // `core` is not used before the first event. Throws as JobThread::start() does.
  DiskThread(os::Poller& poller, os::Fd file, MutableBytes memory, Core& core);

  void write(Spans spans) override;
  void write_zeros(Extent range) override;
  void read(Spans spans) override;
  void erase(std::vector<Extent> ranges) override;
  void abandon_reads() override { file_.abandon_reads(); }

  bool is_busy() { return thread_.is_busy(); }

 private:
  void submit_change(JobThread::Job job);
  std::optional<os::DiskFile::Read> take_read();
  void finish(const char* attempt, bool succeeded);

  os::DiskFile file_;
  Core& core_;
  int last_logged_ = 0;
  std::mutex mutex_;
  // The reads that have not begun. An empty entry stands for any other job, which none may pass.
  std::deque<std::optional<os::DiskFile::Read>> reads_;
  JobThread thread_;
};

}  // namespace plasmid
