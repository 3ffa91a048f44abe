// What nodes say to each other about moving bytes. docs/protocol.md shows the conversations.
#pragma once

#include <array>
#include <cstdint>

#include "plasmid/ref.h"
#include "wire/booking_messages.h"
#include "wire/codec.h"
#include "wire/failure.h"
#include "wire/route.h"

namespace plasmid::wire {

// The most that one peer may have unanswered at another. More is a breach of the protocol.
inline constexpr std::size_t kMostGrants = 2048;
inline constexpr std::size_t kMostOffers = 8192;
// The rest of a link's offers are kept for queues that have none, which take turns at them.
inline constexpr std::size_t kMostLastingOffers = kMostOffers * 3 / 4;
// What a queue may have unsettled, however many queues there are.
inline constexpr std::size_t kFewestOffersOfQueue = 4;
inline constexpr std::size_t kMostQuestions = 1024;  // In one Query or Lookup.

inline constexpr std::uint32_t kMostUnits = 1 << 18;  // In one swarm.

// A digest of the objects that a swarm trades.
enum class SwarmKey : std::uint64_t {};

// The Detector's probes. `sent` is the asker's clock, and comes back unchanged.
struct NodePing {
  static constexpr std::uint32_t kKind = 15;
  std::int64_t sent;
};

struct NodePong {
  static constexpr std::uint32_t kKind = 16;
  std::int64_t sent;
  std::uint64_t incarnation;
  Rack rack{};  // For an owner whose view has not yet heard of this node.
  std::array<std::uint8_t, 6> unused{};
};

// "No dial has reached me yet, so dial my name." Sent at every tick until one has. See Dialbacks.
struct DialBack {
  static constexpr std::uint32_t kKind = 28;
};

// The owner's node answers it, once the owner has shown that it lives.
struct OwnerPing {
  static constexpr std::uint32_t kKind = 17;
  std::int64_t sent;
  OwnerId owner;
};

struct OwnerPong {
  static constexpr std::uint32_t kKind = 18;
  std::int64_t sent;
  OwnerId owner;
};

// The answer to an OwnerPing once the owner has been silent for a tick. An OwnerPong may follow.
struct OwnerSilent {
  static constexpr std::uint32_t kKind = 30;
  std::int64_t sent;
  OwnerId owner;
};

// "Do you have whole copies of these?"
struct Query {
  static constexpr std::uint32_t kKind = 22;
  using Item = ObjectId;
  Tag tag;
};

// Items: one for each object of the Query.
struct Answers {
  static constexpr std::uint32_t kKind = 23;
  using Item = Holds;
  Tag tag;
};

// Makes a grant one of only some of a block, whose Piece then brings a checksum of its own.
struct Slicing {
  std::uint32_t offset = 0;
  std::uint32_t block_length = 0;  // Zero: the grant is of the whole block.
};

// "Send me this block; it has a place." Each is answered by one Piece, in order unless express.
struct Grant {
  static constexpr std::uint32_t kKind = 3;
  // Bits of `marks`.
  static constexpr std::uint8_t kYields = 1;    // It is for a repair, which no call waits for.
  static constexpr std::uint8_t kKnowsJob = 2;  // The reader needs no Describe of the share.
  static constexpr std::uint8_t kOnlyFromMemory = 4;  // A spilled block is answered with kDelayed.

  bool yields() const { return (marks & kYields) != 0; }

