// What nodes say to each other about jobs and their shares. docs/protocol.md has the conversations.
// The route of a share always has its owner's address, from which its steward follows.
#pragma once

#include <cstdint>

#include "base/number_set.h"
#include "wire/catalog_messages.h"
#include "wire/job_calls.h"
#include "wire/owner_messages.h"
#include "wire/share_messages.h"

namespace plasmid::wire {

// These keep each message inside one frame.
inline constexpr std::size_t kMostRefsInPage = 1024;
inline constexpr std::size_t kMostHoldings = 2560;

// Of the silent members, and of those that are down, a steward names so many to a reader.
inline constexpr std::size_t kMostUnheardNamed = 16;

// Goes ahead of a share's objects, so that their holder knows the job.
struct Describe {
  static constexpr std::uint32_t kKind = 300;
  Route share;
  JobInfo job;                  // Its id is zero if the sender does not know it.
  CatalogPosition opened_at{};  // At or after the share's latest opening that the sender knows.
};

// The catalog has recorded the end of a job, or knows a share no more. The other id is zero.
// Answered by Recorded, if there is a tag.
struct Ended {
  static constexpr std::uint32_t kKind = 430;
  static constexpr std::size_t kFirstSize = 24;
  Tag tag;
  JobId job;
  OwnerId share{};
  // That catalog knew the share's openings up to this revision. It may have been an old copy.
  std::uint64_t opened_by = UINT64_MAX;
};

// Items: objects whose free the catalog has recorded.
struct TellFrees {
  static constexpr std::uint32_t kKind = 302;
  using Item = NumberSet::Run;
  Route share;
};

struct Recorded {
  static constexpr std::uint32_t kKind = 303;
  Tag tag;
};

struct NumberRange {
  std::uint64_t first = 0;
  std::uint64_t end = UINT64_MAX;

