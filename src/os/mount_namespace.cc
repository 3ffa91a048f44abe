#include "os/mount_namespace.h"

#include <linux/capability.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <ranges>

#include "base/units.h"
#include "os/processes.h"

namespace plasmid::os {
namespace {

// glibc 2.28, which the wheel supports, knows nothing of the mount calls of Linux 5.2 and 5.12.
constexpr long kOpenTree = 428;
constexpr long kMoveMount = 429;
constexpr long kMountSetattr = 442;
constexpr unsigned kCloneTree = 1;
constexpr unsigned kWithAllBelow = 0x8000;
constexpr unsigned kFromDescriptor = 4;
constexpr std::array<std::uint64_t, 4> kReadOnly{1};

// A step that has failed, with errno set, or null.
using Failure = const char*;

// Runs `work` in a process that shares this one's memory and descriptors, while this thread waits.
// It sends no SIGCHLD and runs no fork handlers. `work` must take no lock, so it cannot allocate.
Result<> in_helper(const std::function<Failure()>& work) {
  struct Job {
    const std::function<Failure()>& work;
    Failure failure = "keep a helper process alive";
    int error = EINTR;
  } job{work};
  const auto run = [](void* argument) {
    Job& own = *static_cast<Job*>(argument);
    own.failure = own.work();
    own.error = errno;
    return 0;
  };
  Buffer stack(256 * kKiB);
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t helper =
      clone(run, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | CLONE_FILES, &job);
  if (helper < 0) {
    job.failure = "start a helper process";
    job.error = errno;
  } else {
    waitpid(helper, nullptr, __WCLONE);
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  errno = job.error;
  return job.failure == nullptr ? Result<>() : last_error(job.failure);
}

bool is_same_file(const struct stat& one, const struct stat& other) {
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

bool is_same_file(int one, int other) {
  std::array<struct stat, 2> status{};
  return fstatat(one, "", status.data(), AT_EMPTY_PATH) == 0 &&
         fstatat(other, "", &status[1], AT_EMPTY_PATH) == 0 && is_same_file(status[0], status[1]);
}

// A user namespace would take these away, and with them files that the process can read now.
bool has_capabilities() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, 2> sets{};
  return syscall(SYS_capget, &header, sets.data()) != 0 ||
         (sets[0].effective | sets[1].effective) != 0;
}

bool write_file(const char* path, std::string_view text) {
  const Fd file(open(path, O_WRONLY | O_CLOEXEC));
  return file && write_all(file.get(), std::as_bytes(std::span(text)));
}

bool map_to_itself(const char* path, unsigned id) {
  std::array<char, 32> line{};
  std::snprintf(line.data(), line.size(), "%u %u 1", id, id);
  return write_file(path, line.data());
}

bool make_read_only(int directory, const char* path) {
  return syscall(kMountSetattr, directory, path, AT_EMPTY_PATH, kReadOnly.data(),
                 sizeof kReadOnly) == 0;
}

Fd clone_mount(int directory, const char* path, unsigned more_flags = 0) {
  constexpr unsigned kFlags = kCloneTree | AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW | O_CLOEXEC;
  return Fd(static_cast<int>(syscall(kOpenTree, directory, path, kFlags | more_flags)));
}

bool attach(const Fd& tree, const std::string& to) {
  return tree && syscall(kMoveMount, tree.get(), "", AT_FDCWD, to.c_str(), kFromDescriptor) == 0;
}

Fd clone_read_only(int directory, const char* path) {
  Fd tree = clone_mount(directory, path);
  return tree && make_read_only(tree.get(), "") ? std::move(tree) : Fd();
}

// A program that resolves /dev/fd/N gets a path from the mount's root. So that is the directory's
// parent, and the path leads to no other file.
Fd view_through_parent(int directory, const char* name) {
  const Fd parent = clone_read_only(directory, "..");
  Fd view(openat(parent.get(), name, O_PATH | O_NOFOLLOW | O_CLOEXEC));
  return is_same_file(view.get(), directory) ? std::move(view) : Fd();
}

bool is_in_namespace(pid_t process, const struct stat& mount_namespace) {
  struct stat its{};
  return stat(("/proc/" + std::to_string(process) + "/ns/mnt").c_str(), &its) == 0 &&
         is_same_file(its, mount_namespace);
}

// The numbers of one kind of field in a list of mounts.
std::set<std::string> groups_after(std::string_view field, const std::string& mounts) {
  std::set<std::string> groups;
  for (std::size_t at = 0; (at = mounts.find(field, at)) != std::string::npos;) {
    at += field.size();
    groups.insert(mounts.substr(at, mounts.find(' ', at) - at));
  }
  return groups;
}

}  // namespace

// A working directory goes along into a new namespace, and the mount outlasts that namespace.
Fd read_only_view(int directory, const std::string& name) {
  Fd view = view_through_parent(directory, name.c_str());
  if (view) return view;
  std::ignore = in_helper([&]() -> Failure {
    if (fchdir(directory) == 0 && unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0) {
      view = view_through_parent(AT_FDCWD, name.c_str());
    }
    return nullptr;
  });
  return view;
}

bool can_make_views() {
  const auto try_one = [] { return static_cast<bool>(clone_read_only(AT_FDCWD, "/dev/null")); };
  return try_one() || in_helper([&]() -> Failure {
           return unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0 && try_one() ? nullptr : "mount";
         });
}

Result<MountNamespace> MountNamespace::create() {
  MountNamespace made;
  return in_helper([&] { return made.set_up(); }).map([&] { return std::move(made); });
}

Failure MountNamespace::set_up() noexcept {
  if (unshare(CLONE_NEWNS) != 0) {
    if (errno != EPERM || has_capabilities()) return "make a mount namespace";
    const uid_t user = geteuid();
    const gid_t group = getegid();
    if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return "make a user namespace";
    users_ = Fd(open("/proc/self/ns/user", O_RDONLY | O_CLOEXEC));
    if (!users_ || !write_file("/proc/self/setgroups", "deny") ||
        !map_to_itself("/proc/self/uid_map", user) || !map_to_itself("/proc/self/gid_map", group)) {
      return "set up a user namespace";
    }
  }
  if (mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) return "make mounts private";
  mounts_ = Fd(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
  root_ = Fd(open("/", O_PATH | O_CLOEXEC));
  working_directory_ = Fd(open("/proc/self/cwd", O_PATH | O_CLOEXEC));
  if (!mounts_ || !root_ || !working_directory_) return "open a mount namespace";
  return enter() ? nullptr : "enter a mount namespace";
}

bool MountNamespace::join() const noexcept {
  // The first fails with EINVAL in the process that made the user namespace.
  return (!users_ || setns(users_.get(), CLONE_NEWUSER) == 0 || errno == EINVAL) &&
         setns(mounts_.get(), CLONE_NEWNS) == 0 && fchdir(root_.get()) == 0 && chroot(".") == 0;
}

bool MountNamespace::enter() const noexcept {
  if (is_same_file(AT_FDCWD, working_directory_.get())) {
    return join() && fchdir(working_directory_.get()) == 0;
  }
  std::array<char, PATH_MAX> path{};
  return syscall(SYS_getcwd, path.data(), path.size()) > 0 && join() && chdir(path.data()) == 0;
}

Result<> MountNamespace::add_mount_points(const std::string& directory,
                                          std::span<const std::string> names) {
  bound_.push_back(directory);  // A mount point that is left looks like an empty file or directory.
  return in_helper([&]() -> Failure {
    if (!join() || mount("plasmid", directory.c_str(), "tmpfs", 0, "mode=0755") != 0 ||
        chdir(directory.c_str()) != 0) {
      return "mount a tmpfs";
    }
    umask(0);
    for (const std::string& name : names) {
      const bool is_directory = name.ends_with('/');
      if ((is_directory ? mkdir(name.c_str(), 0555 | S_IWUSR) : mknod(name.c_str(), 0444, 0)) !=
          0) {
        return "make a mount point";
      }
    }
    return make_read_only(AT_FDCWD, ".") ? nullptr : "make a tmpfs read-only";
  });
}

// A descriptor from outside the namespace cannot be mounted in it, so the name is opened anew.
bool MountNamespace::bind_read_only(const Bind& bind) {
  const Fd directory(open(bind.directory_name.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory) return false;
  errno = ESTALE;
  if (!is_same_file(directory.get(), bind.directory)) return false;
  Hidden* hidden = bind.hides_directory ? &hidden_.at(bind.to) : nullptr;
  if (hidden != nullptr && !hidden->directory) {
    hidden->directory = Fd(open(bind.to.c_str(), O_PATH | O_CLOEXEC));
    hidden->mounts = clone_mount(hidden->directory.get(), "", kWithAllBelow);
  }
  if (!attach(clone_read_only(directory.get(), bind.from.c_str()), bind.to)) return false;
  const auto put_back = [&](const std::string& path) {
    return attach(clone_mount(hidden->directory.get(), &path[bind.to.size() + 1]), path);
  };
  if (hidden == nullptr || std::ranges::all_of(bind.spared, put_back)) return true;
  umount2(bind.to.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
  return false;
}

Result<> MountNamespace::bind(std::span<Bind> binds) {
  for (const Bind& bind : binds) {
    if (bind.hides_directory) hidden_.try_emplace(bind.to);
  }
  const Result<> ran = in_helper([&]() -> Failure {
    if (!join()) return "enter a mount namespace";
    for (Bind& bind : binds) bind.error = bind_read_only(bind) ? 0 : errno;
    return nullptr;
  });
  for (const Bind& bind : binds) {
    if (!ran || bind.error != 0) continue;
    bound_.push_back(bind.to);
    bound_.insert(bound_.end(), bind.spared.begin(), bind.spared.end());
  }
  return ran;
}

// Each mount gets a group of its own, and stays a slave, so nothing goes out to the caller's.
Result<> MountNamespace::share_with_copies() {
  Fd list;
  Result<> shared = in_helper([&]() -> Failure {
    if (!join() || mount(nullptr, "/", nullptr, MS_REC | MS_SHARED, nullptr) != 0) {
      return "share a cover's mounts";
    }
    list = Fd(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
    return list ? nullptr : "list a cover's mounts";
  });
  std::string mounts;
  std::string piece(64 * kKiB, '\0');
  for (ssize_t size = 0; (size = read(list.get(), piece.data(), piece.size())) > 0;) {
    mounts.append(piece, 0, size);
  }
  peer_groups_ = groups_after(" shared:", mounts);
  return shared;
}

// A directory's mount stays: a process inside it would lose its way to "..".
void MountNamespace::uncover(const std::string& path) {
  const auto above = std::ranges::find_if(
      hidden_, [&](const auto& each) { return (path + '/').starts_with(each.first + '/'); });
  const std::string below = above == hidden_.end() ? "" : '.' + path.substr(above->first.size());
  const Result<> done = in_helper([&]() -> Failure {
    const bool is_shown =
        join() &&
        (below.empty() ? umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0
                       : attach(clone_mount(above->second.directory.get(), below.c_str()), path));
    return is_shown ? nullptr : "uncover a file";
  });
  if (done && !below.empty()) bound_.push_back(path);
}

// Each unmount waits for the kernel's readers, whereas the end of a namespace waits only once. Only
// an unmount that is not lazy tells whether the mount is in use.
bool MountNamespace::unbind_all() {
  const auto shares_one = [&](const std::string& mounts) {
    std::set<std::string> groups = groups_after(" master:", mounts);
    groups.merge(groups_after(" shared:", mounts));
    return std::ranges::any_of(groups, [&](const auto& it) { return peer_groups_.contains(it); });
  };
  if (processes_inside().empty() && processes_elsewhere(shares_one).empty()) return false;
  bool is_any_busy = false;
  const Result<> ran = in_helper([&]() -> Failure {
    if (!join()) return "enter a mount namespace";
    for (const std::string& path : std::views::reverse(bound_)) {
      if (umount2(path.c_str(), UMOUNT_NOFOLLOW) == 0) continue;
      is_any_busy |= static_cast<bool>(Fd(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)));
      const auto hidden = hidden_.find(path);
      if (hidden == hidden_.end() || !attach(hidden->second.mounts, path)) {
        umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
      }
    }
    return nullptr;
  });
  bound_.clear();
  return is_any_busy || !ran;
}

std::vector<pid_t> MountNamespace::processes_with_copies(std::span<const std::string> names) const {
  return processes_elsewhere([&](const std::string& mounts) {
    return std::ranges::any_of(
        names, [&](const std::string& name) { return mounts.find(name) != std::string::npos; });
  });
}

std::vector<pid_t> MountNamespace::processes_elsewhere(
    const std::function<bool(const std::string&)>& has_mounts) const {
  std::vector<pid_t> found = processes_inside();
  found.push_back(getpid());
  found = with_descendants(found);
  std::array<struct stat, 2> known{};
  fstat(mounts_.get(), known.data());
  stat("/proc/self/ns/mnt", &known[1]);
  std::erase_if(found, [&](pid_t process) {
    if (is_in_namespace(process, known[0]) || is_in_namespace(process, known[1])) return true;
    std::string mounts;
    std::getline(std::ifstream("/proc/" + std::to_string(process) + "/mountinfo"), mounts, '\0');
    return !has_mounts(mounts);
  });
  return found;
}

std::vector<pid_t> MountNamespace::processes() const {
  return with_descendants(processes_inside());
}

std::vector<pid_t> MountNamespace::processes_inside() const {
  struct stat own{};
  fstat(mounts_.get(), &own);
  std::vector<pid_t> inside = numbers_in("/proc");
  std::erase_if(inside, [&](pid_t process) { return !is_in_namespace(process, own); });
  return inside;
}

}  // namespace plasmid::os
