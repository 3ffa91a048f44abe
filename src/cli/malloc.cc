// Counts every allocation of this program and its libraries, and leaves the work to glibc's malloc.
// A sanitizer has a malloc of its own, so its builds count nothing.
#include <malloc.h>

#include <cerrno>
#include <cstdlib>

#include "node/memory/counted_heap.h"

#ifndef __has_feature
#define __has_feature(name) 0
#endif

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__) && \
    !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)

namespace {

using plasmid::CountedHeap;
using plasmid::HeapTally;

// glibc keeps it in the word before the block, above three flags. malloc_usable_size() would also
// read the next block's, which misses the cache.
std::size_t size_with_header(void* block) {
  return block == nullptr ? 0 : static_cast<const std::size_t*>(block)[-1] & ~std::size_t{7};
}

void* counted(void* block) {
  const std::size_t size = size_with_header(block);
  CountedHeap::count(&HeapTally::allocated, size);
  CountedHeap::note_end_of_block(reinterpret_cast<std::uintptr_t>(block) + size);
  return block;
}

}  // namespace

// NOLINTBEGIN: the names and signatures are glibc's.
extern "C" {

void* __libc_malloc(std::size_t size);
void* __libc_calloc(std::size_t count, std::size_t size);
void* __libc_realloc(void* block, std::size_t size);
void* __libc_memalign(std::size_t alignment, std::size_t size);
void __libc_free(void* block);

#pragma GCC visibility push(default)

void* malloc(std::size_t size) noexcept { return counted(__libc_malloc(size)); }

void* calloc(std::size_t count, std::size_t size) noexcept {
  return counted(__libc_calloc(count, size));
}

void* memalign(std::size_t alignment, std::size_t size) noexcept {
  return counted(__libc_memalign(alignment, size));
}

void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  return counted(__libc_memalign(alignment, size));
}

int posix_memalign(void** result, std::size_t alignment, std::size_t size) noexcept {
  void* block = counted(__libc_memalign(alignment, size));
  if (block == nullptr) return ENOMEM;
  *result = block;
  return 0;
}

void* realloc(void* block, std::size_t size) noexcept {
  const std::size_t before = size_with_header(block);
  void* moved = counted(__libc_realloc(block, size));
  if (moved != nullptr || size == 0) CountedHeap::count(&HeapTally::freed, before);
  return moved;
}

void free(void* block) noexcept {
  CountedHeap::count(&HeapTally::freed, size_with_header(block));
  __libc_free(block);
}

#pragma GCC visibility pop
}
// NOLINTEND

#endif
