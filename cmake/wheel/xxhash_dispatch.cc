// Debian's static xxHash lacks the part that picks the widest vector unit at run time, without
// which checksums cost several times as much. This file is compiled once for each unit.
#define XXH_INLINE_ALL
#include <sodium/core.h>
#include <sodium/runtime.h>
#include <xxhash.h>

#include <cstddef>
#include <cstdint>

std::uint64_t xxh3_avx2(const void* bytes, std::size_t size);
std::uint64_t xxh3_avx512(const void* bytes, std::size_t size);

#if defined(__AVX512F__)
std::uint64_t xxh3_avx512(const void* bytes, std::size_t size) { return XXH3_64bits(bytes, size); }
#elif defined(__AVX2__)
std::uint64_t xxh3_avx2(const void* bytes, std::size_t size) { return XXH3_64bits(bytes, size); }
#else
extern "C" std::uint64_t XXH3_64bits_dispatch(const void* bytes, std::size_t size) {
  // libsodium examines the processor. Zig has no runtime for __builtin_cpu_supports.
  static const bool examined = sodium_init() >= 0;
  if (examined && sodium_runtime_has_avx512f()) return xxh3_avx512(bytes, size);
  if (examined && sodium_runtime_has_avx2()) return xxh3_avx2(bytes, size);
  return XXH3_64bits(bytes, size);
}
#endif
