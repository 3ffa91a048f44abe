// An LD_PRELOAD library that stops its process before each step, once $STOP_AT_STEPS is set. A step
// is a request to S3, or a call on a path that begins with that variable. With $STOP_AT_SENDS, each
// of the main thread's writes to its node is one too.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#define REAL(function) reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, #function))

namespace {

void stop_at(std::string_view path) {
  const char* place = getenv("STOP_AT_STEPS");
  if (place != nullptr && path.rfind(place, 0) == 0) raise(SIGSTOP);
}

bool is_request(std::string_view bytes) {
  return bytes.substr(0, bytes.find(' ')).find_first_not_of("ADEGHLOPSTU") == bytes.npos &&
         bytes.find(" /lab") <= sizeof "DELETE";
}

}  // namespace

extern "C" int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const auto mode = va_arg(rest, mode_t);
  va_end(rest);
  if ((flags & O_DIRECTORY) == 0) stop_at(path);
  return REAL(open)(path, flags, mode);
}

// The standard library lists a directory so.
extern "C" int openat(int directory, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const auto mode = va_arg(rest, mode_t);
  va_end(rest);
  stop_at(path);
  return REAL(openat)(directory, path, flags, mode);
}

extern "C" int rename(const char* from, const char* to) {
  stop_at(from);
  return REAL(rename)(from, to);
}

extern "C" int unlink(const char* path) {
  stop_at(path);
  return REAL(unlink)(path);
}

extern "C" ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  if (getenv("STOP_AT_STEPS") != nullptr &&
      (is_request({static_cast<const char*>(bytes), size}) ||
       (getenv("STOP_AT_SENDS") != nullptr && gettid() == getpid()))) {
    raise(SIGSTOP);
  }
  return REAL(send)(socket, bytes, size, flags);
}
