// What nodes and owners say to each other. The owner's node passes these along unchanged, but for
// the route.
#pragma once

#include <cstdint>

#include "plasmid/ref.h"
#include "wire/codec.h"
#include "wire/repair_messages.h"
#include "wire/route.h"

namespace plasmid::wire {

enum class Change : std::uint64_t {
  kHeld,
  kGone,
  kDamaged,
  kReplaced,    // Damaged, and since fetched again. It is held, but perhaps no longer as a primary.
  kUnreadable,  // It is kept, in case the disk recovers, but must not be counted on.
};

struct Reported {
  std::uint64_t number;
  Change change;
};

// "These copies came or went. Are you still there?" Answered by Confirm.
struct Report {
  static constexpr std::uint32_t kKind = 32;
  using Item = Reported;
  Route route;
  std::uint64_t round;
  std::uint64_t incarnation = 0;  // The holder's.
};

// Items: freed objects that the node may still hold. They travel with the renewal, so that no
// reset can deliver one without the other.
struct Confirm {
  static constexpr std::uint32_t kKind = 33;
  using Item = std::uint64_t;
  Route route;
  std::uint64_t round;
  std::uint64_t renews;  // Zero: more were freed than fit here, so this is only a sign of life.
};

// Between nodes, stands for a Confirm that renews and lists nothing. Nearly all are such, and a
// node may have to send a thousand of them every few ticks.
struct Renewed {
  static constexpr std::uint32_t kKind = 41;
  OwnerId owner;
  std::uint64_t round;
};

// Items: freed objects. Sent until answered by Dropped.
struct Drop {
  static constexpr std::uint32_t kKind = 34;
  using Item = std::uint64_t;
  Route route;
  std::uint64_t batch;
};

struct Dropped {
  static constexpr std::uint32_t kKind = 35;
  Route route;
  std::uint64_t batch;
};

struct Locate {
  static constexpr std::uint32_t kKind = 36;
  Route route;
  std::uint64_t tag;  // Zero for a fetch; otherwise a worker's call.
  std::uint64_t number;
  std::uint64_t limit;
};

enum class Fate : std::uint64_t { kLive, kDamaged, kFreed };

// Items: holders, a random few if there are more than the limit.
struct Located {
  static constexpr std::uint32_t kKind = 37;
  using Item = Address;
  Route route;
  std::uint64_t tag;
  std::uint64_t number;
  Fate fate;
  std::uint64_t unnamed = 0;  // Because of the limit.
};

struct Free {
  static constexpr std::uint32_t kKind = 38;
  using Item = std::uint64_t;
  Route route;
  std::uint64_t tag;
};

struct Freed {
  static constexpr std::uint32_t kKind = 39;
  Route route;
  std::uint64_t tag;
};

// From the node at the owner's address: proof that the owner has ended.
struct OwnerGone {
  static constexpr std::uint32_t kKind = 40;
  OwnerId owner;
};

using ToOwnerKinds = Kinds<Report, Dropped, Locate, Free, Alive, Leaving, Replicate, AskCensus>;
using FromOwnerKinds = Kinds<Confirm, Drop, Located, Freed, Probe, Demote, Replicated, Census>;

}  // namespace plasmid::wire
