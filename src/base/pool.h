// Memory for objects of one type that come and go by the million.
//
// The general heap scatters them, and spends most of its time missing the cache. Here those that
// are made together lie together, in a slab that is given back when its last has gone.
#pragma once

#include <sanitizer/asan_interface.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <new>
#include <utility>

#include "base/list.h"

namespace plasmid {

// It must outlive its objects.
template <class T>
class Pool {
 public:
  struct Deleter {
    void operator()(T* object) const {
      object->~T();
      Slab& slab = Slab::around(object);
      slab.pool.give_back(slab, object);
    }
  };
  using Pointer = std::unique_ptr<T, Deleter>;

  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() { with_room_.clear_and_dispose(release); }

  template <class... Arguments>
  Pointer make(Arguments&&... arguments) {
    if (with_room_.empty())
      with_room_.push_back(*new (::operator new(kUsable, kAlign)) Slab(*this));
    Slab& slab = with_room_.front();
    void* place = slab.take();
    if (slab.used == kPlaces) slab.unlink();
    return Pointer(new (place) T(std::forward<Arguments>(arguments)...));
  }

 private:
  static constexpr std::size_t kSlabSize = 32768;
  static constexpr std::align_val_t kAlign{kSlabSize};
  static constexpr std::size_t kHead = 64;
  // The rest is for the heap's own books, so that the next slab can lie right behind this one.
  static constexpr std::size_t kUsable = kSlabSize - 16;
  static constexpr std::size_t kPlaces = (kUsable - kHead) / sizeof(T);

  struct Slab : ListHook<Slab> {
    explicit Slab(Pool& of) : pool(of) {}

    static Slab& around(T* object) {
      auto* bytes = reinterpret_cast<std::byte*>(object);
      return *reinterpret_cast<Slab*>(bytes -
                                      (reinterpret_cast<std::uintptr_t>(bytes) % kSlabSize));
    }

    void* take() {
      void* fresh = reinterpret_cast<std::byte*>(this) + kHead + (used++ * sizeof(T));
      if (freed == nullptr) return unpoisoned(fresh);
      return std::exchange(freed, *static_cast<void**>(unpoisoned(freed)));
    }

    Pool& pool;
    void* freed = nullptr;  // A chain through the places that have been given back.
    std::size_t used = 0;
  };

  static void* unpoisoned(void* place) {
    ASAN_UNPOISON_MEMORY_REGION(place, sizeof(T));
    return place;
  }

  static void release(Slab* slab) {
    slab->~Slab();
    ::operator delete(slab, kAlign);
  }

  // The last slab with room is kept, or making and ending one object would cost a slab each time.
  void give_back(Slab& slab, void* place) {
    *static_cast<void**>(place) = std::exchange(slab.freed, place);
    ASAN_POISON_MEMORY_REGION(place, sizeof(T));
    enlist(with_room_, slab);
    if (--slab.used > 0) return;
    slab.freed = nullptr;
    if (&with_room_.front() != &with_room_.back()) release(&slab);
  }

  List<Slab> with_room_;
};

}  // namespace plasmid
