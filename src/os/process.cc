#include "os/process.h"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstddef>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <limits>
#include <map>
#include <system_error>
#include <vector>

#include "base/units.h"
#include "os/fd.h"

namespace plasmid::os {
namespace {

Fd watch_signals(std::initializer_list<int> numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : numbers) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return Fd(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
}

namespace fs = std::filesystem;

struct Version {
  const char* mark;  // In a line of /proc/self/cgroup, before the path.
  const char* mount;
  std::vector<const char*> limits;
  const char* usage;
  std::string prefix;  // Of the names in memory.stat that count the groups below too.
};

// Nothing for "max", which is no limit.
std::optional<std::uint64_t> read_number(const fs::path& path) {
  std::uint64_t number = 0;
  return std::ifstream(path) >> number ? std::optional(number) : std::nullopt;
}

std::optional<MemoryLimit> limit_of(const fs::path& group, const Version& version) {
  constexpr std::uint64_t kNoLimit = std::uint64_t{1} << 62;  // Version 1 gives a larger number.
  std::uint64_t limit = kNoLimit;
  for (const char* name : version.limits)
    limit = std::min(limit, read_number(group / name).value_or(kNoLimit));
  auto used = limit < kNoLimit ? read_number(group / version.usage) : std::nullopt;
  if (!used) return std::nullopt;
  std::ifstream stat(group / "memory.stat");
  std::map<std::string, std::uint64_t> counts;
  std::string name;
  for (std::uint64_t bytes = 0; stat >> name >> bytes;) counts[name] = bytes;
  const std::uint64_t pages =
      counts[version.prefix + "active_file"] + counts[version.prefix + "inactive_file"];
  // The names of files in tmpfs count as reclaimable too, and are not. But each of those has an
  // inode, which is larger and counts as unreclaimable. Version 1 gives neither figure.
  const std::uint64_t names = counts["slab_reclaimable"];
  *used -= std::min(*used, pages + names - std::min(names, counts["slab_unreclaimable"]));
  return MemoryLimit{group.string(), limit, *used};
}

}  // namespace

// The kernel zeroes the page in a child, however that was made.
pid_t this_process() {
  static pid_t* const known = [] {
    void* page =
        mmap(nullptr, sizeof(pid_t), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    const bool is_wiped = page != MAP_FAILED && madvise(page, sizeof(pid_t), MADV_WIPEONFORK) == 0;
    return is_wiped ? static_cast<pid_t*>(page) : nullptr;
  }();
  if (known == nullptr) return getpid();
  static std::atomic<pid_t> generations = 0;  // A child inherits the count, and goes on from it.
  const std::atomic_ref process(*known);
  if (pid_t unknown = 0; process == 0) process.compare_exchange_strong(unknown, ++generations);
  return process;
}

int milliseconds_until(Time deadline) {
  if (deadline == kNever) return -1;
  const Time present = now();
  if (deadline <= present) return 0;  // The difference could overflow.
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - present).count();
  return static_cast<int>(std::min<std::int64_t>(left, std::numeric_limits<int>::max()));
}

Fd watch_process(pid_t pid) { return Fd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))); }

bool is_halted(pid_t pid) {
  std::string status;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/stat"), status);
  const std::string_view rest = std::string_view(status).substr(status.rfind(')') + 1);
  return rest.starts_with(" T") || rest.starts_with(" t") || rest.starts_with(" D");
}

std::string process_name(pid_t pid) {
  std::string name;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/comm"), name);
  std::ranges::replace_if(name, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return name;
}

void end_at_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT}) {
    // The default is better where it works, since it also interrupts a long system call.
    std::signal(number, getpid() == 1 ? [](int /*number*/) { _exit(0); } : SIG_DFL);
    sigaddset(&signals, number);
  }
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

Fd watch_stop_signals() {
  std::signal(SIGPIPE, SIG_IGN);
  return watch_signals({SIGTERM, SIGINT});
}

Fd watch_hangups() { return watch_signals({SIGHUP}); }

Signal take_signal(int watched) {
  signalfd_siginfo signal{};
  if (read(watched, &signal, sizeof signal) <= 0) return {};
  return {static_cast<int>(signal.ssi_signo), static_cast<pid_t>(signal.ssi_pid) == getppid()};
}

