// An LD_PRELOAD library that makes a call fail as it does when the system is short of something,
// for as long as $REFUSE_IN has a file with the name of that call.
#include <dlfcn.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string>

#define REAL(function) reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, #function))

namespace {

bool is_refused(const char* call, int error) {
  const bool refused = access((std::string(getenv("REFUSE_IN")) + '/' + call).c_str(), F_OK) == 0;
  errno = error;
  return refused;
}

}  // namespace

extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                              void* (*work)(void*), void* argument) noexcept {
  if (is_refused("pthread_create", EAGAIN)) return EAGAIN;
  return REAL(pthread_create)(thread, attributes, work, argument);
}

extern "C" int epoll_ctl(int epoll, int operation, int fd, epoll_event* event) noexcept {
  if (operation != EPOLL_CTL_DEL && is_refused("epoll_ctl", ENOSPC)) return -1;
  return REAL(epoll_ctl)(epoll, operation, fd, event);
}

// Every other call fails.
extern "C" ssize_t send(int socket, const void* bytes, size_t count, int flags) {
  static unsigned calls = 0;
  if (is_refused("send", ENOBUFS) && calls++ % 2 == 0) return -1;
  return REAL(send)(socket, bytes, count, flags);
}

extern "C" int fsync(int file) { return is_refused("fsync", EIO) ? -1 : REAL(fsync)(file); }
extern "C" int syncfs(int file) noexcept {
  return is_refused("syncfs", EIO) ? -1 : REAL(syncfs)(file);
}

extern "C" int fdatasync(int file) {
  return is_refused("fdatasync", EIO) ? -1 : REAL(fdatasync)(file);
}
