// Hash tables, and the few ways of using them that recur.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>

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

}  // namespace plasmid
