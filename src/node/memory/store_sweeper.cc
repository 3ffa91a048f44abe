#include "node/memory/store_sweeper.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <csignal>
#include <string>
#include <thread>

#include "os/process.h"
#include "os/tcp.h"

namespace plasmid {
namespace {

constexpr int kLine = STDIN_FILENO;
constexpr Duration kAfterSignal = std::chrono::seconds(1);
constexpr int kStore = STDERR_FILENO + 1;

// In a session of its own, so that what kills the node's process group spares it.
bool spawn(const os::Fd& line, const os::Fd& store) {
  std::string name = "plasmid";
  std::string argument(StoreSweeper::kArgument);
  const std::array<char*, 3> arguments{name.data(), argument.data(), nullptr};
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_t actions;
  posix_spawnattr_init(&attributes);
  posix_spawn_file_actions_init(&actions);
  const bool has_started =
      posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID) == 0 &&
      posix_spawn_file_actions_adddup2(&actions, line.get(), kLine) == 0 &&
      posix_spawn_file_actions_adddup2(&actions, store.get(), kStore) == 0 &&
      posix_spawn(nullptr, "/proc/self/exe", &actions, &attributes, arguments.data(), environ) == 0;
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  return has_started;
}

}  // namespace

void StoreSweeper::start() {
  if (line_ && !os::has_hung_up(line_.get())) return;
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
  os::Fd ours(ends[0]);
  const os::Fd theirs(ends[1]);
  const os::Fd store = store_.open_without_locks();
  std::ignore = std::signal(SIGCHLD, SIG_IGN);  // A node has no other child, and waits for none.
  if (store && spawn(theirs, store)) line_ = std::move(ours);
}

void StoreSweeper::dismiss() {
  if (line_) send(line_.get(), "", 1, MSG_NOSIGNAL);
  line_ = {};
}

int StoreSweeper::run() {
  struct stat status{};
  if (fstat(kStore, &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink != 0) return 1;
  if (char byte = 0; TEMP_FAILURE_RETRY(recv(kLine, &byte, 1, 0)) != 0) return 0;
  const auto size = static_cast<std::uint64_t>(status.st_size);
  // A dying node's socket can close a moment before its lock goes.
  while (os::is_node_alive(kStore, size))
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  // A worker that has yet to narrow its lock may be dying too, and will then free nothing.
  // It may also be suspended, and a supervisor restarts the node only once this has ended.
  const os::Fd stops = os::watch_stop_signals();
  for (Time ends_at = kNever; os::now() < ends_at;) {
    if (os::free_pages_except(kStore, os::KeptPages(size))) break;
    if (os::take_signal(stops.get())) ends_at = std::min(ends_at, os::now() + kAfterSignal);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  return 0;
}

}  // namespace plasmid
