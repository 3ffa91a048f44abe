#pragma once

#include <string>
#include <vector>

#include "sim/truth/catalog.h"

namespace plasmid::sim {

// A worker's request, from when its node read it until its node answered.
struct Call {
  enum class Kind : std::uint8_t {
    kAllocate,
    kSeal,
    kGet,
    kPush,
    kFree,
    kLocate,
    kReplicate,
    kThrottle
  };

  struct Item {
    Object& object;
    NodeId reader;             // The node that is to have it: the caller's, or a destination.
    bool is_due = false;       // By the promises, it has been settled one way or the other.
    bool is_answered = false;  // Of a stream.
  };

  bool is_sending() const { return kind == Kind::kSeal || kind == Kind::kPush; }
  // The caller is the owner that must answer it.
  bool asks_itself() const {
    const bool asks_owner =
        kind == Kind::kFree || kind == Kind::kLocate || kind == Kind::kReplicate;
    return asks_owner && items.front().object.ref.id.owner == worker;
  }
  // While this is broken, the caller's own pause is what keeps the call from returning.
  Path own_path() const {
    return {node, node, asks_itself() ? std::optional(worker) : std::nullopt};
  }

  Kind kind;
  NodeId node;
  OwnerId worker;
  Time start;
  std::uint64_t order;  // Among all calls.
  std::string name;
  std::vector<Item> items{};
  std::uint64_t footprint = 0;  // Of all that it needs at once.
  std::uint64_t backlog = 0;    // Of a push.
  std::uint64_t copies = 1;
  bool is_stream = false;  // A get whose objects are admitted and answered a few at a time.
  bool is_of_range = false;
  bool must_be_refused = false;        // A Put that came while its node was draining.
  std::vector<NodeId> destinations{};  // Of the scatter that an allocation is for.
  Time scatter_start = start;          // For a seal, which is the last step of one.
  Time verify_start = start;           // For a get that repeats another.
  Time last_asked = start;             // For more of a stream.
  Time last_answered = start;
  Time eager_since = start;  // A stream's worker has asked again at once after each answer.
};

// When each node last had anything waiting for room.
using Crowding = std::vector<Time>;

}  // namespace plasmid::sim
