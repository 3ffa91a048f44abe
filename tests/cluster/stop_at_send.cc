// An LD_PRELOAD library that stops its process, as SIGSTOP would, before write number $STOP_AT_SEND
// to its node. They are counted from when that variable is set.
#include <dlfcn.h>
#include <sys/socket.h>

#include <atomic>
#include <csignal>
#include <cstdlib>

extern "C" ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  static std::atomic<int> sends = 0;
  const char* last = getenv("STOP_AT_SEND");
  if (last != nullptr && sends++ == atoi(last)) raise(SIGSTOP);
  return reinterpret_cast<decltype(&send)>(dlsym(RTLD_NEXT, "send"))(socket, bytes, size, flags);
}
