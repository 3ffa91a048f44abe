#include "node/send_thread.h"

#include <sys/eventfd.h>

#include "os/tcp.h"

namespace plasmid {

int send_frame(int socket, wire::FrameWriter::Unsent& frame, const os::StoreFile& store) {
  while (!frame.empty()) {
    const ssize_t count =
        os::send_from(socket, frame.head, frame.payload, store.file.get(), store.bytes());
    if (count <= 0) return count < 0 ? errno : EIO;
    frame.skip(count);
  }
  return 0;
}

SendThread::SendThread(os::Poller& poller, const os::StoreFile& store)
    : store_(store), done_signal_(poller, os::Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), *this) {}

SendThread::~SendThread() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  if (thread_.joinable()) thread_.join();
}

void SendThread::lend(Job& job, int socket, wire::FrameWriter::Unsent& frame) {
  if (!thread_.joinable()) thread_ = std::thread([this] { work(); });
  job.socket_ = socket;
  job.frame_ = &frame;
  {
    const std::lock_guard lock(mutex_);
    waiting_.push_back(job);
  }
  changed_.notify_all();
}

void SendThread::recall(Job& job) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return running_ != &job; });
  job.unlink();
}

void SendThread::on_ready(bool /*readable*/, bool /*writable*/) {
  eventfd_t count = 0;
  eventfd_read(done_signal_.get(), &count);
  std::unique_lock lock(mutex_);
  while (!done_.empty()) {
    Job& job = take_front(done_);
    lock.unlock();
    job.on_sent(job.error_);
    lock.lock();
  }
}

void SendThread::work() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return stopping_ || !waiting_.empty(); });
    if (stopping_) return;
    Job& job = take_front(waiting_);
    running_ = &job;
    lock.unlock();
    job.error_ = send_frame(job.socket_, *job.frame_, store_);
    lock.lock();
    running_ = nullptr;
    if (done_.empty()) eventfd_write(done_signal_.get(), 1);
    done_.push_back(job);
    changed_.notify_all();
  }
}

}  // namespace plasmid
