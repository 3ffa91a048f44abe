#include "store/eviction_order.h"

#include <algorithm>
#include <bit>

#include "base/units.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kBytesForGhost = 8 * kKiB;  // Of the store.
constexpr std::uint64_t kMostGhosts = 1 << 17;
constexpr std::uint64_t kStoreOverLargeGhost = 64;
constexpr std::uint32_t kStepsInTurnover = 16;

std::uint64_t ghost_hash(const Copy& copy) { return checksum_of(bytes_of(copy.id)); }

}  // namespace

// A copy that was pushed has its reader still to come.
bool EvictionOrder::is_wanted(const Copy& copy) {
  return copy.reads() > 1 || (copy.reads() == 0 && copy.was_pushed());
}

void EvictionOrder::add(Copy& copy) {
  if (copy.reads() == 1 && was_lately_evicted(copy)) copy.count_read();
  (is_wanted(copy) ? wanted_ : spent_).add(copy);
}

void EvictionOrder::make_cold(Copy& copy) {
  copy.unlink();
  (is_wanted(copy) ? cold_wanted_ : cold_spent_).add(copy);
}

Copy* EvictionOrder::next() {
  for (LruList* list : {&cold_spent_, &spent_, &cold_wanted_, &wanted_}) {
    if (Copy* oldest = list->oldest()) return oldest;
  }
  return nullptr;
}

// A turnover is the eviction of as many bytes as the store has.
std::uint32_t EvictionOrder::clock() const {
  return static_cast<std::uint32_t>(evicted_bytes_ / ((capacity_ / kStepsInTurnover) + 1));
}

void EvictionOrder::on_evicted(const Copy& copy) {
  ghosts_.resize(std::bit_ceil(std::min(capacity_ / kBytesForGhost, kMostGhosts)));
  evicted_bytes_ += copy.size;
  const std::uint64_t hash = ghost_hash(copy);
  const bool is_large = copy.size >= capacity_ / kStoreOverLargeGhost;
  Ghost& ghost = ghosts_[hash & (ghosts_.size() - 1)];
  if (copy.reads() == 0 || (ghost.is_large != 0 && !is_large && is_fresh(ghost))) return;
  ghost = {static_cast<std::uint32_t>(hash >> 33U) & INT32_MAX, is_large ? 1U : 0U, clock()};
}

bool EvictionOrder::was_lately_evicted(const Copy& copy) const {
  if (ghosts_.empty()) return false;
  const std::uint64_t hash = ghost_hash(copy);
  const Ghost& ghost = ghosts_[hash & (ghosts_.size() - 1)];
  return ghost.fingerprint == hash >> 33U && is_fresh(ghost);
}

bool EvictionOrder::is_fresh(const Ghost& ghost) const {
  return clock() - ghost.evicted_at <= kStepsInTurnover * (ghost.is_large != 0 ? 32 : 1);
}

}  // namespace plasmid
