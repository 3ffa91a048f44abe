// What messages of several families have in common.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "plasmid/ref.h"
#include "wire/codec.h"
#include "wire/failure.h"

namespace plasmid::wire {

// Keeps every message well inside one frame.
inline constexpr std::size_t kMostItems = 4096;

// A digest of a node's --rack. Zero stands for none.
enum class Rack : std::uint16_t {};

inline Rack rack_named(std::string_view name) {
  if (name.empty()) return {};
  return static_cast<Rack>(1 + (checksum_of(std::as_bytes(std::span(name))) % 0xffff));
}

// What a node has of an object, or of a swarm's objects.
enum class Holds : std::uint8_t {
  kNothing,
  kPart,     // Have says which blocks.
  kSeeding,  // All of it, but it shows each block to one subscriber first, through Have.
  kWhole,
  kDamaged,  // Nothing, for a reason that the owner may not have heard yet.
  kFreed,    // Nothing, for a reason that the owner may not live to give.
  // The rest only answer a grant.
  kUnreadable,  // Its disk has just failed to give the block.
  kOtherSize,   // Its copy has no block of that length.
  kReferred,    // See Referral.
  kDelayed,     // The block is on a disk that has stalled, or see kOnlyFromMemory. Ask again.
};

// Pairs a request with its reply.
using Tag = std::uint64_t;

// Heads every message to or from an owner. Between an owner and its own node, `node` names the
// other party. Between two nodes it is not needed, since each knows whom it is talking to.
struct Route {
  OwnerId owner;
  Address node{};
  RefKind kind{};  // In a worker's request. That for a job's share goes to its steward.
  std::array<std::uint8_t, 5> unused{};
};

inline Route route_of(const Ref& ref) { return {ref.id.owner, ref.owner_node, ref.kind}; }

// Set in the id of a share whose objects are datasets' images, and in no other share's.
inline constexpr std::uint64_t kImageShareBit = std::uint64_t{1} << 63;

inline bool has_images(OwnerId share) {
  return static_cast<std::uint64_t>(share) >= kImageShareBit;
}
inline bool is_image(const Ref& ref) { return ref.is_of_job() && has_images(ref.id.owner); }

// A dataset's name has room only for a digest of its founder's address. A node that knows no such
// address uses a *stand-in*, which has the same digest and is never dialed.
inline bool is_stand_in(const Address& node) { return node.port == 0; }

inline std::uint32_t digest_of(const Address& node) {
  return is_stand_in(node) ? load<std::uint32_t>(bytes_of(node.ip))
                           : static_cast<std::uint32_t>(checksum_of(bytes_of(node)));
}

inline Address stand_in_for(std::uint32_t digest) {
  Address node;
  copy_bytes(bytes_of(digest), std::as_writable_bytes(std::span(node.ip)));
  return node;
}

// What became of one of a request's objects. The value is an offset in the store, if the reply has
// one.
struct Outcome {
  std::uint64_t value = 0;
  Failure failure{};
};

}  // namespace plasmid::wire
