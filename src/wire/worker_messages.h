// What a worker and its node say to each other. A tag, chosen by the worker, pairs each request
// with its one reply.
#pragma once

#include <array>
#include <cstdint>

#include "base/layout.h"
#include "plasmid/job.h"
#include "plasmid/ref.h"
#include "wire/codec.h"
#include "wire/failure.h"
#include "wire/owner_messages.h"
#include "wire/peer_messages.h"
#include "wire/repair_messages.h"

namespace plasmid::wire {

// The most objects in one request, and a message size that holds them.
inline constexpr std::size_t kMostObjects = std::size_t{1} << 23;
inline constexpr std::size_t kLargestWorkerMessage = (kMostObjects + 1) * sizeof(Ref);
// The most nodes that one request may name. Each costs a connection, and is remembered for good.
inline constexpr std::size_t kMostNodes = 8192;

enum class Standing : char { kUp = 'u', kDraining = 'r', kDown = 'd', kGone = 'g', kJoining = 'j' };

// The node's first message, which brings the descriptor of the store. Items: the
// node's name, then a line for each member: its Standing, its name, a tab, and its address in
// digits.
struct Welcome {
  static constexpr std::uint32_t kKind = 64;
  using Item = char;
  Protocols protocols;  // The worker hangs up unless it speaks one of them.
  std::uint32_t unused;
  Route self;
  std::uint64_t file_size;
  std::int64_t timeout_ns;
  std::uint64_t capacity;     // Of the store, which is at the start of the file.
  std::uint64_t spill_bytes;  // What it can keep beyond that.
  // Not zero: connections that have ended left so many pushes that this one's may be rejected at
  // any time. It must see each taken before it promises anything, and else Throttle and try again.
  std::uint32_t must_confirm_pushes;
  std::uint32_t are_datasets_immutable;
};

// The worker's first message. It has no reply.
struct WorkerHello {
  static constexpr std::uint32_t kKind = 63;
  Protocols protocols{};
  std::uint32_t unused = 0;
};

// Comes unasked when the members or their states have changed. Items: as in Welcome.
struct Members {
  static constexpr std::uint32_t kKind = 182;
  using Item = char;
};

// Items: sizes. Done gives offsets. The drafts live under this tag until Seal or Cancel.
struct Allocate {
  static constexpr std::uint32_t kKind = 65;
  using Item = std::uint64_t;
  Tag tag;
  std::uint64_t page_size;   // If not zero, each draft gets whole pages of this size to itself.
  std::uint64_t staged = 0;  // How many of them are only passing through, to homes elsewhere.
  Tag scatter = 0;           // That they are part of. Done may then blame one of its nodes instead.
  std::uint64_t staged_bytes = 0;  // The room of the `staged` ones.
  JobId job{};                     // Whose usage the wait counts in.
};

struct HomeShare {
  Address home;
  std::array<std::uint8_t, 6> unused{};
  std::uint64_t bytes = 0;  // The footprints of the call's objects that go there.
};

// Items: where the batches that follow will go. It lasts until Cancel. After Cause::kNotBooked the
// worker frees what the call has saved, and sends the Scatter again under the same tag.
//
// It is answered only if a node refuses its booking, by Rejected. The call then goes on to save
// what fits, and Cause::kNotBooked is final.
struct Scatter {
  static constexpr std::uint32_t kKind = 171;
  using Item = HomeShare;
  enum class Booking : std::uint32_t {
    kNever,  // Each object waits for room by itself.
    kIfLarge,
    kAlways,
  };

