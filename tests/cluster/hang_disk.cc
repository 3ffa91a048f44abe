// An LD_PRELOAD library that makes a node's disk hang for as long as the file $HANG_WHILE exists.
#include <dlfcn.h>
#include <sys/uio.h>
#include <unistd.h>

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

extern "C" ssize_t pwritev(int file, const iovec* parts, int count, off_t offset) {
  hang();
  return REAL(pwritev)(file, parts, count, offset);
}
