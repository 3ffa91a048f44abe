// What nodes say to each other about moving bytes. docs/protocol.md shows the conversations.
#pragma once

#include <array>
#include <cstdint>

#include "plasmid/ref.h"
#include "wire/codec.h"
#include "wire/failure.h"

namespace plasmid::wire {

// The most that one peer may have unanswered at another. More is a breach of the protocol.
inline constexpr std::size_t kMostGrants = 2048;
inline constexpr std::size_t kMostOffers = 4096;

struct Ping {
  static constexpr std::uint32_t kKind = 1;
};

struct Pong {
  static constexpr std::uint32_t kKind = 2;
};

// "Send me this block; it has a place." Each is answered by one Piece, in order unless express.
struct Grant {
  static constexpr std::uint32_t kKind = 3;
  ObjectId object;
  std::uint32_t block;
  std::uint32_t length;
  std::uint32_t express = 0;    // It is all that a reader waits for, so it need not wait its turn.
  std::uint32_t referable = 0;  // A Referral will do.
};

// "I have it, but am swamped: try that node first." The grant is then answered as missing.
struct Referral {
  static constexpr std::uint32_t kKind = 21;
  ObjectId object;
  Address relay;
  std::array<std::uint8_t, 6> unused{};
};

// "This many more pieces have left my socket." A count of zero is a sign of life, sent while a
// piece is slowly getting through.
struct Ack {
  static constexpr std::uint32_t kKind = 4;
  std::uint64_t pieces;
};

// "What do you have of this object, and who else wants it? Keep me told."
struct Watch {
  static constexpr std::uint32_t kKind = 5;
  ObjectId object;
};

struct Unwatch {
  static constexpr std::uint32_t kKind = 6;
  ObjectId object;
};

enum class Holds : std::uint32_t {
  kNothing,
  kPart,     // Have says which blocks.
  kSeeding,  // All of it, but it shows each block to one watcher first, through Have.
  kWhole,
  kDamaged,     // Nothing, for a reason that the owner may not have heard yet.
  kFreed,       // Nothing, for a reason that the owner may not live to give.
  kUnreadable,  // Only in answer to a grant: its disk has just failed to give the block.
};

// Answers Watch, and follows it whenever the answer changes. Items: others who want the object.
struct Holding {
  static constexpr std::uint32_t kKind = 7;
  using Item = Address;
  ObjectId object;
  Holds holds;
  std::uint32_t seated;  // Zero: too busy to serve you now.
};

// Items: words of the bitmap of blocks that may be granted.
struct Have {
  static constexpr std::uint32_t kKind = 8;
  using Item = std::uint64_t;
  ObjectId object;
  std::uint64_t first_word;
};

// To a seeder: "I have asked for all that you showed me."
struct More {
  static constexpr std::uint32_t kKind = 9;
  ObjectId object;
};

// "This block failed its checksum. Was it you or the wire?"
struct Audit {
  static constexpr std::uint32_t kKind = 10;
  ObjectId object;
  std::uint64_t block;
};

// What the destination of a push is to make of an object. All but the first are primaries.
enum class Keep : std::uint32_t {
  kCache,
  kScattered,  // The owner has recorded you as its holder.
  kReplica,    // Report it like any copy, since it may have been freed on its way.
  kIfRoomy,    // The same, but only if that leaves your readers ample room.
  kPromoted,   // The same, but only if you have it already.
};

// One object of a push. Offers are settled in order, by Stored or Refused.
struct Offer {
  static constexpr std::uint32_t kKind = 11;
  Ref ref;
  std::uint32_t held;  // Zero: fetch it as a reader would, since I have no copy.
  Keep keep;
};

// Takes back one offer, counted from the first on this connection.
struct Withdraw {
  static constexpr std::uint32_t kKind = 12;
  std::uint64_t offer;
};

struct Stored {
  static constexpr std::uint32_t kKind = 13;
  std::uint32_t offers;
  std::uint32_t window;           // How many may be unsettled from now on.
  std::uint64_t incarnation = 0;  // The destination's. Its copies end with that life.
};

struct Refused {
  static constexpr std::uint32_t kKind = 14;
  Failure failure;
};

// "This offer has waited for room for the whole --full-timeout." A push goes on waiting, but a
// scatter must fail. A Refused could not say so, since offers are settled in order.
struct Full {
  static constexpr std::uint32_t kKind = 20;
  std::uint64_t offer;
};

using TransferKinds = Kinds<Ping, Pong, Grant, Ack, Watch, Unwatch, Holding, Have, More, Audit,
                            Offer, Withdraw, Stored, Refused, Full, Referral>;

}  // namespace plasmid::wire
