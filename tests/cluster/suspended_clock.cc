// An LD_PRELOAD library that makes a pause of its process look like a suspension of the machine.
// Once the file $SUSPENDED_IF_EXISTS is made, CLOCK_MONOTONIC goes on from its last reading.
#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  constexpr std::int64_t kSecond = 1'000'000'000;
  static std::atomic<std::int64_t> last;
  static std::atomic<std::int64_t> lost;
  const int result =
      reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"))(clock, time);
  if (clock != CLOCK_MONOTONIC) return result;
  const std::int64_t real = time->tv_sec * kSecond + time->tv_nsec;
  if (unlink(getenv("SUSPENDED_IF_EXISTS")) == 0) lost = real - last;
  last = real - lost;
  *time = {last / kSecond, last % kSecond};
  return result;
}
