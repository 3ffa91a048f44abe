// How a call books its whole share of each node's store before it saves anything there.
// docs/protocol.md has the conversation.
#pragma once

#include <cstdint>

#include "plasmid/job.h"
#include "plasmid/ref.h"
#include "wire/codec.h"

namespace plasmid::wire {

// Whose primaries end together: a job's, or else one worker's.
enum class Tenant : std::uint64_t {};

inline Tenant tenant_of(JobId job, OwnerId worker) {
  return Tenant{job != JobId{} ? static_cast<std::uint64_t>(job)
                               : static_cast<std::uint64_t>(worker)};
}

// A node's number for one attempt of a put or a scatter. Zero stands for none.
using CallNumber = std::uint32_t;

struct Book {
  static constexpr std::uint32_t kKind = 370;
  enum class Step : std::uint32_t {
    kAsk,    // Answered by Booked. It gives back whatever an earlier round was granted.
    kBegin,  // The call now saves objects, so a grant is final. An ungranted booking ends.
    kEnd,
  };

  CallNumber call;
  Step step = Step::kAsk;
  std::uint32_t round = 0;
  std::uint32_t copies = 1;
  // These two are by workers' wall clocks. A wrong clock changes only who goes first.
  std::int64_t tenant_made_at_ns = 0;
  std::int64_t began_at_ns = 0;
  Tenant tenant{};
  std::uint64_t bytes = 0;         // Of the objects whose home this node is.
  std::uint64_t copy_bytes = 0;    // Of further copies.
  std::uint64_t staged_bytes = 0;  // On the call's own node: of one batch for other nodes.
  std::uint64_t largest = 0;       // The footprint of the call's largest object.
  std::uint64_t is_for_draft = 0;  // The booking then lasts for as long as the program writes.
};

struct Booked {
  static constexpr std::uint32_t kKind = 371;
  using Item = char;  // Why it is refused, in words.
  enum class Answer : std::uint32_t {
    // These two are said again when `room` has changed, if the call has several copies.
    kGranted,
    kWaiting,
    kRevoked,  // An older call needs the room, so ask again, unless the call has begun.
    // The refusals, which end the booking.
    kNeverFits,
    kTimedOut,
    kDeadlocked,
    kBeganTooSoon,  // The call has begun without an answer, and there is no room.
  };

  CallNumber call;
  std::uint32_t round;
  Answer answer;
  std::uint32_t unused = 0;
  std::uint64_t room = 0;           // The most primaries that this call could have here now.
  std::uint64_t readers_share = 0;  // A call that leaves less of that room crowds the node.
};

using BookingKinds = Kinds<Book, Booked>;

}  // namespace plasmid::wire
