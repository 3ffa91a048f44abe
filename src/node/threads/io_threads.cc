#include "node/threads/io_threads.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <ctime>
#include <system_error>

#include "base/units.h"
#include "os/process.h"

namespace plasmid {
namespace {

constexpr Duration kReviewEvery = std::chrono::milliseconds(5);
// Bytes a second, in and out together. Below this, slow system calls show only a crowded machine.
constexpr double kLeastRateForHelpers = 0.4e9;
// In one direction. A link that carries this may be far faster still, and there is no time to find
// out step by step.
constexpr double kRateForAllHelpers = 3.5e9;
// Of its time, for moving bytes. The rest goes on decisions, which no helper can share.
constexpr double kShareOfFirstThread = 0.5;
// Of a core, for moving and deciding. A thread that is often idle is woken for single packets, and
// contends for the lock. On a crowded machine all takes longer, so it must get that much CPU too.
constexpr double kBusyThread = 0.75;
// Each further thread slows the others, in the kernel and at the lock, and so seems to be needed.
// The waits for the lock show that, and this part of them counts against the work. See
// journal/time-of-dense.md.
constexpr double kCostOfWaiting = 0.5;
constexpr Duration kHelpersStay = std::chrono::seconds(1);
constexpr Duration kSpareHelperStays = std::chrono::milliseconds(50);
constexpr std::uint64_t kLeastToDeal = 64 * kKiB;  // Of one link, between two reviews.

// Half of the cores are left to the workers. A fast peer has only so many connections.
std::size_t threads_for_this_machine() {
  return std::clamp<std::size_t>(os::usable_cores() / 2, 1, 9);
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

std::size_t threads_to_fill(const ThreadTimes& before, const ThreadTimes& now) {
  const auto work = [](const ThreadTimes& times) {
    return times.moving + times.holding - (kCostOfWaiting * times.waiting);
  };
  const double first = std::min(now.moving / kShareOfFirstThread, 1.0);
  const double filled = std::max(first, std::min(work(before), work(now)) / kBusyThread);
  return 1 + static_cast<std::size_t>(std::min(filled, now.running / kBusyThread));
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
  bool has_news = false;
  if (helpers_.empty()) core_lock_.without_counting([&] { has_news = host_.linger(); });
  if (has_news) return host_.serve(poller);
  const Time deadline = std::min(host_.deadline(), latest);
  core_lock_.unlock_for([&] { poller.wait(deadline); });
  host_.serve(poller);
}

void IoThreads::note_moved(Socket& socket, std::uint64_t read, std::uint64_t written,
                           Duration took) {
  read_ += read;
  written_ += written;
  moving_ += took;
  socket.bytes += read + written;
  if (socket.bytes >= kLeastToDeal) enlist(carrying_, socket);
}

// One thread at a time reads a link, so a single busy link has no use for helpers.
std::size_t IoThreads::measure_need(Duration elapsed) {
  const double seconds = in_seconds(elapsed);
  const double in = static_cast<double>(std::exchange(read_, 0)) / seconds;
  const double out = static_cast<double>(std::exchange(written_, 0)) / seconds;
  const double steady_rate =
      std::min(std::max(in, out), std::exchange(last_rate_, std::max(in, out)));
  const Duration held = core_lock_.held() - std::exchange(held_, core_lock_.held());
  const Duration waited = core_lock_.waited() - std::exchange(waited_, core_lock_.waited());
  const double cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  const ThreadTimes times{
      .moving = in_seconds(std::exchange(moving_, {})) / seconds,
      .holding = in_seconds(held) / seconds,
      .waiting = in_seconds(waited) / seconds,
      .running = (cpu_seconds - std::exchange(cpu_seconds_, cpu_seconds)) / seconds};
  const ThreadTimes before = std::exchange(last_times_, times);
  if (in + out < kLeastRateForHelpers || carrying_.size() <= 1) return 1;
  if (steady_rate >= kRateForAllHelpers) return full_size_;
  return std::min(full_size_, threads_to_fill(before, times));
}

void IoThreads::review(Time now) {
  const Duration elapsed = now - std::exchange(reviewed_at_, now);
  const std::size_t needed = is_size_fixed_ ? full_size_ : measure_need(elapsed);
  if (needed > 1) helpers_needed_until_ = now + kHelpersStay;
  // A pause shows nothing about how many the traffic needs.
  if (needed >= size() || needed == 1) all_needed_until_ = now + kSpareHelperStays;
  std::size_t wanted = now < helpers_needed_until_ ? std::max(needed, size()) : needed;
  if (now >= all_needed_until_) {
    --wanted;
    all_needed_until_ = now + kSpareHelperStays;
  }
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
