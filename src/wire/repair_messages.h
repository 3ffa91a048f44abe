// What it takes to keep objects saved: between an owner and its holders, its own node, and the
// workers that ask it for copies. docs/durability.md shows the conversations.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstdint>

#include "base/number_set.h"
#include "plasmid/ref.h"
#include "wire/codec.h"
#include "wire/failure.h"
#include "wire/peer_messages.h"
#include "wire/roster.h"
#include "wire/route.h"

namespace plasmid::wire {

inline constexpr std::uint32_t kMostCopies = 255;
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
  // It has failed by a whole timeout of silence. A scatter's node says so without a Probe.
  std::uint8_t has_timed_out = 0;
  std::uint8_t is_absent = 0;  // The view has it down or gone.
};

// An owner to its node: "Say Overdue whenever this holder is slow to answer", or "No longer".
struct Guard {
  static constexpr std::uint32_t kKind = 151;
  Route route;
  std::uint64_t is_wanted;
};

// An owner to its node, whenever these counts of its objects have changed.
struct Lacking {
  static constexpr std::uint32_t kKind = 490;
  bool operator==(const Lacking&) const = default;
  void operator+=(const Lacking& part) {
    lost += part.lost;
    short_of_copies += part.short_of_copies;
  }
  void operator-=(const Lacking& part) { *this += {-part.lost, -part.short_of_copies}; }

  std::uint64_t lost = 0;             // No node that is up has a copy.
  std::uint64_t short_of_copies = 0;  // The others that have too few primaries.
};

// Answers Guard.
struct Overdue {
  static constexpr std::uint32_t kKind = 152;
  Route route;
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

// A node to an owner on it, before it is first needed and at each change. Items: the members, in
// the order of their Ring.
struct Roster {
  static constexpr std::uint32_t kKind = 124;
  using Item = RosterEntry;
  Rack rack{};  // The node's own.
  std::uint16_t unused = 0;
  std::uint32_t first_partner = 0;  // So that owners do not all begin with the same.
};

// An owner to its node: "Push these as primaries." Each ref's home is a node that has a copy.
struct Place {
  static constexpr std::uint32_t kKind = 125;
  using Item = Ref;
  Tag tag;
  Keep keep;
  Address to;
  // Not zero: a holder has just been lost, so copies that `to` caches may be about to be promoted.
  std::uint8_t follows_loss = 0;
  std::uint8_t is_for_put = 0;  // Not zero: a put or a scatter waits for these copies.
};

inline bool is_placement(Keep keep) { return keep >= Keep::kReplica && keep <= Keep::kPromoted; }

// An offer that takes the last of a node's room may wait for it, and must not hold up smaller ones.
// So those are placed separately by size, in classes that are a factor of two wide.
inline int size_class(Keep keep, std::uint64_t size) {
  const bool may_wait = keep == Keep::kReplica || keep == Keep::kIfItFits;
  return may_wait ? static_cast<int>(std::bit_width(size / 4096)) : 0;
}

struct Placed {
  static constexpr std::uint32_t kKind = 126;
  using Item = Outcome;
  Tag tag;
};

// An owner to a holder, just ahead of a Demote. Items: the nodes that seem to have the primaries.
struct Witnesses {
  static constexpr std::uint32_t kKind = 45;
  using Item = Address;
  Route route;
};

// An owner to a holder. Items: objects that seem to be saved elsewhere. The holder asks the
// witnesses before its copies become cache.
struct Demote {
  static constexpr std::uint32_t kKind = 127;
  using Item = std::uint64_t;
  Route route;
  std::uint64_t copies = 0;  // So many must vouch. Zero: the objects have been freed.
};

// A holder to an owner, until it is answered by Demote. Items: copies that it wants to let go of.
struct Leaving {
  static constexpr std::uint32_t kKind = 128;
  using Item = std::uint64_t;
  Route route;
  Address doubted{};                  // If it is set, that witness has failed to vouch for them.
  std::uint8_t has_no_primaries = 0;  // Not zero: they are cached or retained.
  std::uint8_t is_in_service = 0;     // Zero: the holder is draining.
  // Not zero: one witness will do for now. The answer then demotes nothing if it names too few.
  std::uint16_t wants_one = 0;
  std::uint16_t has_no_copies = 0;  // Not zero: they were damaged, and it only asks who has them.
};

// The destination of a placement to its owner, once a tick while the placement moves.
struct Advancing {
  static constexpr std::uint32_t kKind = 47;
  Route route;
  std::uint64_t number;
  std::uint64_t bytes;              // Fetched or hashed so far.
  std::uint64_t is_over_quota = 0;  // The copy will be refused, unless the owner frees others.
};

// The same, passed on to the object's holders that may be draining, or sent to one that asks.
struct Advanced {
  static constexpr std::uint32_t kKind = 48;
  Route route;
  std::uint64_t number;
  std::uint64_t bytes;
};

// An owner to a node, ahead of its first placement there since a loss, if that comes too late to
// say so itself.
struct HolderLost {
  static constexpr std::uint32_t kKind = 140;
  Route route;
};

// A holder to an owner: "Cache is to be evicted here. Have you lost any holder?"
struct CheckHolders {
  static constexpr std::uint32_t kKind = 138;
  Route route;
  std::uint64_t round;
  std::uint64_t has_unreported = 0;  // Not zero: the asker may cache any of the objects.
};

// Each object that the asker caches has a primary on a node that has answered a new probe.
struct HoldersChecked {
  static constexpr std::uint32_t kKind = 139;
  Route route;
  std::uint64_t round;
};

// Answers CheckHolders meanwhile. Items: the only objects that have no such primary.
struct Unsaved {
  static constexpr std::uint32_t kKind = 491;
  using Item = NumberSet::Run;
  Route route;
  std::uint64_t round;
};

// "Keep this many primaries of each of these from now on." Answered once there are.
struct Replicate {
  static constexpr std::uint32_t kKind = 129;
  using Item = std::uint64_t;
  Route route;
  Tag tag;
  std::uint32_t copies;
  std::uint32_t age_ms = 0;  // Of the put or scatter.
  // One, if the call itself has asked for no more. Its node passes that on only if `copies` is a
  // default, and there is no second member. The owner then answers once it has one primary.
  std::uint64_t enough = 0;
};

// From the node of a put whose stores are crowded: where the put has booked room for each home's
// further copies. Without items it ends that call's plan.
struct CopyPlan {
  static constexpr std::uint32_t kKind = 372;
  struct Leg {
    Address home;
    Address to;
    std::uint32_t unused = 0;
    std::uint64_t bytes = 0;
  };
  using Item = Leg;
  Route route;
  std::uint64_t call;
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

// A worker to its node. kStart takes the node out of service, and kStop puts it back. kPoll asks
// what is left. kFinish follows a poll that found nothing, and has the node let go of its copies if
// that answer is still fresh.
struct Drain {
  static constexpr std::uint32_t kKind = 133;
  enum Step : std::uint64_t { kStop, kStart, kPoll, kFinish };
  static constexpr std::chrono::milliseconds kBetweenPolls{20};

  Tag tag;
  Step step;
};

// Answers Drain.
struct Undrained {
  static constexpr std::uint32_t kKind = 192;
  Tag tag = 0;
  // For a poll or a finish: those with owners on other nodes that are not yet known to be saved
  // elsewhere.
  std::uint64_t objects = 0;
  std::uint64_t gains = 0;  // Grows whenever the drain gets anywhere.
  std::uint64_t stops = 0;  // Grows whenever the node is put back in service.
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

}  // namespace plasmid::wire