std::size_t usable_cores() {
  cpu_set_t allowed;
  const bool fits = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  return fits ? CPU_COUNT(&allowed) : CPU_SETSIZE;
}

std::thread thread_without_signals(std::function<void()> work) {
  struct AllBlocked {
    AllBlocked() {
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_SETMASK, &all, &before);
    }
    ~AllBlocked() { pthread_sigmask(SIG_SETMASK, &before, nullptr); }
    sigset_t before{};
  };
  const AllBlocked while_it_starts;
  return std::thread(std::move(work));
}

void for_each_in_parallel(std::size_t count, std::size_t helpers,
                          const std::function<void(std::size_t)>& act) {
  const Uncancellable until_all_are_joined;
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t index = next++; index < count; index = next++) act(index);
  };
  std::vector<std::thread> threads;
  threads.reserve(helpers);
  try {
    while (threads.size() < helpers) threads.push_back(thread_without_signals(work));
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer threads do the work.
  }
  work();
  for (std::thread& thread : threads) thread.join();
}

void use_one_heap() { mallopt(M_ARENA_MAX, 1); }

void trim_heap() { malloc_trim(0); }

Duration cpu_time_of_thread() {
  timespec spent{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &spent);
  return std::chrono::seconds(spent.tv_sec) + std::chrono::nanoseconds(spent.tv_nsec);
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  constexpr rlim_t kUsualMost = 4096;
  const Fd any(open("/", O_PATH | O_CLOEXEC));
  const Fd highest(fcntl(any.get(), F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kUsualMost) - 1));
}

// A new descriptor gets the lowest free number, so the reserve is the numbers just below the limit.
bool has_descriptor_to_spare(std::size_t held, std::size_t more) {
  constexpr std::size_t kLargestReserve = 128;
  const Fd lowest(open("/", O_PATH | O_CLOEXEC));
  if (!lowest) return !is_out_of_descriptors();
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) != 0 ||
         lowest.get() + more + std::min((held + more) / 2, kLargestReserve) < limit.rlim_cur;
}

std::uint64_t file_size_limit() {
  rlimit limit{};
  return getrlimit(RLIMIT_FSIZE, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

std::optional<std::uint64_t> read_kibibytes(const char* path, std::string_view name) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(name)) return std::strtoull(&line[name.size()], nullptr, 10) * kKiB;
  }
  return std::nullopt;
}

std::vector<MemoryLimit> memory_limits(const fs::path& root) {
  const Version first{":memory:/",
                      "sys/fs/cgroup/memory",
                      {"memory.limit_in_bytes"},
                      "memory.usage_in_bytes",
                      "total_"};
  const Version second{
      "0::/", "sys/fs/cgroup", {"memory.max", "memory.high"}, "memory.current", ""};
  std::vector<MemoryLimit> limits;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const Version& version = line.starts_with(second.mark) ? second : first;
    if (line.find(version.mark) == std::string::npos) continue;
    // In a container, only the end of this walk may exist: its own group is what is mounted.
    for (fs::path group = line.substr(line.find('/') + 1);; group = group.parent_path()) {
      if (auto found = limit_of(root / version.mount / group, version)) limits.push_back(*found);
      if (!group.has_relative_path()) break;
    }
  }
  return limits;
}

std::optional<MemoryLimit> tightest_memory_limit(const fs::path& root) {
  const std::vector<MemoryLimit> limits = memory_limits(root);
  if (limits.empty()) return std::nullopt;
  return std::ranges::min(limits, {}, &MemoryLimit::free);
}

std::optional<std::uint64_t> free_memory() {
  const auto available = read_kibibytes("/proc/meminfo", "MemAvailable:");
  const auto group = tightest_memory_limit();
  return available && group ? std::min(*available, group->free()) : available;
}

void notify_supervisor(std::string_view state) {
  const char* given = std::getenv("NOTIFY_SOCKET");
  const std::string_view path = given != nullptr ? given : "";
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() > sizeof address.sun_path) return;
  path.copy(address.sun_path, path.size());
  if (path.starts_with('@')) address.sun_path[0] = '\0';  // In the abstract namespace.
  const Fd channel(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(channel.get(), state.data(), state.size(), MSG_NOSIGNAL,
         reinterpret_cast<const sockaddr*>(&address),
         static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + path.size()));
}

}  // namespace plasmid::os
