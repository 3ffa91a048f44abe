#include "node/guarded_home.h"

#include <sys/inotify.h>

#include <array>
#include <climits>
#include <system_error>

namespace plasmid {
namespace {

// A try that fails may itself remove a name, and so wake the guard.
constexpr auto kRestAfterFailure = std::chrono::milliseconds(50);

}  // namespace

GuardedHome::~GuardedHome() {
  if (!guard_.joinable()) return;
  guard_.request_stop();
  inotify_rm_watch(events_.get(), watch_);  // The end of a watch is an event, which wakes it.
}

Result<std::shared_ptr<const os::DatasetHome>> GuardedHome::get() {
  const std::lock_guard lock(mutex_);
  if (!home_ || !keep_name()) {
    Result<os::DatasetHome> made = os::DatasetHome::create(group_);
    if (!made) return fail(made.error());
    home_ = std::make_shared<const os::DatasetHome>(std::move(*made));
  }
  if (!guard_.joinable()) start_guard();
  return home_;
}

// False if another user has taken it, or nothing can be made.
bool GuardedHome::keep_name() {
  if (home_->is_in_place()) return true;
  std::error_code error;
  if (exists(symlink_status(home_->path(), error))) return false;
  Result<os::DatasetHome> made = os::DatasetHome::create(group_, home_->path());
  if (made) home_ = std::make_shared<const os::DatasetHome>(std::move(*made));
  return made.has_value();
}

// A node that can have no thread or no watch goes without, until its next dataset.
void GuardedHome::start_guard() {
  events_ = os::Fd(inotify_init1(IN_CLOEXEC));
  const std::filesystem::path parent = home_->path().parent_path();
  watch_ = inotify_add_watch(events_.get(), parent.c_str(), IN_DELETE | IN_MOVED_FROM);
  if (watch_ < 0) return;
  auto guard = [this](const std::stop_token& stop) {
    std::array<std::byte, 16 * (sizeof(inotify_event) + NAME_MAX + 1)> ignored{};
    while (!stop.stop_requested()) {
      std::unique_lock lock(mutex_);
      const bool has_name = keep_name();
      lock.unlock();
      if (!has_name) std::this_thread::sleep_for(kRestAfterFailure);
      if (read(events_.get(), ignored.data(), ignored.size()) < 0 && errno != EINTR) return;
    }
  };
  try {
    guard_ = std::jthread(std::move(guard));
  } catch (const std::system_error&) {
    return;
  }
}

}  // namespace plasmid
