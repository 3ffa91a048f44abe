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

}  // namespace

std::optional<std::uint64_t> address_space_left() {
  std::optional<std::uint64_t> least;
  for (const auto& [resource, name] : {std::pair(RLIMIT_AS, "VmSize:"), {RLIMIT_DATA, "VmData:"}}) {
    rlimit limit{};
    if (getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) continue;
    const auto used = read_kibibytes("/proc/self/status", name);
    if (!used) return std::nullopt;
    const std::uint64_t left = limit.rlim_cur - std::min(*used, limit.rlim_cur);
    least = std::min(least.value_or(left), left);
  }
  return least;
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
