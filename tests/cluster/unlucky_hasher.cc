// For LD_PRELOAD. It stands for a writer with mappings of the files `a` and `b`, that gets its turn
// just before each read of either. It sets `b` to 1 only while `a` is 1.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace {

struct Flag {
  explicit Flag(const char* name) {
    const int file = open(name, O_RDWR | O_CLOEXEC);
    fstat(file, &status);
    byte = static_cast<char*>(mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    *byte = *byte;  // A page that is first read leaves the file's times as they are.
  }

  bool is(int file) const {
    struct stat other{};
    return fstat(file, &other) == 0 && other.st_dev == status.st_dev &&
           other.st_ino == status.st_ino;
  }

  struct stat status{};
  volatile char* byte;
};

const Flag a("a");
const Flag b("b");

}  // namespace

extern "C" ssize_t pread(int file, void* buffer, size_t count, off_t offset) {
  if (a.is(file)) {
    *b.byte = '0';
    *a.byte = '0';
  }
  if (b.is(file)) {
    *a.byte = '1';
    *b.byte = '1';
  }
  return syscall(SYS_pread64, file, buffer, count, offset);
}
