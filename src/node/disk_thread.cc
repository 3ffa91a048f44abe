#include "node/disk_thread.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <csignal>
#include <cstring>

namespace plasmid {

DiskThread::DiskThread(os::Poller& poller, os::Fd file, MutableBytes memory, Core& core)
    : file_(std::move(file), memory),
      core_(core),
      wake_(poller, os::Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), *this),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

void DiskThread::write(Spans spans) {
  submit([this, spans = std::move(spans)] { finish("write to", file_.write(spans)); });
}

void DiskThread::read(Spans spans) {
  submit([this, spans = std::move(spans)] { finish("read from", file_.read(spans)); });
}

void DiskThread::erase(std::vector<Extent> ranges) {
  submit([this, ranges = std::move(ranges)]() mutable { file_.erase(std::move(ranges)); });
}

void DiskThread::submit(std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  has_jobs_.notify_one();
}

void DiskThread::work(const std::stop_token& stop) {
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on the size of files is just a full disk.
  std::unique_lock lock(mutex_);
  while (has_jobs_.wait(lock, stop, [&] { return !jobs_.empty(); }) && !stop.stop_requested()) {
    const std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    lock.lock();
  }
}

void DiskThread::finish(const char* attempt, bool succeeded) {
  const int error = succeeded ? 0 : errno;
  const std::lock_guard lock(mutex_);
  finished_.push_back({attempt, error});
  eventfd_write(wake_.get(), 1);
}

void DiskThread::on_ready(bool /*readable*/, bool /*writable*/) {
  eventfd_t count = 0;
  eventfd_read(wake_.get(), &count);
  std::unique_lock lock(mutex_);
  const std::vector<Finished> finished = std::exchange(finished_, {});
  lock.unlock();
  for (const auto& [attempt, error] : finished) {
    if (error != 0 && error != std::exchange(last_logged_, error)) {
      spdlog::warn("cannot {} --spill-dir: {}", attempt, std::strerror(error));
    }
    core_.on_disk_done(error == 0);
  }
}

}  // namespace plasmid
