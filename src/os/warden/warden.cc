#include "os/warden/warden.h"

#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "os/process.h"
#include "os/processes.h"
#include "os/unix_socket.h"
#include "os/warden/masters.h"

namespace plasmid::os {
namespace {

constexpr int kWardensLine = STDIN_FILENO;

std::string find_command(const std::string& given) {
  const char* named = std::getenv("PLASMID_BINARY");  // NOLINT(concurrency-mt-unsafe)
  if (named != nullptr && *named != '\0') return named;
  return given.empty() ? "plasmid" : given;
}

// A process can have one listener, and a container's runtime may have taken that. Gives an errno.
int try_filter() {
  if (int scope = 0; std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> scope && scope == 3) {
    return EACCES;  // No caller's memory could be read.
  }
  const pid_t child = fork();
  if (child == 0)
    _exit(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && CallFilter().install() ? 0 : errno);
  int status = 0;
  if (child < 0 || waitpid(child, &status, 0) < 0) return errno;
  return WIFEXITED(status) ? WEXITSTATUS(status) : ENOSYS;
}

void answer_calls() {
  std::vector<Fd> listeners;
  for (bool has_cover = true; has_cover || !listeners.empty();) {
    std::vector<pollfd> events;
    events.reserve(listeners.size() + 1);
    for (const Fd& listener : listeners) events.push_back({listener.get(), POLLIN, 0});
    events.push_back({has_cover ? kWardensLine : -1, POLLIN, 0});
    if (poll(events.data(), events.size(), -1) < 0) continue;
    for (std::size_t i = 0; i < listeners.size(); ++i) {
      if ((events[i].revents & POLLHUP) != 0) listeners[i] = {};
      if (!listeners[i] || (events[i].revents & POLLIN) == 0) continue;
      const std::optional<TrappedCall> call = TrappedCall::receive(listeners[i].get());
      if (!call) continue;
      answer_for_master(*call);
    }
    if (events.back().revents != 0) {
      std::array<std::byte, 1> byte{};
      has_cover = receive_with_fd(kWardensLine, byte, listeners.emplace_back()) != 0;
    }
    std::erase_if(listeners, [](const Fd& listener) { return !listener; });
  }
}

}  // namespace

// It is nobody's child, and has a session of its own. A scheduler's SIGTERM reaches it all the
// same, and the programs may still need it then.
int Warden::run() {
  for (const int file : numbers_in("/proc/self/fd")) {
    if (file != kWardensLine) close(file);
  }
  occupy_standard_descriptors();
  sigset_t all{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  std::ignore = std::signal(SIGCHLD, SIG_DFL);
  int error = chdir("/") == 0 ? try_filter() : errno;
  const pid_t child = error == 0 ? fork() : 0;
  if (child > 0) _exit(0);
  if (child < 0) error = errno;
  if (send(kWardensLine, &error, sizeof error, MSG_NOSIGNAL) < 0 || error != 0) return 1;
  raise_descriptor_limit();
  answer_calls();
  return 0;
}

Result<Warden> Warden::start(const std::string& command) {
  std::string program = find_command(command);
  std::array<int, 2> ends{-1, -1};
  socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data());
  Fd ours(ends[0]);
  Fd theirs(ends[1]);
  if (!ours || !theirs) return last_error("make a socket");
  std::string argument(kArgument);
  const std::array<char*, 3> arguments{program.data(), argument.data()};
  posix_spawnattr_t attributes{};
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  posix_spawn_file_actions_t actions{};
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, theirs.get(), kWardensLine);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t first = 0;
  int error =
      posix_spawnp(&first, program.c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  theirs = {};
  if (error == 0) {
    TEMP_FAILURE_RETRY(waitpid(first, nullptr, 0));
    if (TEMP_FAILURE_RETRY(recv(ours.get(), &error, sizeof error, 0)) != sizeof error)
      error = ENOEXEC;
  }
  if (errno = error; error != 0)
    return last_error("have " + program + " keep files' groups in a user namespace");
  return Warden(std::move(ours));
}

bool Warden::submit() const noexcept {
  const Fd listener = filter_.install();
  const std::array<std::byte, 1> byte{};
  return listener && TEMP_FAILURE_RETRY(send_with_fd(line_.get(), byte, listener.get())) == 1;
}

// The message stays, for forked children too.
Result<> Warden::check() const {
  std::string text(2 * std::size_t{PATH_MAX}, '\0');
  const ssize_t size = recv(line_.get(), text.data(), text.size(), MSG_DONTWAIT | MSG_PEEK);
  if (size <= 0) return {};
  return fail(ErrorCode::kInvalidArgument, text.substr(0, size));
}

}  // namespace plasmid::os