  bool contains(std::uint64_t number) const { return first <= number && number < end; }
  bool is_all() const { return first == 0 && end == UINT64_MAX; }
};

// A steward to a member: "Report all that I have not heard in this term, and say when you have."
// In a term that is new to the member, that is all its copies.
struct RollCall {
  static constexpr std::uint32_t kKind = 305;
  Route share;
  std::uint64_t term;
  std::uint64_t call;
  NumberRange window{};  // A census need have only these, and the lowest number beyond them.
  std::uint64_t is_founder = 0;  // Zero: the steward is an heir, and hears of no provisional copy.
};

// An heir to a member, since kChecksSince. Items: shares. Answered by Known.
struct AskKnown {
  static constexpr std::uint32_t kKind = 871;
  using Item = OwnerId;
  Tag tag;
};

// Items: those of them that the member has heard of. It has no copy of the others.
struct Known {
  static constexpr std::uint32_t kKind = 872;
  using Item = OwnerId;
  Tag tag;
};

// The term in which the node that made a share hears of all its copies from the start.
inline constexpr std::uint64_t kFirstTerm = 0;
// A holder that has a new steward reports in this one, which only asks for a RollCall.
inline constexpr std::uint64_t kNoTerm = 1;

struct Holding {
  std::uint64_t number;
  std::uint64_t size;
  std::uint64_t checksum;
  Change change;  // kKept is a primary, and kHeld any other copy.
  std::uint64_t is_at_home = 0;
};

// A holder to a steward. Items: copies as they stand now. Answered by HoldingsNoted.
struct Holdings {
  static constexpr std::uint32_t kKind = 306;
  using Item = Holding;
  Route share;
  Tag tag;
  std::uint64_t incarnation;  // The holder's.
  std::uint64_t term;
  std::uint64_t call;       // The latest roll call that this answers in full.
  std::uint32_t is_anew;    // Not zero: all its earlier reports are void.
  std::uint16_t lacks_job;  // Not zero: it asks for a Describe.
  // Not zero: it has copies that await their commit, which it reports to no heir.
  std::uint16_t has_provisional = 0;
};

// Items: those of the reported objects that are freed.
struct HoldingsNoted {
  static constexpr std::uint32_t kKind = 307;
  using Item = std::uint64_t;
  OwnerId share;
  Tag tag;
  std::uint64_t is_steward;
};

// Answered by RefPage. If that is no verdict though one was asked for, a second may follow.
struct AskRefs {
  static constexpr std::uint32_t kKind = 310;
  Route share;
  Tag tag;
  std::uint64_t from;
  std::uint64_t attempt =
      0;  // Not zero: it asks for a verdict, by a roll call that is yet to begin.
};

// Items: the steward's records, with the `lost` ones last. See jobs/pages.h.
struct RefPage {
  static constexpr std::uint32_t kKind = 311;
  using Item = Ref;
  Tag tag;
  ObjectId from;
  std::uint64_t next = 0;  // Zero: there are no more.
  std::uint64_t lost = 0;
  std::uint64_t attempt = 0;  // Not zero: this is its verdict,
  std::uint64_t lives = 0;    // and covers the members with this Roster::present_lives().
  std::uint32_t is_founder = 0;
  Address awaited{};  // A member that keeps it from a verdict, if one is known.
  std::uint16_t unused = 0;
};

// A reader's node to the members, when a steward does not answer. Items: objects. A member that has
// some of them answers Found, or Located if there is a tag. One that knows some as freed answers
// TellFrees or Ended. The others say nothing.
struct Seek {
  static constexpr std::uint32_t kKind = 313;
  using Item = ObjectId;
  Tag tag;
  Tag receipt = 0;  // Not zero: every member ends its answer with a Recorded of this tag.
};

// Goes ahead of a put's objects or its Commit, so that their holder can be a witness. A home passes
// it on. See jobs/publisher.h. What it says stays true, so the highest of each number counts.
struct WriteTerm {
  static constexpr std::uint32_t kKind = 317;
  OwnerId share;
  std::uint64_t founder;          // Its incarnation.
  std::uint64_t term;             // It has reached this one.
  std::uint64_t published_below;  // All lower numbers are published, or their puts have failed.
};

struct ForwardedCopy {
  std::uint64_t number;
  std::uint64_t incarnation;  // Of the holder. Zero: it was asked, and has not answered.
  Address holder;
  std::array<std::uint8_t, 6> unused{};
};

// A home to a founder, just ahead of its Stored. The home and these holders are witnesses.
struct Forwarded {
  static constexpr std::uint32_t kKind = 318;
  using Item = ForwardedCopy;
  OwnerId share;
  std::uint64_t incarnation;
};

// A founder to a holder. Items: copies that are no longer provisional. Answered by Committed, if
// there is a tag.
struct Commit {
  static constexpr std::uint32_t kKind = 314;
  using Item = std::uint64_t;
  OwnerId share;
  Tag tag;                       // With one, the holder is a witness, and a WriteTerm goes ahead.
  std::uint64_t is_for_log = 0;  // Not zero: the node is only a witness, and need have no copy.
};

struct Committed {
  static constexpr std::uint32_t kKind = 315;
  OwnerId share;
  Tag tag;
  std::uint64_t has_all;  // Zero: some are not primaries here, and a report follows.
  std::uint64_t incarnation = 0;
  std::uint64_t fence = 0;  // The founder's latest term for which a closer has had an answer.
};

// A holder to a founder. Items: provisional copies. Answered by a Commit of those whose put is
// over.
struct AskCommit {
  static constexpr std::uint32_t kKind = 316;
  using Item = std::uint64_t;
  Route share;
};

using JobPeerKinds =
    Kinds<Describe, Ended, TellFrees, Recorded, RollCall, Holdings, HoldingsNoted, AskRefs, RefPage,
          Seek, WriteTerm, Forwarded, Commit, Committed, AskCommit, AskWitnessed, Witnessed,
          Inherit, AskKnown, Known, Bequest, BequestTaken>;

}  // namespace plasmid::wire
