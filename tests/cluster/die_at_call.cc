// An LD_PRELOAD library that kills its process, as kill -9 would, at step $DIE_AT_STEP. Each call
// that writes to the node or to the store is three steps: before it, halfway, and after it.
// Steps are counted from when that variable is set.
#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <atomic>
#include <csignal>
#include <cstdlib>

#define REAL(function) reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, #function))

namespace {

bool is_last_step() {
  static std::atomic<int> steps = 0;
  const char* last = getenv("DIE_AT_STEP");
  return last != nullptr && steps++ == atoi(last);
}

template <class Half, class Whole>
ssize_t in_steps(Half half, Whole whole) {
  if (is_last_step()) raise(SIGKILL);
  if (is_last_step()) {
    half();
    raise(SIGKILL);
  }
  const ssize_t count = whole();
  if (is_last_step()) raise(SIGKILL);
  return count;
}

}  // namespace

extern "C" ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  return in_steps([&] { REAL(send)(socket, bytes, size / 2, flags); },
                  [&] { return REAL(send)(socket, bytes, size, flags); });
}

extern "C" ssize_t pwritev(int file, const iovec* parts, int count, off_t offset) {
  const iovec half{parts->iov_base, parts->iov_len / 2};
  return in_steps([&] { REAL(pwritev)(file, &half, 1, offset); },
                  [&] { return REAL(pwritev)(file, parts, count, offset); });
}
