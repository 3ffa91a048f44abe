#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "plasmid/address.h"
#include "plasmid/error.h"

namespace plasmid {

// Derived from its node's incarnation, so no later owner at that address has the same one.
enum class OwnerId : std::uint64_t {};

struct ObjectId {
  OwnerId owner{};
  std::uint64_t number = 0;  // Counts up within one owner, and is never reused.

  std::string to_string() const;

  auto operator<=>(const ObjectId&) const = default;
};

std::size_t hash_value(const ObjectId& id);

// All that a reader needs to fetch and check an object. A plain value: holding one keeps
// nothing alive.
struct Ref {
  ObjectId id;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  Address owner_node;
  Address home;                // Where the object was first placed.
  std::uint32_t reserved = 0;  // For later versions. A ref that uses it is refused.

  // Both forms carry a check of their own, so a damaged ref is refused, not followed.
  std::string to_bytes() const;
  std::string to_string() const;
  [[nodiscard]] static Result<Ref> from_bytes(std::span<const std::byte> bytes);
  [[nodiscard]] static Result<Ref> parse(std::string_view text);

  auto operator<=>(const Ref&) const = default;
};

}  // namespace plasmid
