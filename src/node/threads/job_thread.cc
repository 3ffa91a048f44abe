#include "node/threads/job_thread.h"

#include <fmt/core.h>
#include <sys/eventfd.h>

#include <csignal>
#include <cstring>

#include "node/log.h"

namespace plasmid {

Endings::Endings(os::Poller& poller)
    : wake_(poller, os::Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), *this) {}

void Endings::add(std::function<void()> ending) {
  std::unique_lock lock(mutex_);
  endings_.push_back(std::move(ending));
  const bool is_first = endings_.size() == 1;
  lock.unlock();
  if (is_first) eventfd_write(wake_.get(), 1);
}

void Endings::on_ready(bool /*readable*/, bool /*writable*/) {
  eventfd_t count = 0;
  eventfd_read(wake_.get(), &count);
  std::unique_lock lock(mutex_);
  const auto endings = std::exchange(endings_, {});
  lock.unlock();
  for (const auto& ending : endings) ending();
}

void JobThread::start() {
  const std::lock_guard lock(mutex_);
  if (!thread_.joinable())
    thread_ = std::jthread([this](const std::stop_token& stop) { work(stop); });
}

bool JobThread::has_started() {
  const std::lock_guard lock(mutex_);
  return thread_.joinable();
}

Result<> JobThread::submit(Job job) {
  try {
    start();
  } catch (const std::system_error& error) {
    return fail(
        ErrorCode::kSystem,
        fmt::format("the node cannot start a thread: {}; see its limit on tasks (ulimit -u)",
                    error.code().message()));
  }
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  lock.unlock();
  has_jobs_.notify_one();
  return {};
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

DiskThread::DiskThread(os::Poller& poller, os::Fd file, MutableBytes memory, Core& core)
    : file_(std::move(file), memory), core_(core), thread_(poller) {
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on the size of files is just a full disk.
  thread_.start();  // Now, so that no put fails for want of a thread when the store is full.
}

void DiskThread::write(Spans spans) {
  submit_change([this, spans = std::move(spans)] { finish("write to", file_.write(spans)); });
}

void DiskThread::write_zeros(Extent range) {
  submit_change([this, range] { finish("write to", file_.write_zeros(range)); });
}

// The job of an earlier read takes this one too, if it is still running.
void DiskThread::read(Spans spans) {
  std::unique_lock lock(mutex_);
  reads_.emplace_back(os::DiskFile::Read{std::move(spans), file_.series()});
  lock.unlock();
  thread_.submit([this] {
    file_.read([this] { return take_read(); }, [this](bool ok) { finish("read from", ok); });
  });
}

std::optional<os::DiskFile::Read> DiskThread::take_read() {
  const std::lock_guard lock(mutex_);
  if (reads_.empty() || !reads_.front()) return std::nullopt;
  std::optional<os::DiskFile::Read> read = std::move(reads_.front());
  reads_.pop_front();
  return read;
}

void DiskThread::submit_change(JobThread::Job job) {
  std::unique_lock lock(mutex_);
  reads_.emplace_back();
  lock.unlock();
  thread_.submit([this, job = std::move(job)] {
    job();
    const std::lock_guard again(mutex_);
    reads_.pop_front();
  });
}

void DiskThread::erase(std::vector<Extent> ranges) {
  submit_change([this, ranges = std::move(ranges)]() mutable {
    file_.erase(std::move(ranges));
    finish("erase from", true);
  });
}

void DiskThread::finish(const char* attempt, bool succeeded) {
  thread_.hand_back([this, attempt, error = succeeded ? 0 : errno] {
    if (error != 0 && error != std::exchange(last_logged_, error)) {
      log::warn("spill_failed", fmt::format("cannot {} --spill-dir", attempt),
                {{"error", std::strerror(error)}});
    }
    core_.on_disk_done(error == 0);
  });
}

}  // namespace plasmid
