#include "os/owed_memory.h"

#include <algorithm>

#include "base/units.h"
#include "os/process.h"

namespace plasmid::os {
namespace {

std::optional<std::uint64_t> read_heap() { return read_kibibytes("/proc/self/status", "RssAnon:"); }

}  // namespace

std::int64_t OwedMemory::read_ceiling() const {
  const auto heap = read_heap();
  const auto free = free_memory();
  return heap && free ? static_cast<std::int64_t>(*heap + *free - moving) : kUnknown;
}

std::unique_lock<std::mutex> OwedMemory::begin_change() {
  std::unique_lock lock(changing);
  ceiling_ = read_ceiling();
  return lock;
}

std::int64_t OwedMemory::gain_in_change() const {
  const std::int64_t ceiling = read_ceiling();
  return ceiling == kUnknown || ceiling_ == kUnknown ? 0 : ceiling - ceiling_;
}

void OwedMemory::take_in_change(std::uint64_t bytes) {
  if (ceiling_ != kUnknown) ceiling_ -= static_cast<std::int64_t>(bytes);
}

// To subtract a debt that is too high would fail calls whenever a large dataset is removed. So
// during a change, the heap may have what it could have had when that began.
std::optional<std::uint64_t> OwedMemory::free_for_heap() {
  const std::unique_lock steady(changing, std::try_to_lock);
  const std::uint64_t owed_before = moving;
  const auto free = free_memory();
  if (!free) return std::nullopt;
  const std::uint64_t least = *free - std::min(*free, std::max(owed_before, moving.load()));
  if (steady) return least;
  const auto heap = read_heap();
  if (!heap) return std::nullopt;
  return std::clamp(ceiling_ - static_cast<std::int64_t>(*heap), static_cast<std::int64_t>(least),
                    static_cast<std::int64_t>(*free));
}

bool can_spare_memory(std::uint64_t bytes) {
  constexpr std::uint64_t kMargin = 16 * kMiB;
  return free_memory().value_or(UINT64_MAX) >= bytes + kMargin;
}

bool has_heap_taken(std::uint64_t bytes) {
  constexpr std::uint64_t kMargin = kMiB;
  const auto is_taken = [&] {
    return read_heap().value_or(0) > kLeastHeap &&
           free_memory().value_or(UINT64_MAX) < bytes + kMargin;
  };
  if (!is_taken()) return false;
  trim_heap();
  return is_taken();
}

}  // namespace plasmid::os
