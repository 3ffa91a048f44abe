// An LD_PRELOAD library that stops its process just before it waits for events, once for each time
// that the file $FREEZE_WHEN_EXISTS is made. Its next round then has both timers and messages, as
// on a busy machine. After a plain SIGSTOP, the wait is interrupted and the timers come first.
#include <dlfcn.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

extern "C" int epoll_wait(int epoll, epoll_event* events, int most, int timeout) {
  if (unlink(getenv("FREEZE_WHEN_EXISTS")) == 0) raise(SIGSTOP);
  const auto next = reinterpret_cast<decltype(&epoll_wait)>(dlsym(RTLD_NEXT, "epoll_wait"));
  return next(epoll, events, most, timeout);
}
