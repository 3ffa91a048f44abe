// A lookup in the store's table misses the cache two or three times, and a pass that does much for
// each object waits for every miss in turn. A loop that only looks lets the processor overlap them.
#pragma once

#include "base/prefetch.h"
#include "store/store.h"

namespace plasmid {

inline constexpr std::size_t kWarmedAtOnce = 64;

// For a pass over `count` objects that is about to find the one at `index`.
template <class IdAt>
void warm_copies(const Store& store, std::size_t index, std::size_t count, IdAt id_at) {
  if (index % kWarmedAtOnce != 0 || count == 1) return;
  for (std::size_t next = index; next < std::min(count, index + kWarmedAtOnce); ++next) {
    if (const Copy* copy = store.find(id_at(next))) prefetch_all(*copy);
  }
}

}  // namespace plasmid
