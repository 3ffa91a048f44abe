// An LD_PRELOAD library for a node, which acts on files in the directory $SWITCHES. If "spoil"
// exists, it is removed, and that one read of the disk gives wrong bytes. If "hold" exists, it is
// renamed "held", and that read waits until it has gone.
#include <dlfcn.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <string>

#define REAL(function) reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, #function))

extern "C" ssize_t preadv(int file, const iovec* parts, int count, off_t offset) {
  const auto path = [](const char* name) { return std::string(getenv("SWITCHES")) + "/" + name; };
  if (rename(path("hold").c_str(), path("held").c_str()) == 0) {
    while (access(path("held").c_str(), F_OK) == 0) usleep(1000);
  }
  const ssize_t read = REAL(preadv)(file, parts, count, offset);
  if (read > 0 && unlink(path("spoil").c_str()) == 0) {
    for (ssize_t i = 0; i < read; ++i) static_cast<char*>(parts->iov_base)[i] ^= 1;
  }
  return read;
}

// Without asynchronous I/O, every read goes through preadv.
extern "C" long syscall(long number, ...) noexcept {
  va_list list;
  va_start(list, number);
  long with[6];
  for (long& argument : with) argument = va_arg(list, long);
  va_end(list);
  if (number == SYS_io_setup) return -1;
  static const auto real = REAL(syscall);
  return real(number, with[0], with[1], with[2], with[3], with[4], with[5]);
}
