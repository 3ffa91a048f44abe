// An LD_PRELOAD library that holds up the removal of a dataset: at its start while the file
// $HANG_WHILE exists, or once 48 MiB of its room are committed while $HANG_AT_END does. It writes
// to that file to say so.
#include <dlfcn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#define REAL(function) reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, #function))

namespace {

void hang_while(const char* path) {
  while (path != nullptr && truncate(path, 1) == 0) usleep(1000);
}

}  // namespace

extern "C" int rmdir(const char* path) {
  hang_while(getenv("HANG_WHILE"));
  return REAL(rmdir)(path);
}

extern "C" int madvise(void* address, size_t length, int advice) {
  static std::atomic<size_t> committed = 0;
  const int result = REAL(madvise)(address, length, advice);
  const char* path = getenv("HANG_AT_END");
  const bool is_armed = advice == MADV_POPULATE_WRITE && path != nullptr && access(path, F_OK) == 0;
  if (is_armed && (committed += length) >= (48 << 20)) hang_while(path);
  return result;
}
