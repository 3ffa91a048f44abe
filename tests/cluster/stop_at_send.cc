// An LD_PRELOAD library that stops its process just before or just after a send to the node, at
// step $STOP_AT_STEP, and first makes a link $STOPPED to its pid. A forked child counts on.
#include <dlfcn.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <string>

namespace {

void take_step() {
  static std::atomic<int> steps = 0;
  if (steps++ == atoi(getenv("STOP_AT_STEP")) &&
      symlink(std::to_string(getpid()).c_str(), getenv("STOPPED")) == 0) {
    raise(SIGSTOP);
  }
}

}  // namespace

extern "C" ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  take_step();
  const auto next = reinterpret_cast<decltype(&send)>(dlsym(RTLD_NEXT, "send"));
  const ssize_t count = next(socket, bytes, size, flags);
  take_step();
  return count;
}
