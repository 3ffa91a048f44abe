// For passes over many small objects, whose cost is that of their cache misses.
#pragma once

#include <cstddef>

namespace plasmid {

// So many objects take about as long as one miss, and more than a few misses at once gain nothing.
inline constexpr std::size_t kPrefetchAhead = 4;

template <class T>
void prefetch_all(const T& object) {
  constexpr std::size_t kCacheLine = 64;
  const auto* bytes = reinterpret_cast<const std::byte*>(&object);
  for (std::size_t at = 0; at < sizeof(T); at += kCacheLine) __builtin_prefetch(bytes + at);
  __builtin_prefetch(bytes + sizeof(T) - 1);
}

}  // namespace plasmid
