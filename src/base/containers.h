// The containers that the code shares. Hash tables and lists are Boost's. Pool exists because
// Boost's equivalent never gives memory back.
#pragma once

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <array>
#include <boost/container/flat_map.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <new>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"

namespace plasmid {

// The hash is not salted, so the order of iteration is the same in every replay of a seed.
template <class Key, class Value>
using Map = boost::unordered_flat_map<Key, Value>;

template <class Key>
using Set = boost::unordered_flat_set<Key>;

// A Map moves its values as it grows. This one does not, so others may point at them.
template <class Key, class Value>
using StableMap = Map<Key, std::unique_ptr<Value>>;

// Call it before inserting `more` entries. A burst that is larger than the table would otherwise
// make it grow several times over.
template <class Key, class Value>
void make_room_in(Map<Key, Value>& map, std::size_t more) {
  if (map.size() < more && map.bucket_count() < more) map.reserve(map.size() + more);
}

// The value at `key`, or null.
template <class Key, class Value>
Value* find_in(Map<Key, Value>& map, const Key& key) {
  auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

template <class Key, class Value>
Value* find_stable(const StableMap<Key, Value>& map, const Key& key) {
  auto found = map.find(key);
  return found == map.end() ? nullptr : found->second.get();
}

// Gives back the memory of a table that has mostly emptied. Call it after erasing.
template <class Table>
void shrink_if_sparse(Table& table) {
  constexpr std::size_t kNotWorthIt = 128;
  if (table.bucket_count() > kNotWorthIt && table.size() < table.bucket_count() / 8) {
    table.rehash(2 * table.size());
  }
}

// The value at `key`, made from `arguments` if there is none.
template <class Key, class Value, class... Arguments>
Value& find_or_make(StableMap<Key, Value>& map, const Key& key, Arguments&&... arguments) {
  auto& value = map[key];
  if (!value) value = std::make_unique<Value>(std::forward<Arguments>(arguments)...);
  return *value;
}

// Intrusive linked lists. A member carries its own hook, so joining a list allocates nothing. It
// can leave in constant time without knowing which list it is in, and it leaves by itself when it
// is destroyed. Much of the node's state is simply which list something is in.
// A type can be in one list for each Tag that it derives a hook from.
template <class Tag>
using ListHook =
    boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>,
                                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <class T, class Tag = T>
using List = boost::intrusive::list<T, boost::intrusive::base_hook<ListHook<Tag>>,
                                    boost::intrusive::constant_time_size<false>>;

// Adds `member` at the back unless it is in the list already.
template <class Members>
void enlist(Members& list, typename Members::reference member) {
  if (Members::node_algorithms::inited(Members::value_traits::to_node_ptr(member))) {
    list.push_back(member);
  }
}

// REQUIRES: !list.empty()
template <class Members>
typename Members::reference take_front(Members& list) {
  auto& member = list.front();
  list.pop_front();
  return member;
}

// `visit` may remove or destroy the member that it is given, but no other.
template <class Members, class Visit>
void for_each_member(Members& list, Visit visit) {
  for (auto next = list.begin(); next != list.end();) visit(*next++);
}

// A set of blocks. Its words are exposed: they go on the wire, and are scanned 64 blocks at a time.
class Bitmap {
 public:
  static constexpr std::uint32_t kWordBits = 64;

  Bitmap() = default;
  explicit Bitmap(std::uint32_t bits) : bits_(bits), words_((bits + kWordBits - 1) / kWordBits) {}

  static Bitmap full(std::uint32_t bits) {
    Bitmap bitmap(bits);
    for (auto& word : bitmap.words_) word = ~std::uint64_t{0};
    if (bits % kWordBits != 0) bitmap.words_.back() = mask(bits) - 1;
    return bitmap;
  }

  static std::uint64_t mask(std::uint32_t bit) { return std::uint64_t{1} << (bit % kWordBits); }

  std::uint32_t size() const { return bits_; }
  bool test(std::uint32_t bit) const { return (words_[bit / kWordBits] & mask(bit)) != 0; }
  void set(std::uint32_t bit) { words_[bit / kWordBits] |= mask(bit); }
  void reset(std::uint32_t bit) { words_[bit / kWordBits] &= ~mask(bit); }

  std::span<const std::uint64_t> words() const { return words_; }

 private:
  std::uint32_t bits_ = 0;
  std::vector<std::uint64_t> words_;
};

// Memory for objects of one type that come and go by the million.
//
// The general heap would scatter them, and spend most of its time missing the cache. In a pool,
// objects that are made together lie together in one slab. A slab is given back when its last
// object has gone.
// A pool must outlive its objects.
template <class T>
class Pool {
 public:
  struct Deleter {
    void operator()(T* object) const {
      object->~T();
      auto& place = *static_cast<Place*>(static_cast<void*>(object));
      slab_of(place).pool.give_back(place);
    }
  };
  using Pointer = std::unique_ptr<T, Deleter>;

  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() { with_room_.clear_and_dispose(std::default_delete<Slab>()); }

  // The size of the new slabs that so many more objects would take.
  std::size_t growth_for(std::size_t count) const {
    constexpr std::size_t kInSlab = std::tuple_size_v<decltype(Slab::places)>;
    return (count - std::min(count, spare_places_) + kInSlab - 1) / kInSlab * sizeof(Slab);
  }

  template <class... Arguments>
  Pointer make(Arguments&&... arguments) {
    return Pointer(::new (take().bytes.data()) T(std::forward<Arguments>(arguments)...));
  }

 private:
  // A slab lies at a multiple of this, so an object need not point to its slab.
  static constexpr std::size_t kSlabBytes = 32768;

  union Place {
    alignas(T) std::array<std::byte, sizeof(T)> bytes;
    Place* next_freed;
  };

  struct Slab : ListHook<Slab> {
    explicit Slab(Pool& of) : pool(of) {}

    // Not the aligned operator new, which rounds the size up. With malloc's header, each slab would
    // then be followed by a gap as large.
    static void* operator new(std::size_t size) {
      void* memory = nullptr;
      if (posix_memalign(&memory, kSlabBytes, size) != 0) throw std::bad_alloc();
      return memory;
    }
    static void operator delete(void* memory) { std::free(memory); }

    Pool& pool;
    Place* freed = nullptr;
    std::size_t used = 0;
    std::array<Place, (kSlabBytes - 128) / sizeof(Place)> places;
  };

  static Slab& slab_of(Place& place) {
    auto* address = reinterpret_cast<std::byte*>(&place);
    return *reinterpret_cast<Slab*>(address -
                                    (reinterpret_cast<std::uintptr_t>(address) % kSlabBytes));
  }

  Place& take() {
    if (with_room_.empty()) {
      with_room_.push_back(*new Slab(*this));
      spare_places_ += with_room_.front().places.size();
    }
    --spare_places_;
    Slab& slab = with_room_.front();
    Place& place = slab.freed != nullptr ? *slab.freed : slab.places[slab.used];
    ASAN_UNPOISON_MEMORY_REGION(&place.bytes, sizeof place.bytes);
    if (slab.freed != nullptr) slab.freed = place.next_freed;
    if (++slab.used == slab.places.size()) slab.unlink();
    return place;
  }

  // The last slab with room is kept, or making and ending one object would cost a slab each time.
  void give_back(Place& place) {
    Slab& slab = slab_of(place);
    place.next_freed = std::exchange(slab.freed, &place);
    ASAN_POISON_MEMORY_REGION(&place.bytes, sizeof place.bytes);
    enlist(with_room_, slab);
    ++spare_places_;
    if (--slab.used > 0) return;
    slab.freed = nullptr;
    if (&with_room_.front() == &with_room_.back()) return;
    spare_places_ -= slab.places.size();
    delete &slab;
  }

  List<Slab> with_room_;
  std::size_t spare_places_ = 0;
};

}  // namespace plasmid
