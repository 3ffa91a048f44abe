// An LD_PRELOAD library that makes a node's disk hang for as long as the file $HANG_WHILE exists.
#include <dlfcn.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdlib>

#define REAL(function) reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, #function))

namespace {

void hang() {
  while (access(getenv("HANG_WHILE"), F_OK) == 0) usleep(1000);
}

}  // namespace

extern "C" ssize_t preadv(int file, const iovec* parts, int count, off_t offset) {
  hang();
  return REAL(preadv)(file, parts, count, offset);
}

extern "C" long syscall(long number, ...) noexcept {
  va_list list;
  va_start(list, number);
  long with[6];
  for (long& argument : with) argument = va_arg(list, long);
  va_end(list);
  if (number == SYS_io_submit) hang();
  static const auto real = REAL(syscall);
  return real(number, with[0], with[1], with[2], with[3], with[4], with[5]);
}

extern "C" ssize_t pwritev(int file, const iovec* parts, int count, off_t offset) {
  hang();
  return REAL(pwritev)(file, parts, count, offset);
}
