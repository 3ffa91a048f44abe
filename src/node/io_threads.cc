#include "node/io_threads.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <system_error>

#include "base/units.h"
#include "os/process.h"

namespace plasmid {
namespace {

constexpr Duration kReviewEvery = std::chrono::milliseconds(10);
// A thread that moves less between reviews is busy with decisions, which cannot be shared.
constexpr std::uint64_t kLeastForHelp = 8 * kMiB;
constexpr std::uint64_t kLeastToDeal = 64 * kKiB;  // Of one link.
constexpr std::size_t kMostThreads = 8;            // By then they wait for the lock.

}  // namespace

// Half of the cores are left to the workers.
IoThreads::IoThreads(Host& host, os::Poller& first, std::size_t threads)
    : host_(host),
      fixed_size_(threads),
      scaler_(std::clamp<std::size_t>(os::usable_cores() / 2, 1, kMostThreads)),
      first_(first) {}

void IoThreads::run() {
  const std::lock_guard lock(core_lock_);
  while (!stopping_) {
    if (const Time now = os::now(); now >= reviewed_at_ + kReviewEvery) review(now);
    const bool may_change = !helpers_.empty() && (fixed_size_ == 0 || !carrying_.empty());
    run_once(first_.poller, may_change ? reviewed_at_ + kReviewEvery : kNever);
  }
  while (!helpers_.empty()) stop_helper();
}

// A thread that brings the deadline forward is the one that sleeps until it, so none wakes another.
void IoThreads::run_once(os::Poller& poller, Time latest) {
  if (helpers_.empty() && host_.linger()) return host_.serve(poller);
  const Time deadline = std::min(host_.deadline(), latest);
  core_lock_.unlock_for([&] { poller.wait(deadline); });
  host_.serve(poller);
}

void IoThreads::note_moved(Socket& socket, std::uint64_t bytes) {
  bytes_ += bytes;
  socket.bytes += bytes;
  if (socket.bytes >= kLeastToDeal) enlist(carrying_, socket);
}

void IoThreads::review(Time now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(reviewed_at_, now);
  const std::uint64_t bytes = std::exchange(bytes_, 0);
  const bool is_fast = bytes >= kLeastForHelp * size();
  std::size_t wanted = std::max<std::size_t>(fixed_size_, 1);
  if (fixed_size_ == 0 && (is_fast || !helpers_.empty())) {
    const double rate = static_cast<double>(bytes) / elapsed.count();
    wanted = scaler_.review({sample_loads(now), is_fast ? carrying_.size() : 0, rate}, now);
  }
  if (wanted > size()) start_helper();
  if (wanted < size()) stop_helper();
  if (!helpers_.empty()) deal_sockets();
  while (!carrying_.empty()) take_front(carrying_).bytes = 0;
}

std::vector<double> IoThreads::sample_loads(Time now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(sampled_at_, now);
  std::vector<double> loads;
  for (std::size_t thread = 0; thread < size(); ++thread) {
    const Duration used = os::cpu_time_of(thread_at(thread).handle);
    loads.push_back((used - std::exchange(thread_at(thread).sampled, used)) / elapsed);
  }
  return loads;
}

void IoThreads::deal_sockets() {
  std::vector<Share> shares;
  for (const Socket& socket : carrying_) shares.push_back({socket.bytes, socket.thread});
  deal(shares, size());
  for (auto share = shares.begin(); Socket & socket : carrying_) move(socket, share++->thread);
}

void IoThreads::move(Socket& socket, std::size_t thread) {
  if (std::exchange(socket.thread, thread) == thread) return;
  socket.ListHook<Socket>::unlink();
  thread_at(thread).sockets.push_back(socket);
  socket.fd.move_to(thread_at(thread).poller);
}

// If the system has no descriptors or threads to give, the node goes on with those that it has.
void IoThreads::start_helper() {
  auto helper = std::make_unique<Helper>();
  if (!helper->poller) return;
  helper->stop_signal = {helper->poller, os::Fd(eventfd(0, EFD_CLOEXEC)), *helper};
  if (!helper->stop_signal) return;
  try {
    helper->thread = std::jthread([this, &self = *helper] {
      const std::lock_guard lock(core_lock_);
      while (!self.is_stopped) run_once(self.poller, kNever);
    });
  } catch (const std::system_error&) {
    return;
  }
  helper->state.handle = helper->thread.native_handle();
  helpers_.push_back(std::move(helper));
}

void IoThreads::stop_helper() {
  Helper& helper = *helpers_.back();
  while (!helper.state.sockets.empty()) move(helper.state.sockets.front(), 0);
  eventfd_write(helper.stop_signal.get(), 1);
  core_lock_.unlock_for([&] { helper.thread.join(); });
  helpers_.pop_back();
}

}  // namespace plasmid
