#include "datasets/client/tree_guard.h"

#include <sys/statvfs.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "datasets/client/apart.h"
#include "datasets/client/file_leases.h"
#include "os/process.h"

namespace plasmid {
namespace {

bool is_program(const os::Fd& file, unsigned mode) {
  std::array<char, 4> start{};
  std::ignore = pread(file.get(), start.data(), start.size(), 0);
  const std::string_view text(start.data(), start.size());
  return text == "\177ELF" || ((mode & 0111) != 0 && text.starts_with("#!"));
}

}  // namespace

TreeStamps::TreeStamps(std::filesystem::path top, std::vector<std::string> names, Of of)
    : top_(std::move(top)), names_(std::move(names)), of_(of) {
  if (of_ == Of::kNodesCopy) names_.insert(names_.begin(), "./");
  stamps_ = look();
}

// By name, as programs find them. In tmpfs a directory's size counts its entries, which shows a
// removal in the same tick of the clock as the first look.
std::vector<TreeStamps::Stamp> TreeStamps::look() const {
  const os::Fd top(open(top_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  std::vector<Stamp> stamps;
  stamps.reserve(names_.size());
  for (const std::string& name : names_) {
    struct stat status{};
    fstatat(top.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW);
    stamps.push_back({status.st_ino,
                      {status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec},
                      status.st_mode,
                      status.st_nlink,
                      {status.st_ctim.tv_sec, status.st_ctim.tv_nsec}});
  }
  return stamps;
}

// One job's hard link to a file changes its ctime, and must not fail all the others on the node.
bool TreeStamps::differ(const Stamp& then, const Stamp& now) const {
  const bool is_directory = S_ISDIR(then.mode);
  if (then.inode != now.inode) return true;
  if (of_ == Of::kPrivateCopy) return !is_directory && then.size_and_mtime != now.size_and_mtime;
  const bool was_linked = !is_directory && then.links != now.links;
  return then.size_and_mtime != now.size_and_mtime || then.mode != now.mode ||
         (then.ctime != now.ctime && !was_linked);
}

// From the end, so that it names a file rather than its directory.
std::string TreeStamps::find_change() const {
  const std::vector<Stamp> now = look();
  for (std::size_t i = names_.size(); i-- > 0;) {
    if (differ(stamps_[i], now[i])) return names_[i];
  }
  return {};
}

struct LeaseGuard::Thread {
  void run(const Terms& terms) {
    const os::DeskClient desk(terms.desk, terms.patience, [this] { return !is_stopped; });
    FileLeases leases(desk);
    Result<> taken = take_own_descriptors({terms.tree, terms.desk})
                         ? take_all(terms, leases)
                         : os::last_error("start a thread with descriptors of its own");
    leases.restore_limit();
    std::unique_lock lock(mutex);
    is_intact = taken.has_value();
    started = std::move(taken);
    changed.notify_all();
    // A signal would be quicker, but signals are the program's.
    const auto pause = std::chrono::milliseconds(250 + (terms.names.size() / 10));
    while (is_intact && !is_stopped) {
      changed.wait_for(lock, pause, [this] { return is_stopped || asked > answered; });
      if (!is_stopped) is_intact = leases.are_intact();
      answered = asked;
      changed.notify_all();
    }
  }

  Result<> take_all(const Terms& terms, FileLeases& leases) const {
    struct statvfs memory{};
    const bool runs_nothing =
        fstatvfs(terms.tree, &memory) == 0 && (memory.f_flag & ST_NOEXEC) != 0;
    const auto cannot_lease = [] {
      if (errno == EAGAIN) return fail(ErrorCode::kSystem, "a process can write the node's copy");
      if (errno != EMFILE) return os::last_error("lease the node's copy");
      return fail(ErrorCode::kSystem, kLacksDescriptors);
    };
    std::set<std::uint64_t> inodes;
    for (const std::string& name : terms.names) {
      if (is_stopped) break;
      if (name.ends_with('/')) continue;
      os::Fd file = leases.open(terms.tree, name.c_str());
      struct statx status{};
      if (!file || !look_at(file.get(), "", AT_EMPTY_PATH, status)) return cannot_lease();
      if (runs_nothing && is_program(file, status.stx_mode)) {
        return fail(ErrorCode::kSystem, name + " is a program, and /dev/shm is mounted noexec");
      }
      const bool is_immutable = (status.stx_attributes & STATX_ATTR_IMMUTABLE) != 0;
      if (!is_immutable && inodes.insert(status.stx_ino).second && !leases.add(std::move(file))) {
        return cannot_lease();
      }
    }
    return leases.flush() ? Result<>() : cannot_lease();
  }

  const pid_t process = os::this_process();
  std::atomic<bool> is_stopped = false;
  std::mutex mutex;
  std::condition_variable changed;
  std::optional<Result<>> started;
  bool is_intact = false;
  std::uint64_t asked = 0;
  std::uint64_t answered = 0;
  std::thread thread;
};

LeaseGuard::LeaseGuard() : thread_(std::make_unique<Thread>()) {}
LeaseGuard::LeaseGuard(LeaseGuard&&) noexcept = default;

Result<LeaseGuard> LeaseGuard::start(Terms terms, const SourceStep& step) {
  LeaseGuard guard;
  Thread& own = *guard.thread_;
  try {
    own.thread = os::thread_without_signals([&own, terms = std::move(terms)] { own.run(terms); });
  } catch (const std::system_error&) {
    return fail(ErrorCode::kSystem, "cannot start a thread");
  }
  const auto has_started = [&] {
    std::unique_lock lock(own.mutex);
    return own.changed.wait_for(lock, std::chrono::milliseconds(20),
                                [&] { return own.started.has_value(); });
  };
  while (!has_started()) {
    if (auto stepped = step(0); !stepped) return fail(stepped.error());
  }
  return own.started.value_or(Result<>()).map([&] { return std::move(guard); });
}

// A forked child has no such thread, and its copy of the mutex may be locked.
LeaseGuard::~LeaseGuard() {
  if (thread_ && thread_->process != os::this_process()) std::ignore = thread_.release();
  if (!thread_ || !thread_->thread.joinable()) return;
  {
    const std::scoped_lock lock(thread_->mutex);
    thread_->is_stopped = true;
  }
  thread_->changed.notify_all();
  const os::Uncancellable until_it_is_joined;
  thread_->thread.join();
}

bool LeaseGuard::is_intact() const {
  Thread& own = *thread_;
  if (own.process != os::this_process()) return true;
  std::unique_lock lock(own.mutex);
  const std::uint64_t question = ++own.asked;
  own.changed.notify_all();
  own.changed.wait(lock, [&] { return !own.is_intact || own.answered >= question; });
  return own.is_intact;
}

}  // namespace plasmid
