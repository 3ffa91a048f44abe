#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tuple>

#include "plasmid/address.h"
#include "plasmid/error.h"

namespace plasmid {

// A worker's is derived from its node's incarnation, so no later owner at that address has the same
// one. That of a job's share is random.
enum class OwnerId : std::uint64_t {};

struct ObjectId {
  OwnerId owner{};
  std::uint64_t number = 0;  // Counts up within one owner, and is never reused.

  std::string to_string() const;

  auto operator<=>(const ObjectId&) const = default;
};

std::size_t hash_value(const ObjectId& id);

enum class RefKind : std::uint8_t { kOfWorker, kOfJob };

// All that a reader needs to fetch and check an object. A plain value: holding one keeps
// nothing alive.
struct Ref {
  ObjectId id;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  Address owner_node;
  Address home;  // Where the object was first placed.
  RefKind kind{};
  std::array<std::uint8_t, 3> second{};  // A digest of its second holder's address, or zeros.

  bool is_of_job() const { return kind == RefKind::kOfJob; }
  bool has_second() const { return second != decltype(second){}; }
  void set_second(const Address& holder);
  // Rarely, it is true of another address too.
  bool is_second(const Address& holder) const;

  // Both forms carry a check of their own, so a damaged ref is refused, not followed.
  std::string to_bytes() const;
  std::string to_string() const;
  [[nodiscard]] static Result<Ref> from_bytes(std::span<const std::byte> bytes);
  [[nodiscard]] static Result<Ref> parse(std::string_view text);

  // The nodes that a ref names are only hints, and differ in a listing made after a loss.
  std::strong_ordering operator<=>(const Ref& other) const {
    return std::tie(id, size, checksum) <=> std::tie(other.id, other.size, other.checksum);
  }
  bool operator==(const Ref& other) const { return std::is_eq(*this <=> other); }
};

}  // namespace plasmid
