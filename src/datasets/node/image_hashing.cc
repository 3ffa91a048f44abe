#include "datasets/node/image_hashing.h"

#include <algorithm>
#include <atomic>

#include "base/layout.h"
#include "base/units.h"
#include "os/process.h"

namespace plasmid {
namespace {

std::uint64_t helpers_to_hash(std::uint64_t size) {
  constexpr std::uint64_t kMostHelpers = 3;
  return std::min(size / (64 * kMiB), kMostHelpers);
}

}  // namespace

std::uint64_t hash_image(MutableBytes stored, std::uint64_t size) {
  const Layout layout(size);
  os::for_each_in_parallel(layout.root(), helpers_to_hash(size), [&](std::size_t block) {
    layout.add_sum(stored, static_cast<std::uint32_t>(block));
  });
  return checksum_of(layout.extent(layout.root()).of(stored));
}

bool is_image_intact(Bytes stored, std::uint64_t size, std::uint64_t checksum) {
  const Layout layout(size);
  if (!layout.is_intact(stored, checksum, layout.root())) return false;
  std::atomic<bool> is_sound = true;
  os::for_each_in_parallel(layout.root(), helpers_to_hash(size), [&](std::size_t block) {
    if (!layout.is_intact(stored, checksum, static_cast<std::uint32_t>(block))) is_sound = false;
  });
  return is_sound;
}

}  // namespace plasmid
