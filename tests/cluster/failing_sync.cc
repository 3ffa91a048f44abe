// An LD_PRELOAD library that makes a disk fail to sync for as long as the file $FAIL_WHILE exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

extern "C" int fsync(int file) {
  if (access(getenv("FAIL_WHILE"), F_OK) != 0) return static_cast<int>(syscall(SYS_fsync, file));
  errno = EIO;
  return -1;
}

extern "C" int fdatasync(int file) { return fsync(file); }
