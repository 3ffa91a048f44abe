// What it takes to keep objects saved: between an owner and its holders, its own node, and the
// workers that ask it for copies. docs/durability.md shows the conversations.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "plasmid/ref.h"
#include "wire/codec.h"
#include "wire/failure.h"
#include "wire/peer_messages.h"
#include "wire/route.h"

namespace plasmid::wire {

inline constexpr std::uint64_t kMostCopies = 255;
inline constexpr std::size_t kMostInCensus = 1000;

// An owner to its node: "Is this holder still there?" Answered by Probed.
struct Probe {
  static constexpr std::uint32_t kKind = 120;
  Route route;
};

struct Probed {
  static constexpr std::uint32_t kKind = 121;
  Route route;
  std::uint32_t is_alive;  // Zero: it has failed.
  Rack rack{};
  std::array<std::uint8_t, 2> unused{};
};

// A node to an owner on it: its link to this holder broke, or could not be made.
struct LinkLost {
  static constexpr std::uint32_t kKind = 122;
  Route route;
};

// A node to an owner on it, ahead of anything that the holder says in its new life.
struct Restarted {
  static constexpr std::uint32_t kKind = 123;
  Route route;
};

// A node to an owner on it, before it is first needed. Items: where copies may be placed.
struct Roster {
  static constexpr std::uint32_t kKind = 124;
  using Item = Address;
  Rack rack{};  // The node's own.
  std::array<std::uint8_t, 6> unused{};
};

// An owner to its node: "Push these as primaries." Each ref's home is a node that has a copy.
struct Place {
  static constexpr std::uint32_t kKind = 125;
  using Item = Ref;
  Tag tag;
  Keep keep;
  Address to;
  std::array<std::uint8_t, 2> unused{};
};

inline bool is_placement(Keep keep) { return keep >= Keep::kReplica && keep <= Keep::kPromoted; }

// Only a kReplica waits for room, and one that does must not hold up those that fit. So they are
// placed separately by size, in classes that are a factor of two wide.
inline int size_class(Keep keep, std::uint64_t size) {
  return keep == Keep::kReplica ? static_cast<int>(std::bit_width(size / 4096)) : 0;
}

struct Placed {
  static constexpr std::uint32_t kKind = 126;
  using Item = Outcome;
  Tag tag;
};

// An owner to a holder. Items: objects that are saved elsewhere, so that its copies are cache.
struct Demote {
  static constexpr std::uint32_t kKind = 127;
  using Item = std::uint64_t;
  Route route;
};

// A draining holder to an owner, until it is answered by Demote. Items: its primaries.
struct Leaving {
  static constexpr std::uint32_t kKind = 128;
  using Item = std::uint64_t;
  Route route;
};

// "Keep this many primaries of each of these from now on." Answered once there are.
struct Replicate {
  static constexpr std::uint32_t kKind = 129;
  using Item = std::uint64_t;
  Route route;
  Tag tag;
  std::uint64_t copies;
};

struct Replicated {
  static constexpr std::uint32_t kKind = 130;
  using Item = Failure;
  Route route;
  Tag tag;
};

// "What do you own?" Answered by Census.
struct AskCensus {
  static constexpr std::uint32_t kKind = 131;
  Route route;
  Tag tag;
};

// Items: some of the objects, or all if they are few.
struct Census {
  static constexpr std::uint32_t kKind = 132;
  using Item = Ref;
  Route route;
  Tag tag;
  std::uint64_t objects;
  std::uint64_t bytes;
};

// A worker to its node: start or stop draining. Each start asks the owners once more.
struct Drain {
  static constexpr std::uint32_t kKind = 133;
  Tag tag;
  std::uint64_t draining;
};

// Answers Drain: the primaries that owners on other nodes still have here.
struct Undrained {
  static constexpr std::uint32_t kKind = 192;
  Tag tag;
  std::uint64_t objects;
  std::uint64_t bytes;
};

// A worker to its node.
struct AskOwners {
  static constexpr std::uint32_t kKind = 134;
  Tag tag;
};

// Items: each owner on the node.
struct Owners {
  static constexpr std::uint32_t kKind = 193;
  using Item = OwnerId;
  Tag tag;
};

// A worker to its node: "Let me seal this many objects in the resident owner's name."
struct AskNumbers {
  static constexpr std::uint32_t kKind = 135;
  Tag tag;
  std::uint64_t count;
};

struct Numbers {
  static constexpr std::uint32_t kKind = 194;
  Tag tag;
  std::uint64_t first;
};

}  // namespace plasmid::wire
