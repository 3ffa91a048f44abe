#include "node/crew.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <system_error>

#include "base/units.h"
#include "os/process.h"

namespace plasmid {
namespace {

constexpr Duration kReviewEvery = std::chrono::milliseconds(10);
// A thread that moves less than this between reviews is busy with decisions, which cannot be
// shared.
constexpr std::uint64_t kLeastForHelp = 8 * kMiB;
constexpr std::uint64_t kLeastToDeal = 64 * kKiB;  // Of one link.
constexpr std::size_t kMostThreads = 8;            // By then they wait for the baton.

}  // namespace

// Half of the cores are left to the workers.
Crew::Crew(Host& host, os::Poller& first, std::size_t threads)
    : host_(host),
      fixed_size_(threads),
      staffing_(std::clamp<std::size_t>(os::usable_cores() / 2, 1, kMostThreads)),
      first_(first) {}

void Crew::run() {
  const std::lock_guard lock(baton_);
  while (!stopping_) {
    if (const Time now = os::now(); now >= reviewed_at_ + kReviewEvery) review(now);
    const bool may_change = !helpers_.empty() && (fixed_size_ == 0 || !carrying_.empty());
    go_round(first_.poller, may_change ? reviewed_at_ + kReviewEvery : kNever);
  }
  while (!helpers_.empty()) dismiss();
}

// A thread that brings the deadline forward is the one that sleeps until it, so none wakes another.
void Crew::go_round(os::Poller& poller, Time latest) {
  if (helpers_.empty() && host_.linger()) return host_.serve(poller);
  const Duration spare = host_.time_to_spare();
  const Time deadline = std::min(host_.deadline(), latest);
  baton_.put_down_for([&] {
    poller.rest(spare);
    poller.wait(deadline);
  });
  host_.serve(poller);
}

void Crew::note_moved(Post& post, std::uint64_t bytes) {
  bytes_ += bytes;
  post.bytes += bytes;
  if (post.bytes >= kLeastToDeal) enlist(carrying_, post);
}

void Crew::review(Time now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(reviewed_at_, now);
  const std::uint64_t bytes = std::exchange(bytes_, 0);
  const bool is_fast = bytes >= kLeastForHelp * size();
  std::size_t wanted = std::max<std::size_t>(fixed_size_, 1);
  if (fixed_size_ == 0 && (is_fast || !helpers_.empty())) {
    const double rate = static_cast<double>(bytes) / elapsed.count();
    wanted = staffing_.review({sample_loads(now), is_fast ? carrying_.size() : 0, rate}, now);
  }
  if (wanted > size()) hire();
  if (wanted < size()) dismiss();
  if (!helpers_.empty()) deal_posts();
  while (!carrying_.empty()) take_front(carrying_).bytes = 0;
}

std::vector<double> Crew::sample_loads(Time now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(sampled_at_, now);
  std::vector<double> loads;
  for (std::size_t thread = 0; thread < size(); ++thread) {
    const Duration used = os::cpu_time_of(hand(thread).thread);
    loads.push_back((used - std::exchange(hand(thread).sampled, used)) / elapsed);
  }
  return loads;
}

void Crew::deal_posts() {
  std::vector<Share> shares;
  for (const Post& post : carrying_) shares.push_back({post.bytes, post.thread});
  deal(shares, size());
  for (auto share = shares.begin(); Post & post : carrying_) move(post, share++->thread);
}

void Crew::move(Post& post, std::size_t thread) {
  if (std::exchange(post.thread, thread) == thread) return;
  post.ListHook<Post>::unlink();
  hand(thread).posts.push_back(post);
  post.socket.move_to(hand(thread).poller);
}

// If the system has no descriptors or threads to give, the node goes on with those that it has.
void Crew::hire() {
  auto helper = std::make_unique<Helper>();
  if (!helper->poller) return;
  helper->dismissal = {helper->poller, os::Fd(eventfd(0, EFD_CLOEXEC)), *helper};
  if (!helper->dismissal) return;
  try {
    helper->thread = std::jthread([this, &self = *helper] {
      const std::lock_guard lock(baton_);
      while (!self.is_dismissed) go_round(self.poller, kNever);
    });
  } catch (const std::system_error&) {
    return;
  }
  helper->hand.thread = helper->thread.native_handle();
  helpers_.push_back(std::move(helper));
}

void Crew::dismiss() {
  Helper& helper = *helpers_.back();
  while (!helper.hand.posts.empty()) move(helper.hand.posts.front(), 0);
  eventfd_write(helper.dismissal.get(), 1);
  baton_.put_down_for([&] { helper.thread.join(); });
  helpers_.pop_back();
}

}  // namespace plasmid
