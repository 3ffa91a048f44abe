#include "node/threads/send_threads.h"

#include <sys/epoll.h>

#include <system_error>

namespace plasmid {
namespace {

constexpr int kSendThreadStaysMs = 50;

}  // namespace

bool SendThreads::add(int socket, Job& job) {
  if (!epoll_ && most_ > 0) epoll_ = os::Fd(epoll_create1(EPOLL_CLOEXEC));
  if (epoll_ && running_ == 0) start_thread();
  if (running_ == 0 || !await_room(socket)) return false;
  jobs_.emplace(socket, Entry{&job});
  return has_jobs_ = true;
}

// A socket stays registered until it is closed, but each call gives only one event.
bool SendThreads::await_room(int socket) {
  epoll_event event{.events = EPOLLOUT | EPOLLONESHOT, .data = {.fd = socket}};
  return epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, socket, &event) == 0 ||
         epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event) == 0;
}

void SendThreads::remove(Lock& lock, int socket) {
  if (has(socket)) jobs_.at(socket).is_removed = true;
  job_paused_.wait(lock, [&] { return !has(socket) || !jobs_.at(socket).is_running; });
  erase(socket);
}

void SendThreads::erase(int socket) {
  jobs_.erase(socket);
  has_jobs_ = !jobs_.empty();
}

void SendThreads::start_thread() {
  threads_.remove_if([](const std::future<void>& thread) {
    return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  try {
    threads_.push_back(std::async(std::launch::async, [this] { work(); }));
    ++running_;
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it makes do with fewer.
  }
}

// Epoll wakes the thread that slept last, so those that are not needed time out.
void SendThreads::work() {
  for (;;) {
    epoll_event event{};
    const int count = epoll_wait(epoll_.get(), &event, 1, kSendThreadStaysMs);
    Lock lock(mutex_);
    if (count == 1) run(lock, event.data.fd);
    if (count != 0 || (running_ == 1 && !jobs_.empty())) continue;
    --running_;
    return;
  }
}

// The event may be for an earlier socket with the same number.
void SendThreads::run(Lock& lock, int socket) {
  Entry* entry = find_in(jobs_, socket);
  if (entry == nullptr || std::exchange(entry->is_running, true)) return;
  Job& job = *entry->job;
  if (++busy_ == running_ && running_ < std::min(most_, jobs_.size())) start_thread();
  // If no other thread is free, the jobs take turns.
  Job::Progress progress = job.send_some(lock);
  while (progress == Job::Progress::kMore && !jobs_.at(socket).is_removed &&
         (busy_ < running_ || busy_ == jobs_.size())) {
    progress = job.send_some(lock);
  }
  jobs_.at(socket).is_running = false;
  progress == Job::Progress::kDone ? erase(socket) : void(await_room(socket));
  --busy_;
  job_paused_.notify_all();
}

}  // namespace plasmid
