// Memory for objects of one type that come and go by the million.
//
// The general heap would scatter them, and spend most of its time missing the cache. In a pool,
// objects that are made together lie together in one slab. A slab is given back when its last
// object has gone.
#pragma once

#include <sanitizer/asan_interface.h>

#include <array>
#include <cstddef>
#include <memory>
#include <new>
#include <utility>

#include "base/list.h"

namespace plasmid {

// A pool must outlive its objects.
template <class T>
class Pool {
 public:
  struct Deleter {
    void operator()(T* object) const {
      object->~T();
      deallocate(object);
    }
  };
  using Pointer = std::unique_ptr<T, Deleter>;

  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() { with_room_.clear_and_dispose(std::default_delete<Slab>()); }

  template <class... Arguments>
  Pointer make(Arguments&&... arguments) {
    return Pointer(::new (allocate()) T(std::forward<Arguments>(arguments)...));
  }

  // The memory for one object, without the object.
  void* allocate() { return take().bytes.data(); }
  static void deallocate(void* memory) {
    auto& place = *static_cast<Place*>(memory);
    place.slab->pool.give_back(place);
  }

 private:
  struct Slab;

  struct Place {
    alignas(T) std::array<std::byte, sizeof(T)> bytes;
    union {
      Slab* slab;  // While it is in use.
      Place* next_freed;
    };
  };

  struct Slab : ListHook<Slab> {
    explicit Slab(Pool& of) : pool(of) {}

    Pool& pool;
    Place* freed = nullptr;
    std::size_t used = 0;
    std::array<Place, 32768 / sizeof(Place)> places;
  };

  Place& take() {
    if (with_room_.empty()) with_room_.push_back(*new Slab(*this));
    Slab& slab = with_room_.front();
    Place& place = slab.freed != nullptr ? *std::exchange(slab.freed, slab.freed->next_freed)
                                         : slab.places[slab.used];
    if (++slab.used == slab.places.size()) slab.unlink();
    place.slab = &slab;
    ASAN_UNPOISON_MEMORY_REGION(&place.bytes, sizeof place.bytes);
    return place;
  }

  // The last slab with room is kept, or making and ending one object would cost a slab each time.
  void give_back(Place& place) {
    Slab& slab = *place.slab;
    place.next_freed = std::exchange(slab.freed, &place);
    ASAN_POISON_MEMORY_REGION(&place.bytes, sizeof place.bytes);
    enlist(with_room_, slab);
    if (--slab.used > 0) return;
    slab.freed = nullptr;
    if (&with_room_.front() != &with_room_.back()) delete &slab;
  }

  List<Slab> with_room_;
};

// A base for a pooled type T that is owned through a pointer to another of its bases. Such an
// object is made with `new (pool) T`, and a plain `delete` gives its memory back to that pool.
template <class T>
struct Pooled {
  static void* operator new(std::size_t /*size*/, Pool<T>& pool) { return pool.allocate(); }
  static void operator delete(void* memory) { Pool<T>::deallocate(memory); }
  // For a constructor that throws.
  static void operator delete(void* memory, Pool<T>& /*pool*/) { Pool<T>::deallocate(memory); }
};

}  // namespace plasmid
