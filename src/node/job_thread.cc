#include "node/job_thread.h"

#include <sys/eventfd.h>

namespace plasmid {

JobThread::JobThread(os::Poller& poller)
    : wake_(poller, os::Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), *this) {}

// The thread starts with its first job: most nodes never have one.
void JobThread::submit(Job job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  lock.unlock();
  has_jobs_.notify_one();
  if (!thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& stop) { work(stop); });
  }
}

void JobThread::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (has_jobs_.wait(lock, stop, [&] { return !jobs_.empty(); }) && !stop.stop_requested()) {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    is_in_job_ = true;
    lock.unlock();
    std::exchange(job, {})();
    lock.lock();
    is_in_job_ = false;
  }
}

bool JobThread::is_busy() {
  const std::lock_guard lock(mutex_);
  return is_in_job_ || !jobs_.empty();
}

void JobThread::hand_back(Job ending) {
  std::unique_lock lock(mutex_);
  endings_.push_back(std::move(ending));
  const bool is_first = endings_.size() == 1;
  lock.unlock();
  if (is_first) eventfd_write(wake_.get(), 1);
}

void JobThread::on_ready(bool /*readable*/, bool /*writable*/) {
  eventfd_t count = 0;
  eventfd_read(wake_.get(), &count);
  std::unique_lock lock(mutex_);
  const std::vector<Job> endings = std::exchange(endings_, {});
  lock.unlock();
  for (const Job& ending : endings) ending();
}

}  // namespace plasmid