  ObjectId object;
  std::uint32_t block;
  std::uint32_t length;
  std::uint8_t express = 0;    // It is all that a reader waits for, so it need not wait its turn.
  std::uint8_t referable = 0;  // A Referral will do.
  std::uint8_t stripe = 0;     // That it travels on, as will its piece. Zero is the usual link.
  std::uint8_t marks = 0;
  std::uint32_t unit = 0;  // The block's number in the swarm, if there is one.
  SwarmKey swarm{};
  Slicing slice{};
};

// "I have it, but am swamped: try that node first." The grant is then answered as missing.
struct Referral {
  static constexpr std::uint32_t kKind = 21;
  ObjectId object;
  Address relay;
  std::array<std::uint8_t, 6> unused{};
};

// "I have read this many more of the pieces that need an Ack, so their pages may be reused."
struct Ack {
  static constexpr std::uint32_t kKind = 4;
  std::uint64_t pieces;
};

// "From now on, have at most this many grants open with me." It lasts as long as the connection.
struct GrantLimit {
  static constexpr std::uint32_t kKind = 27;
  std::uint64_t grants;
};

// "You may send me so many more bytes with their offers." It lasts as long as the connection.
struct Credit {
  static constexpr std::uint32_t kKind = 720;
  std::int64_t sent;  // The receiver's clock.
  std::uint32_t bytes;
  std::uint32_t is_recall = 0;  // Not zero: give back all that you have.
};

// Goes before the first offer that spends after a Credit, and answers a recall. The leases of later
// pieces are dated by `sent`, as others are by their grants.
struct Credited {
  static constexpr std::uint32_t kKind = 721;
  std::int64_t sent;
  std::uint32_t returned = 0;
  std::uint32_t held_us = 0;  // Since that Credit came. The rest of its age is a round trip.
};

inline constexpr std::uint64_t kMostCredit = 1 << 20;  // Of one connection.
// What an object spends. Its offer takes heap, however small it is.
inline std::uint64_t credit_for(std::uint64_t size) { return size < 1024 ? 1024 : size; }

// A reader's first message on a stripe. The holder sends it back on the usual link.
struct Stripe {
  static constexpr std::uint32_t kKind = 24;
  std::uint64_t number;
};

// "I have closed my stripes, and will repeat their open grants here."
struct EndStripes {
  static constexpr std::uint32_t kKind = 25;
  std::uint64_t unused = 0;
};

// "What do you have of this swarm's objects, and who else wants them? Keep me told."
struct Subscribe {
  static constexpr std::uint32_t kKind = 5;
  SwarmKey swarm;
  ObjectId first;
  std::uint32_t data_units;
  std::uint32_t unit_bytes;  // On average.
  Rack rack;
  std::uint8_t wants_neighbours = 1;
  std::array<std::uint8_t, 5> unused{};
};

struct Unsubscribe {
  static constexpr std::uint32_t kKind = 6;
  SwarmKey swarm;
};

struct Introduction {
  Address node;
  Rack rack;
};

// Answers Subscribe, and follows it whenever the answer changes. Items: others in the swarm.
struct Availability {
  static constexpr std::uint32_t kKind = 7;
  using Item = Introduction;
  SwarmKey swarm;
  Holds holds;
  std::uint8_t has_slot;  // Zero: too busy to serve you now.
  std::array<std::uint8_t, 6> unused{};
};

// Items: words of the bitmap of units that may be granted.
struct Have {
  static constexpr std::uint32_t kKind = 8;
  using Item = std::uint64_t;
  SwarmKey swarm;
  std::uint64_t first_word;
};

// To a seeder: "I have asked for all that you showed me."
struct More {
  static constexpr std::uint32_t kKind = 9;
  SwarmKey swarm;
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
  kIfItFits,   // The same, but only if you need not wait for others to give up room.
  kIfRoomy,    // The same, but only if that leaves your readers ample room.
  kPromoted,   // The same, but only if you have it already.
  kVouch,      // Only if it is your primary already.
};

// What a draining node's last copy may pass, once no member has taken it otherwise.
enum class Resort : std::uint16_t {
  kNone,
  kPastQuota,
  kPastHeadroom,  // It may also take the room for reading spilled objects back.
};

// One of a sender's queues to a destination. The sender numbers them, and never reuses a number.
// Each queue's offers are settled in order, and no queue waits for another.
enum class QueueId : std::uint64_t { kPushes };

// One object of a push, a scatter or a placement. It is settled by Stored or Refused.
struct Offer {
  static constexpr std::uint32_t kKind = 11;
  // Values of `held`. With the last, a piece follows without a grant.
  static constexpr std::uint32_t kHeld = 1;
  static constexpr std::uint32_t kLacksCredit = 2;
  static constexpr std::uint32_t kWithBytes = 3;

