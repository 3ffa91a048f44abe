#include "os/lock_keeper.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <vector>

#include "os/processes.h"

namespace plasmid::os {
namespace {

// Standard output is the namespace. One look can miss a process that forks and ends during it.
constexpr const char* kKeeperScript = R"(trap "" HUP INT TERM
read -r others && [ -z "$others" ] && exit
is_needed() {
  for each in $others; do [ -e /proc/$each/ns/mnt ] && return; done
  for each in /proc/[0-9]*/ns/mnt; do [ $each -ef /proc/self/fd/1 ] && return; done
  false
}
while is_needed || is_needed; do sleep 1; done &)";

// The shell must hold no pipe or lock of the program's.
void close_inheritable(posix_spawn_file_actions_t& actions) {
  for (const int file : numbers_in("/proc/self/fd")) {
    if (file > STDERR_FILENO && fcntl(file, F_GETFD) == 0) {
      posix_spawn_file_actions_addclose(&actions, file);
    }
  }
}

// Gives an errno. In a session of its own, the shell is spared when this whole group is killed.
int spawn_keeper(pid_t& shell, const posix_spawn_file_actions_t& actions) {
  std::array<std::string, 4> words{"sh", "-c", kKeeperScript, "PATH=/usr/bin:/bin"};
  const std::array<char*, 4> arguments{words[0].data(), words[1].data(), words[2].data()};
  const std::array<char*, 2> environment{words[3].data()};
  posix_spawnattr_t attributes{};
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const int error =
      posix_spawn(&shell, "/bin/sh", &actions, &attributes, arguments.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  return error;
}

}  // namespace

Result<LockKeeper> LockKeeper::start(int mount_namespace, std::span<const int> locks) {
  std::array<int, 2> ends{-1, -1};
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data());
  Fd ours(ends[0]);
  const Fd theirs(ends[1]);
  int error = ours && theirs ? 0 : errno;
  posix_spawn_file_actions_t actions{};
  posix_spawn_file_actions_init(&actions);
  close_inheritable(actions);
  posix_spawn_file_actions_adddup2(&actions, theirs.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, mount_namespace, STDOUT_FILENO);
  // Each lock goes to another number and back, which lets the shell inherit it.
  for (const int lock : locks) {
    posix_spawn_file_actions_adddup2(&actions, lock, STDERR_FILENO);
    posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, lock);
  }
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t shell = 0;
  if (error == 0) error = spawn_keeper(shell, actions);
  posix_spawn_file_actions_destroy(&actions);
  if (errno = error; error != 0) return last_error("start /bin/sh to keep a dataset's files");
  return LockKeeper(std::move(ours), shell);
}

void LockKeeper::leave_for(std::span<const pid_t> processes) {
  say_last(fmt::format("stay {}", fmt::join(processes, " ")));
}

void LockKeeper::say_last(std::string words) {
  if (!line_ || getpid() != starter_) return;
  words += '\n';
  send(line_.get(), words.data(), words.size(), MSG_NOSIGNAL);
  shutdown(std::exchange(line_, {}).get(), SHUT_WR);
  while (waitpid(shell_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

}  // namespace plasmid::os
