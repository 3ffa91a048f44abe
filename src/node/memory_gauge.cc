#include "node/memory_gauge.h"

#include <algorithm>

#include "os/address_space.h"
#include "os/process.h"

namespace plasmid {
namespace {

using os::kLeastHeap;

// For what grows without asking, such as connections.
constexpr std::uint64_t kMargin = 4 * kMiB;

std::uint64_t less(std::uint64_t bytes, std::uint64_t by) { return bytes - std::min(bytes, by); }

}  // namespace

MemoryGauge::MemoryGauge(const Settings& settings, std::uint64_t store_bytes, os::OwedMemory& owed)
    : owed_(owed),
      for_buffers_(settings.inflight_bytes + settings.spill_buffer_bytes),
      for_page_tables_(store_bytes / 256),
      last_{0, kLeastHeap} {}

// A node that is out of descriptors cannot open the kernel's files, and goes by what it last saw.
HeapGauge::Reading MemoryGauge::read() {
  const bool was_manifest_read = owed_.is_manifest_read;
  const auto heap = os::read_kibibytes("/proc/self/status", "RssAnon:");
  const auto tables = os::read_kibibytes("/proc/self/status", "VmPTE:");
  const auto free = owed_.free_for_heap();
  if (!heap || !free) return last_;
  const std::uint64_t for_holes = *heap / 15;  // Between objects that are freed.
  // The kernel's index of the store's pages is about as large as their page tables.
  const std::uint64_t kept =
      for_buffers_ + less(for_page_tables_, 2 * tables.value_or(0)) + kMargin + for_holes;
  std::uint64_t spare = std::max(less(*free, kept), less(kLeastHeap, *heap));
  os::keep_address_space_in_reserve();
  // These limits also count what a table has reserved and not yet touched, and allow no least heap.
  if (const auto left = os::address_space_left()) spare = std::min(spare, less(*left / 2, kMargin));
  const std::uint64_t lasting =
      std::min(spare, std::max(less(*free, kept + owed_.slack), less(kLeastHeap, *heap)));
  return last_ = {*heap, lasting, spare - lasting, was_manifest_read || owed_.is_manifest_read};
}

void MemoryGauge::trim() { os::trim_heap(); }

}  // namespace plasmid
