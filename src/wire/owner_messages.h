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
  kHeld,  // As cache, which a steward may decline to record.
  kGone,
  kDamaged,
  kReplaced,    // Damaged, and since fetched again. It is held, but perhaps no longer as a primary.
  kUnreadable,  // It is kept, in case the disk recovers, but must not be counted on.
  kKept,        // Held, and not to be evicted.
};

inline bool is_sound(Change change) { return change == Change::kHeld || change == Change::kKept; }

struct Reported {
  std::uint64_t number;
  Change change;

  auto operator<=>(const Reported&) const = default;
};

// "These copies came or went. Are you still there?" Answered by Confirm.
struct Report {
  static constexpr std::uint32_t kKind = 32;
  using Item = Reported;
  Route route;
  std::uint64_t round;
  std::uint64_t incarnation = 0;      // The holder's.
  std::uint64_t has_dropped_all = 0;  // Not zero: it once gave this owner up as silent for good.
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

// Items: freed objects. Sent until answered by Dropped. With no items: "You have missed more frees
// than I can remember, so report all your copies again."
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

// A worker's question. Items: objects. Answered by Located. A worker's node that lacks the heap may
// answer an empty Done, since kChecksSince, and the worker then asks again.
struct Locate {
  static constexpr std::uint32_t kKind = 36;
  using Item = std::uint64_t;
  Route route;
  Tag tag;
  std::uint64_t has_gap = 0;  // From a worker: its call has waited for a member that is down.
};

// One holder that the owner believes in, or word that the object is freed.
struct Whereabouts {
  // In a node's answer to a worker, added to `index`: the list may be short without that node.
  static constexpr std::uint16_t kMissing = 0x8000;

  std::uint16_t index;  // Among the question's objects.
  Address holder{};

  bool is_freed() const { return holder == Address{}; }
};

// It covers as many of the first objects as fit in kMostItems, and at least one.
struct Located {
  static constexpr std::uint32_t kKind = 37;
  using Item = Whereabouts;
  Route route;
  Tag tag;
  std::uint64_t answered;
};

struct Sought {
  std::uint64_t number;
  std::uint64_t most_holders;
};

// A node's question for its searches. Answered by a Found for each holder, and then Listed.
struct Lookup {
  static constexpr std::uint32_t kKind = 41;
  using Item = Sought;
  Route route;
  Tag tag;
};

// Items: objects that this holder may have.
struct Found {
  static constexpr std::uint32_t kKind = 42;
  using Item = std::uint64_t;
  Route route;
  Address holder;
  std::uint8_t is_unsure = 0;  // Not zero: it was only meant to get them, for all the owner knows.
  std::array<std::uint8_t, 5> unused{};
};

enum class Fate : std::uint8_t { kLive, kDamaged, kFreed };

struct Listing {
  Fate fate;
  std::uint8_t is_complete;  // Zero: only a random few of its holders were named.
};

// Items: one for each object of the Lookup.
struct Listed {
  static constexpr std::uint32_t kKind = 43;
  using Item = Listing;
  Route route;
  Tag tag;
};

// From an owner's node: "I dropped some of your questions to an owner that was not reading them."
struct AskAgain {
  static constexpr std::uint32_t kKind = 44;
};

// A node to an owner on it, or a worker to its node. Answered by Pong.
struct Ping {
  static constexpr std::uint32_t kKind = 1;
};

struct Pong {
  static constexpr std::uint32_t kKind = 2;
  std::uint64_t objects = 0;  // That the owner has.
};

struct Free {
  static constexpr std::uint32_t kKind = 38;
  using Item = std::uint64_t;
  Route route;
  std::uint64_t tag;
};

// Its items are the nodes that may hold a copy and have not confirmed the free.
struct Freed {
  static constexpr std::uint32_t kKind = 39;
  using Item = Address;
  Route route;
  std::uint64_t tag;
};

// Proof that the owner has ended, if it comes from the node that the owner ran on, or from one that
// has answered a dial to that node's address.
struct OwnerGone {
  static constexpr std::uint32_t kKind = 40;
  OwnerId owner;
  std::uint64_t is_proved = 0;  // Zero: this node merely knows no such owner.
};

using ToOwnerKinds = Kinds<Report, Dropped, Locate, Lookup, Free, Leaving, Replicate, AskCensus,
                           Advancing, CheckHolders, CopyPlan>;
// From an owner's own node, and never from a peer.
using NoticeKinds = Kinds<Ping, Probed, Overdue, LinkLost, Restarted, Roster, Placed>;
using FromOwnerKinds = Kinds<Confirm, Drop, Located, Found, Listed, Freed, Demote, Replicated,
                             Census, Witnesses, Advanced, HolderLost, HoldersChecked, Unsaved>;

}  // namespace plasmid::wire
