// The part of Store that decides where a copy lies, and how much is evicted for it.
#include "base/check.h"
#include "store/store.h"

namespace plasmid {
namespace {

constexpr std::size_t kMostEvictedAtOnce = 4096;
// Objects of this share of the store are too few to use up the Pager's mappings.
constexpr std::uint64_t kShareToPageAtOnce = 256;
// So much of a store may lie free in small holes before it is worth mapping or joining them.
constexpr std::uint64_t kShareOfHoles = 16;

}  // namespace

// A large object evicts only until there are pages enough for it. If that takes a quarter more than
// its size, the holes are too small, and the Compactor gets a turn. A smaller object evicts until
// it has a hole, since the next objects will fill the holes that were too small.
std::optional<Reservation> Store::reserve(std::uint64_t size, std::uint64_t alignment) {
  const Layout layout(size);
  const std::uint64_t bytes = layout.footprint(alignment);
  const bool is_large = !layout.is_small() && bytes >= capacity() / kShareToPageAtOnce;
  const std::uint64_t most_free = std::max(bytes + (bytes / 4), capacity() / kShareOfHoles);
  std::uint64_t page_at = is_large ? bytes : most_free;
  const std::uint64_t sheltered = sheltered_bytes_;
  has_more_to_evict_ = false;
  for (std::size_t evicted = 0; bytes <= obtainable() && !has_more_to_evict_;) {
    std::optional<Extent> extent = allocator_.allocate(bytes, alignment);
    const std::uint64_t free = capacity() - used();
    const bool is_last_try = !can_evict() || (is_large && free >= most_free && !are_holes_joined_);
    if (!extent && (is_last_try || (!layout.is_small() && free >= page_at))) {
      extent = pager_.allocate(bytes, is_large);
      page_at = free + (bytes / 32);
      evicted += bytes / kMiB;  // A search takes time too.
    }
    if (extent && is_large) are_holes_joined_ = false;
    if (extent) return hold(*extent);
    has_more_to_evict_ = pager_.prepared_bytes() == bytes;
    if (has_more_to_evict_ || (is_last_try && !is_large && pager_.abandon())) continue;
    if (is_last_try) break;
    evict_coldest();
    has_more_to_evict_ = ++evicted >= kMostEvictedAtOnce;
  }
  has_more_to_evict_ = has_more_to_evict_ || sheltered_bytes_ > sheltered;
  return std::nullopt;
}

std::optional<Reservation> Store::reserve_hole(std::uint64_t bytes) {
  const std::optional<Extent> extent = allocator_.allocate(bytes);
  return extent ? std::optional(hold(*extent)) : std::nullopt;
}

Reservation Reservation::take_front(std::uint64_t bytes) {
  if (bytes == extent_.length) return std::move(*this);
  extent_ = {extent_.offset + bytes, extent_.length - bytes};
  return {*store_, {extent_.offset - bytes, bytes}, held_since_};
}

Reservation Store::hold(Extent extent) {
  count_pinned(epoch_, static_cast<std::int64_t>(extent.length));
  return {*this, extent, epoch_};
}

bool Store::is_movable(const Copy& copy) const {
  const Copy& host = copy.host();
  return host.pins == 0 && host.own.has_room() && host.own.extent.length <= kLargestMovable &&
         !pager_.is_alias(host.own.extent);
}

void Store::move(Copy& copy, std::uint64_t to) {
  check(is_movable(copy), "nothing reads a copy that is moved");
  Extent& extent = copy.host().own.extent;
  copy_bytes(extent.of(memory_), memory_.subspan(to));
  allocator_.release(extent);
  extent.offset = to;
  allocator_.take(extent);
  ++releases_;
}

bool Store::make_entries(std::uint64_t count, HeapBudget::Use use, std::uint64_t beside) {
  has_more_to_evict_ = false;
  if (heap_ == nullptr) return true;
  const auto lacking = [&] { return pool_.growth_for(count); };
  const auto take = [&](HeapBudget::Use to_grow) {
    const std::uint64_t rest = (count * kIndexBytes) + beside;
    return heap_->take(lacking() + rest, lacking() > 0 ? to_grow : HeapBudget::Use::kCalls);
  };
  if (!can_evict()) return take(use);
  // Cache gives way early, since a call that finds no heap cannot wait for it to be evicted.
  if (take(HeapBudget::Use::kKeepingCache)) return true;
  // If there are places enough, the heap itself is short, and only emptied slabs give it back.
  const bool wants_places = lacking() > 0;
  for (std::size_t evicted = 0; can_evict() && !has_more_to_evict_;) {
    evict_coldest();
    if (wants_places && lacking() == 0) break;
    has_more_to_evict_ = ++evicted == kMostEvictedAtOnce;
  }
  return !has_more_to_evict_ && take(use);
}

}  // namespace plasmid
