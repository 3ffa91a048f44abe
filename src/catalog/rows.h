// What the catalog stores. Tables, keys and values are a format on disk: a value may gain fields at
// its end, and nothing else may change without a new kFormat.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace plasmid::catalog {

inline constexpr int kFormat = 1;

// Each part has the sixteen tables from its own on.
enum class Table : std::uint8_t {
  kHistory = 0,
  kMembers = 16,
  kJobs = 32,
  kShares = 48,
  kKeys = 64
};

constexpr Table operator+(Table first, int more) {
  return static_cast<Table>(static_cast<int>(first) + more);
}

// A key or a value, field by field: Fields().add(id).add(address).add_list(label).
class Fields {
 public:
  template <Plain T>
  Fields& add(const T& field) {
    extend(bytes_, bytes_of(field));
    return *this;
  }
  // Text, or any other run of plain items.
  template <std::ranges::contiguous_range Items>
  Fields& add_list(const Items& items) {
    static_assert(Plain<std::ranges::range_value_t<Items>>);
    add(static_cast<std::uint32_t>(std::size(items)));
    extend(bytes_, std::as_bytes(std::span(items)));
    return *this;
  }

  Bytes bytes() const { return bytes_; }

 private:
  Buffer bytes_;
};

// Reads Fields back. Those that an older row lacks at its end are zero or empty.
class FieldReader {
 public:
  explicit FieldReader(Bytes bytes) : rest_(bytes) {}

  template <Plain T>
  T take() {
    const Bytes field = rest_.empty() ? Bytes() : take_bytes(sizeof(T));
    return field.empty() ? T{} : load<T>(field);
  }
  // Items: std::string, or a std::vector.
  template <class Items>
  Items take_list() {
    using Item = typename Items::value_type;
    const Bytes list = take_bytes(take<std::uint32_t>() * sizeof(Item));
    Items items(list.size() / sizeof(Item), Item{});
    copy_bytes(list, std::as_writable_bytes(std::span(items)));
    return items;
  }

  // The bytes ended within a field.
  bool is_damaged() const { return is_damaged_; }

 private:
  Bytes take_bytes(std::size_t count) {
    if (count > rest_.size()) is_damaged_ = true;
    if (is_damaged_) return {};
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }

  Bytes rest_;
  bool is_damaged_ = false;
};

// The table's byte, and then the key.
using RowKey = std::string;
using Rows = std::map<RowKey, std::string>;

// Committed whole or not at all.
struct Batch {
  bool empty() const { return rows.empty(); }
  void apply_to(Rows& stored) const {
    if (erases_all) stored.clear();
    for (const auto& [key, value] : rows)
      value ? void(stored[key] = *value) : void(stored.erase(key));
  }

  bool erases_all = false;                            // Before the rest.
  std::map<RowKey, std::optional<std::string>> rows;  // No value: the row is erased.
};

}  // namespace plasmid::catalog
