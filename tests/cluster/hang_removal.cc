// An LD_PRELOAD library that holds up rmdir() for as long as the file $HANG_WHILE exists, and
// writes to that file to say so.
#include <dlfcn.h>
#include <unistd.h>

#include <cstdlib>

extern "C" int rmdir(const char* path) {
  while (truncate(getenv("HANG_WHILE"), 1) == 0) usleep(1000);
  return reinterpret_cast<decltype(&rmdir)>(dlsym(RTLD_NEXT, "rmdir"))(path);
}