  Ref ref;
  std::uint32_t held;  // Zero: the sender has no copy, so it is fetched from its home.
  Keep keep;
  QueueId queue{};
  std::uint64_t number = 0;       // One more than the queue's last offer.
  std::uint32_t age_ms = 0;       // Of the call, whose timeout has been running for that long.
  std::uint8_t is_repeat = 0;     // An earlier offer may have been stored, and its answer lost.
  std::uint8_t follows_loss = 0;  // As in Place.
  std::uint8_t is_for_put = 0;    // As in Place.
  std::uint8_t is_chained = 0;    // A scatter's home is to forward it, or is forwarding it.
  std::uint16_t is_handover = 0;  // The sender asks for its own sake, and no owner has ordered it.
  Resort resort = Resort::kNone;
  CallNumber call = 0;  // Of a scatter. It gets booked or spare room, or else Cause::kNotBooked.
};

// From a node with cache in doubt, if its owner is silent: "Which of that owner's objects are your
// primaries?" It is asked a page at a time, from zero and then from each answer's `next`.
struct AskPrimaries {
  static constexpr std::uint32_t kKind = 148;
  OwnerId owner;
  std::uint64_t round;
  std::uint64_t from = 0;
  std::uint64_t wants_cache = 0;  // Not zero: "And which do you spare, as cache in doubt?"
};

struct Primaries {
  static constexpr std::uint32_t kKind = 149;
  static constexpr std::uint64_t kEnd = UINT64_MAX;
  using Item = std::uint64_t;
  OwnerId owner;
  std::uint64_t round;
  std::uint64_t next = 0;  // The question's `from`, in all but a page's last message.
  std::uint64_t are_cache = 0;
};

// Takes back one offer.
struct Withdraw {
  static constexpr std::uint32_t kKind = 12;
  std::uint64_t offer;
  QueueId queue{};
};

struct Stored {
  static constexpr std::uint32_t kKind = 13;
  std::uint32_t offers;
  std::uint32_t window;           // How many of the queue's may be unsettled from now on.
  std::uint64_t incarnation = 0;  // The destination's. Its copies end with that life.
  QueueId queue{};
};

struct Refused {
  static constexpr std::uint32_t kKind = 14;
  Failure failure;
  QueueId queue{};
  std::uint64_t window = 0;  // As in Stored. Zero: unchanged.
};

// "I have heard of that refusal of a push, and have taken back what I will offer again."
struct Noted {
  static constexpr std::uint32_t kKind = 19;
};

// "This offer of a primary has waited for room for the whole --full-timeout." The sender fails it,
// and all behind it that will not fit either, offered or not.
struct Full {
  static constexpr std::uint32_t kKind = 20;
  std::uint64_t offer;
  QueueId queue;
  std::uint64_t room;  // The bytes that smaller objects could have.
};

// "This offer of a primary is waiting for room." The sender moves the smaller placements behind it
// that would fit to another queue, offered or not. If it is short of offers, it may take this back.
struct Waiting {
  static constexpr std::uint32_t kKind = 51;
  std::uint64_t offer;
  QueueId queue;
  std::uint64_t room;  // The bytes that smaller objects could have.
};

// "This push has failed, behind one that waits for room." The sender fails it, and withdraws it.
struct Failed {
  static constexpr std::uint32_t kKind = 57;
  std::uint64_t offer;
  Failure failure;
};

// "A push that I have yet to offer needs this object. Tell me if it can no longer come."
struct Monitor {
  static constexpr std::uint32_t kKind = 61;
  Ref ref{};
  std::uint64_t number = 0;   // The sender's name for this request.
  std::uint32_t age_ms = 0;   // As in Offer,
  std::uint16_t held = 0;     // and so is this.
  std::uint16_t is_over = 0;  // The push has been settled. Only `number` is set.
};

struct MonitorFailed {
  static constexpr std::uint32_t kKind = 62;
  std::uint64_t number;
  Failure failure;
};

// "This placement needs my disk, which has stalled." The sender moves it to a queue of such offers.
struct NeedsDisk {
  static constexpr std::uint32_t kKind = 58;
  std::uint64_t offer;
  QueueId queue;
};

using SwarmKinds = Kinds<Subscribe, Unsubscribe, Availability, Have, More>;
using PushKinds = Kinds<Offer, Withdraw, Stored, Refused, Noted, Full, Waiting, Failed, NeedsDisk,
                        Monitor, MonitorFailed, AskPrimaries, Primaries>;
using BlockKinds = Kinds<Grant, GrantLimit, Credit, Credited, Ack, Stripe, EndStripes, Audit,
                         Referral, Query, Answers>;

}  // namespace plasmid::wire
