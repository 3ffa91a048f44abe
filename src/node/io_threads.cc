#include "node/io_threads.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <system_error>

#include "base/units.h"
#include "os/process.h"

namespace plasmid {
namespace {

constexpr Duration kReviewEvery = std::chrono::milliseconds(5);
// Bytes a second, in and out together. This is a little more than a link of 10 Gbit/s can carry.
// One thread fills such a link, and more would only add CPU time.
constexpr double kFastRate = 2.7e9;
// Small pieces cost more for each byte, so they fill a core at a lower rate. At less than this one,
// the core is busy with decisions, which no helper can share.
constexpr double kBusyRate = 0.5e9;
constexpr double kBusyCore = 0.9;
constexpr Duration kHelpersStay = std::chrono::seconds(1);
constexpr std::uint64_t kLeastToDeal = 64 * kKiB;  // Of one link, between two reviews.

// Half of the cores are left to the workers. More than six threads would wait for the lock.
std::size_t threads_for_this_machine() {
  return std::clamp<std::size_t>(os::usable_cores() / 2, 1, 6);
}

}  // namespace

void deal(std::span<LinkLoad> links, std::size_t threads) {
  std::uint64_t total = 0;
  for (const LinkLoad& link : links) total += link.bytes;
  std::vector<std::uint64_t> loads(threads);
  std::vector<LinkLoad*> displaced;
  for (LinkLoad& link : links) {
    std::uint64_t& load = loads[link.thread];
    if (load == 0 || load + (link.bytes / 2) < total / threads) {
      load += link.bytes;
    } else {
      displaced.push_back(&link);
    }
  }
  for (LinkLoad* link : displaced) {
    link->thread = std::ranges::min_element(loads) - loads.begin();
    loads[link->thread] += link->bytes;
  }
}

IoThreads::IoThreads(Host& host, os::Poller& first, std::size_t threads)
    : host_(host),
      is_size_fixed_(threads != 0),
      full_size_(is_size_fixed_ ? threads : threads_for_this_machine()),
      first_(first) {}

void IoThreads::run() {
  const std::lock_guard lock(core_lock_);
  while (!stopping_) {
    if (const Time now = os::now(); now >= reviewed_at_ + kReviewEvery) review(now);
    const bool may_change = !helpers_.empty() && (!is_size_fixed_ || !carrying_.empty());
    run_once(first_.poller, may_change ? reviewed_at_ + kReviewEvery : kNever);
  }
  while (!helpers_.empty()) stop_helper();
}

// The thread that moves the Core's deadline earlier is also the one that sleeps until then, so no
// thread has to wake another.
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
  const double rate = static_cast<double>(std::exchange(bytes_, 0)) / elapsed.count();
  const Duration spent = os::cpu_time();
  const double cores = (spent - std::exchange(cpu_time_, spent)) / elapsed;
  // One thread at a time reads a link, so a single busy link has no use for helpers.
  if ((rate >= kFastRate || (rate >= kBusyRate && cores >= kBusyCore)) && carrying_.size() > 1)
    helpers_needed_until_ = now + kHelpersStay;
  const std::size_t wanted = is_size_fixed_ || now < helpers_needed_until_ ? full_size_ : 1;
  while (size() < wanted && start_helper()) {
  }
  while (size() > wanted) stop_helper();
  if (!helpers_.empty()) deal_sockets();
  while (!carrying_.empty()) take_front(carrying_).bytes = 0;
}

void IoThreads::deal_sockets() {
  std::vector<LinkLoad> shares;
  for (const Socket& socket : carrying_) shares.push_back({socket.bytes, socket.thread});
  deal(shares, size());
  for (auto share = shares.begin(); Socket & socket : carrying_) move(socket, share++->thread);
}

void IoThreads::move(Socket& socket, std::size_t thread) {
  if (std::exchange(socket.thread, thread) == thread) return;
  socket.ListHook<Socket>::unlink();
  thread_at(thread).sockets.push_back(socket);
  socket.fd.move_to(thread_at(thread).poller);
  // A helper that is asleep would not hear of it.
  if (thread != 0 && socket.fd.is_refused()) move(socket, 0);
}

// If the system has no descriptors or threads to give, the node goes on with those that it has.
bool IoThreads::start_helper() {
  auto helper = std::make_unique<Helper>();
  if (!helper->poller) return false;
  helper->stop_signal = {helper->poller, os::Fd(eventfd(0, EFD_CLOEXEC)), *helper};
  if (!helper->stop_signal) return false;
  try {
    helper->thread = std::jthread([this, &self = *helper] {
      const std::lock_guard lock(core_lock_);
      while (!self.is_stopped) run_once(self.poller, kNever);
    });
  } catch (const std::system_error&) {
    return false;
  }
  helpers_.push_back(std::move(helper));
  return true;
}

void IoThreads::stop_helper() {
  Helper& helper = *helpers_.back();
  while (!helper.state.sockets.empty()) move(helper.state.sockets.front(), 0);
  eventfd_write(helper.stop_signal.get(), 1);
  core_lock_.unlock_for([&] { helper.thread.join(); });
  helpers_.pop_back();
}

}  // namespace plasmid
