#include "os/address_space.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <mutex>
#include <new>
#include <utility>

#include "base/units.h"
#include "os/process.h"

namespace plasmid::os {
namespace {

constexpr std::uint64_t kReserve = 8 * kMiB;
// What a thread gets under `ulimit -s unlimited`.
constexpr std::uint64_t kStack = 2 * kMiB;

std::mutex reserve_mutex;
void* reserve = MAP_FAILED;
std::uint64_t releases = 0;

// Several threads may fail at once, so each tries again after any thread's release.
void release_reserve() {
  thread_local std::uint64_t releases_seen = 0;
  const std::lock_guard lock(reserve_mutex);
  if (reserve != MAP_FAILED) {
    munmap(std::exchange(reserve, MAP_FAILED), kReserve);
    ++releases;
  }
  if (std::exchange(releases_seen, releases) == releases) throw std::bad_alloc();
}

std::optional<std::uint64_t> left_under(decltype(RLIMIT_AS) resource, std::string_view name) {
  rlimit limit{};
  if (getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return std::nullopt;
  const auto used = read_kibibytes("/proc/self/status", name);
  if (!used) return std::nullopt;
  return limit.rlim_cur - std::min(*used, limit.rlim_cur);
}

}  // namespace

std::optional<std::uint64_t> addresses_left() { return left_under(RLIMIT_AS, "VmSize:"); }

std::optional<std::uint64_t> address_space_left() {
  const auto addresses = addresses_left();
  const auto data = left_under(RLIMIT_DATA, "VmData:");
  return addresses && data ? std::min(addresses, data) : std::max(addresses, data);
}

void keep_address_space_in_reserve() {
  const std::lock_guard lock(reserve_mutex);
  reserve = mmap(nullptr, kReserve, PROT_READ | PROT_WRITE,
                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  std::set_new_handler(release_reserve);
}

void use_small_stacks() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStack);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace plasmid::os