  Tag tag;
  Booking booking = Booking::kNever;
  std::uint32_t copies = 1;
  std::int64_t connected_at_ns = 0;  // This and the rest are as in Book.
  std::int64_t began_at_ns = 0;
  JobId job{};
  std::uint64_t staged_bytes = 0;
  std::uint64_t largest = 0;
  std::uint64_t is_for_draft = 0;
};

// The call has saved all that it can. Answered by Done, with a failure for each home that has since
// restarted or gone silent, if it `checks_homes`. If there is none, its objects are now listed.
struct EndScatter {
  static constexpr std::uint32_t kKind = 840;
  Tag tag;
  Tag scatter;
  std::uint64_t checks_homes = 0;
};

// Under the tag of an Allocate of one draft: replaces some of its whole huge pages with new ones,
// which hold zeros. Answered by Done with one item, which fails if there are no pages to be had.
//
// It may name up to kMostSlices slices. To name all those pages, if they are over one slice, asks
// for a second room instead. That fails unless one is free or cold cache, and with kTimeout if the
// worker should ask again. The worker copies the draft to the item's value, and seals it there.
struct Renew {
  static constexpr std::uint32_t kKind = 137;
  static constexpr std::uint64_t kSlice = 4 * kHugePage;  // What one thread replaces.
  static constexpr std::uint64_t kMostSlices = 8;
  Tag tag;
  Extent pages;
};

// Items: a ref for each draft. Done comes once each is on the node that its ref calls home.
struct Seal {
  static constexpr std::uint32_t kKind = 66;
  using Item = Ref;
  Tag tag;
};

// Saves one small object in one round trip. Items: its bytes. The node never queues a Put. If there
// is no room at once, Done has no items, and the worker asks again with Allocate and Seal.
struct Put {
  static constexpr std::uint32_t kKind = 170;
  // The node's thread copies these bytes, which beyond this size costs more than a second trip.
  static constexpr std::size_t kLargest = 16384;
  // As the value of a job's object's outcome, which is then that of a Replicate too.
  static constexpr std::uint64_t kHasAllCopies = 1;
  using Item = std::byte;
  Tag tag;
  Ref ref;
};

// Items: objects that a call will check, and get again if they are damaged. The Gets or Streams
// that name it have one deadline. It is never answered, and lasts until Cancel.
struct Verify {
  static constexpr std::uint32_t kKind = 176;
  using Item = Ref;
  Tag tag;
};

// Answered by Got.
struct Get {
  static constexpr std::uint32_t kKind = 67;
  using Item = Ref;
  Tag tag;
  Tag verify = 0;
  std::uint32_t will_adopt = 0;     // Its one object waits for the room that a new primary needs.
  std::uint32_t marks_checked = 0;  // See Got.
};

// Items: ranges of the object, in order, which are not empty and do not overlap. Answered by Got,
// whose view is of the whole object unless it says kOnlyRanges. If the Got has no item, the worker
// sends a Get instead.
struct GetRange {
  static constexpr std::uint32_t kKind = 80;
  using Item = Extent;
  Tag tag;
  Tag verify;
  std::uint64_t bytes_of_call;  // With the ranges of its other objects.
  Ref ref;
};

struct ClaimedRanges {
  Ref ref;
  std::uint64_t room;  // As a RangePacker lays them. Zero if the object is wanted whole.
};

// Items: all that a call will get of several objects. Answered by Done once the Verify holds the
// room for all, which each GetRange or Get that names it then takes. Since kChecksSince.
struct ClaimRanges {
  static constexpr std::uint32_t kKind = 870;
  using Item = ClaimedRanges;
  Tag tag;
  Tag verify;
};

// For a read that has got StoreFull. Answered by SpilledBlock.
struct ReadSpilled {
  static constexpr std::uint32_t kKind = 373;
  Tag tag;
  Tag verify;
  Ref ref;
  std::uint32_t block;
  std::uint32_t unused = 0;
};

// Items: the block, or nothing unless primaries that the disk cannot take keep the object there.
struct SpilledBlock {
  static constexpr std::uint32_t kKind = 374;
  using Item = std::byte;
  Tag tag;
};

// Asks the node to vouch for this worker's view at `offset`. Answered by Done with one item, whose
// value is 1 if each byte has been hashed since the call began, and is sound. After 0, the worker
// must hash the view itself.
struct Check {
  static constexpr std::uint32_t kKind = 79;
  Tag tag;
  std::uint64_t offset;
  Tag verify = 0;  // The call. Without one, it begins now.
};

// Comes unasked, before the reply that gives a worker a view or a draft of a paged object. Items:
// the extents of the store's file that make up `alias`: see base/alias_table.h. The same without
// items follows once that draft, or the last of those views, has ended.
struct Paged {
  static constexpr std::uint32_t kKind = 90;
  using Item = Extent;
  Extent alias;
};

// Items: offsets.
struct Release {
  static constexpr std::uint32_t kKind = 68;
  using Item = std::uint64_t;
};

struct Push {
  static constexpr std::uint32_t kKind = 69;
  using Item = Ref;
  Tag tag;
  Address to;
  std::array<std::uint8_t, 6> unused{};
};

// No reply follows, but one may already be on its way.
struct Cancel {
  static constexpr std::uint32_t kKind = 70;
  Tag tag;
};

// Does nothing, and is answered by Done with one item. The node reads requests in order, so that
// shows that it has read all the earlier ones.
struct Sync {
  static constexpr std::uint32_t kKind = 136;
  Tag tag;
};

// Asks how much of an object is on this node, and fetches nothing.
struct AskPresence {
  static constexpr std::uint32_t kKind = 71;
  Tag tag;
  ObjectId object;
};

struct Presence {
  static constexpr std::uint32_t kKind = 191;
  Tag tag;
  std::uint64_t arrived_bytes = 0;
  std::uint64_t is_visible = 0;
};

// Answered by Done once this worker's pushes hold under half of kMostBacklog, and one to `to` would
// be taken. Nobody need wait for a push, so its caller asks this now and then, and is slowed down
// rather than rejected unawares.
struct Throttle {
  static constexpr std::uint32_t kKind = 150;
  Tag tag;
  Address to;
  std::array<std::uint8_t, 6> unused{};
};

struct AskStats {
  static constexpr std::uint32_t kKind = 72;
  Tag tag;
};

// The owner has ended. The connection stays for the sake of views that are still held.
struct Close {
  static constexpr std::uint32_t kKind = 73;
};

// The worker is about to fork with views. It says so once. The shell takes it, not the Core.
struct Forking {
  static constexpr std::uint32_t kKind = 109;
};

// Items: objects to be read in bounded memory. Answered as Next is. It lasts until Cancel.
struct Stream {
  static constexpr std::uint32_t kKind = 100;
  using Item = Ref;
  Tag tag;
  Tag verify = 0;  // If this is one part of a longer stream.
};

// Under the tag of a Stream. Answered by Streamed, as soon as there is anything to say.
struct Next {
  static constexpr std::uint32_t kKind = 101;
  Tag tag;
};

// In place of a Next, from a worker that still has views to go through. Its Streamed has failures
// only, and comes when there are any.
struct NextFailures {
  static constexpr std::uint32_t kKind = 104;
  Tag tag;
};

// Turns an unanswered NextFailures into a Next. It does nothing if the answer is on its way.
struct Widen {
  static constexpr std::uint32_t kKind = 105;
  Tag tag;
};

// Comes unasked: a call lacks room, and what this worker's streams have read ahead may be in its
// way.
struct Recall {
  static constexpr std::uint32_t kKind = 106;
};

// Under the tag of a Stream. Items: indexes of objects that the worker has been given, and has
// released unread. They are streamed again.
struct Return {
  static constexpr std::uint32_t kKind = 107;
  using Item = std::uint64_t;
  Tag tag;
};

// Gives the bytes that this worker has pinned at `offset` a second id, its own. Answered by Done.
// After kNoRoom or kObjectCorrupt, the worker should release the view and begin again.
struct Adopt {
  static constexpr std::uint32_t kKind = 103;
  Tag tag;
  std::uint64_t offset;
  Ref ref;
  std::uint64_t has_room = 0;  // The view is from a Get with `will_adopt`.
};

// Items: for each of the request's, whether it failed. Only for an Allocate do they have a value.
struct Done {
  static constexpr std::uint32_t kKind = 74;
  using Item = Outcome;
  Tag tag;
};

// Items: offsets, each pinned until Release. If the Get asks for that, kChecked is added to those
// whose bytes were all hashed in place, as they arrived, after the Get was made.
struct Got {
  static constexpr std::uint32_t kKind = 78;
  static constexpr std::uint64_t kChecked = 1;
  static constexpr std::uint64_t kOnlyRanges = 2;  // Of a GetRange, as a RangePacker lays them.
  static std::uint64_t offset_in(const Outcome& outcome) { return outcome.value & ~(kGranule - 1); }
  using Item = Outcome;
  Tag tag;
};

struct IndexedOutcome {
  std::uint64_t index;  // Among the request's items.
  Outcome outcome;
};

// Items: offsets as in Got, for some of a Stream's objects.
struct Streamed {
  static constexpr std::uint32_t kKind = 102;
  using Item = IndexedOutcome;
  Tag tag;
};

// The whole request failed. Items: why, in words.
struct Rejected {
  static constexpr std::uint32_t kKind = 75;
  using Item = char;
  Tag tag;
  std::uint32_t code;
  std::uint32_t is_passing = 0;  // It lacked only heap that other calls will give back.
};

// Answers a worker's Locate, as Located does.
struct Holders {
  static constexpr std::uint32_t kKind = 76;
  using Item = Whereabouts;
  Tag tag;
  std::uint64_t answered;
  Failure for_the_rest{};  // If the steward is silent, each further batch would wait anew.
};

struct Stat {
  std::array<char, 32> name;  // Padded with zeros.
  std::uint64_t value;
};

struct Stats {
  static constexpr std::uint32_t kKind = 77;
  using Item = Stat;
  Tag tag;
};

// Items: the name of a node, or none for the whole cluster. The shell answers it, not the Core.
struct AskOverview {
  static constexpr std::uint32_t kKind = 180;
  using Item = char;
  Tag tag;
};

// Declares a member gone. The shell answers it too, with a Done that has no items.
struct Remove {
  static constexpr std::uint32_t kKind = 205;
  Tag tag;
  Address node;
  std::uint16_t is_forced;  // Zero: it is refused if that node answers.
  std::uint32_t unused = 0;
};

// `plasmid stop`. It is answered like a Remove.
struct Stop {
  static constexpr std::uint32_t kKind = 420;
  static constexpr std::size_t kFirstSize = 16;
  Tag tag;
  std::uint64_t is_for_all;
  std::uint64_t awaits_end = 0;  // Not zero: the answer is the outcome, just before the node exits.
};

// Items: JSON.
struct Overview {
  static constexpr std::uint32_t kKind = 181;
  using Item = char;
  Tag tag;
};

// In a worker's Locate, Free, Replicate and AskCensus, the route names the owner's node.
using RequestKinds =
    Kinds<WorkerHello, Ping, Put, Scatter, Allocate, Seal, Get, Release, Push, Cancel, Sync,
          AskPresence, Close, Audit, Locate, Free, Stream, Next, NextFailures, Widen, Return, Adopt,
          Throttle, Verify, Check, Renew, GetRange, ReadSpilled, ClaimRanges, EndScatter>;
using RepairRequestKinds = Kinds<Place, Replicate, AskCensus, Drain>;
using ReplyKinds = Kinds<Done, Got, Streamed, Rejected, Holders, Census, Stats, Overview, Presence,
                         Undrained, Owners, SpilledBlock>;

}  // namespace plasmid::wire
