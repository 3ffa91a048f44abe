// What nodes say to each other about jobs and their shares. docs/protocol.md has the conversations.
// The route of a share always has its owner's address, from which its steward follows.
#pragma once

#include <cstdint>

#include "base/number_set.h"
#include "wire/job_calls.h"
#include "wire/owner_messages.h"
#include "wire/view_messages.h"

namespace plasmid::wire {

// These keep each message inside one frame.
inline constexpr std::size_t kMostJobRecords = 512;
inline constexpr std::size_t kMostEndedRuns = 2048;
inline constexpr std::size_t kMostRefsInPage = 1024;
inline constexpr std::size_t kMostShareTotals = 1024;
inline constexpr std::size_t kMostHoldings = 2560;

// Of the silent members, and of those that are down, a steward names so many to a reader.
inline constexpr std::size_t kMostUnheardNamed = 16;

// Goes ahead of a share's objects, so that their holder knows the job.
struct Describe {
  static constexpr std::uint32_t kKind = 300;
  Route share;
  JobInfo job;  // Its id is zero if the sender does not know it.
};

struct JobRecord {
  JobInfo job;  // Of an ended job, only the id counts.
  std::uint8_t has_ended = 0;
  std::uint8_t is_new = 0;  // Not zero: it is being made now, so it cannot have ended yet.
  std::uint16_t knows_use = 0;
  std::uint32_t unused_ms = 0;  // If so: since the last use that the sender knows of.
};

// Answered by Recorded.
struct RecordJobs {
  static constexpr std::uint32_t kKind = 301;
  using Item = JobRecord;
  Tag tag;
};

// The numbers of some jobs and shares that have ended. See Ends.
struct EndedRun {
  NumberSet::Run run;
  std::uint64_t stamp;  // Above that of each end that was known when these happened.
};

// It has no answer of its own. That of a RecordJobs which is sent with it covers both.
struct RecordEnds {
  static constexpr std::uint32_t kKind = 335;
  using Item = EndedRun;
};

// Items: freed objects. Answered by Recorded.
struct RecordFrees {
  static constexpr std::uint32_t kKind = 302;
  using Item = NumberSet::Run;
  Route share;
  Tag tag;
  std::uint64_t is_for_recorder;  // Zero: the node need only drop its copies.
  // Not zero: the steward does not answer, so the node is to tell the members. It then sends Freed.
  std::uint32_t is_to_relay = 0;
  std::uint32_t is_spent = 0;  // As in ShareSpent.
};

// Items: freed objects, of which the node is to tell a holder that the sender may not reach.
struct PassOnFrees {
  static constexpr std::uint32_t kKind = 334;
  using Item = NumberSet::Run;
  Route share;
  Address holder;
  std::array<std::uint8_t, 6> unused{};
};

struct Recorded {
  static constexpr std::uint32_t kKind = 303;
  Tag tag;
  OwnerId share{};  // If it answers RecordFrees.
};

// Answered by the job's record, if the node has one, and then by Recorded if there is a tag.
struct AskJob {
  static constexpr std::uint32_t kKind = 304;
  Tag tag;
  JobId job;  // Zero for all.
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

// "Which shares are you the steward of, or have a primary of?" Answered by any number of
// ShareTotals, and then by Recorded.
struct AskShares {
  static constexpr std::uint32_t kKind = 308;
  Tag tag;
  JobId job;  // Zero for all.
};

struct ShareTotal {
  Route share;
  JobId job;
  std::uint64_t is_counted = 0;  // Only by a steward that knows all its objects.
  std::uint64_t objects = 0;
  std::uint64_t bytes = 0;
};

struct ShareTotals {
  static constexpr std::uint32_t kKind = 309;
  using Item = ShareTotal;
  Tag tag;
};

struct JobUsage {
  JobId job;
  Usage usage;
};

// Goes with the ShareTotals of all jobs.
struct Usages {
  static constexpr std::uint32_t kKind = 81;
  using Item = JobUsage;
  Tag tag;
};

// Ends every answer to AskShares, but for its Recorded.
struct JobsDigest {
  static constexpr std::uint32_t kKind = 207;
  Tag tag;
  std::uint64_t digest;     // Of the ids of the living jobs that the sender knows.
  std::uint64_t lives = 0;  // Its Roster::lives().
};

// Answered by RefPage, but only by a steward that knows all the share's objects.
struct AskRefs {
  static constexpr std::uint32_t kKind = 310;
  Route share;
  Tag tag;
  std::uint64_t from;
};

struct RefPage {
  static constexpr std::uint32_t kKind = 311;
  using Item = Ref;
  Tag tag;
  ObjectId from;
  std::uint64_t next;         // Zero: there are no more.
  std::uint64_t counted = 0;  // From an heir: its Roster::present_lives().
};

// A steward to the members: "This share has long been empty, so it needs no steward."
struct ShareSpent {
  static constexpr std::uint32_t kKind = 312;
  OwnerId share;
};

// A reader's node to the members, when a steward does not answer. Items: objects. A member that has
// some of them answers Found, or Located if there is a tag. One that knows some as freed answers
// RecordFrees. The others say nothing.
struct Seek {
  static constexpr std::uint32_t kKind = 313;
  using Item = ObjectId;
  Tag tag;
  Tag receipt = 0;  // Not zero: every member ends its answer with a Recorded of this tag.
};

// A founder to a holder. Items: copies that are no longer provisional. Answered by Committed, if
// there is a tag.
struct Commit {
  static constexpr std::uint32_t kKind = 314;
  using Item = std::uint64_t;
  OwnerId share;
  Tag tag;
};

struct Committed {
  static constexpr std::uint32_t kKind = 315;
  OwnerId share;
  Tag tag;
  std::uint64_t has_all;  // Zero: some are not primaries here, and a report follows.
};

// A holder to a founder. Items: provisional copies. Answered by a Commit of those whose put is
// over.
struct AskCommit {
  static constexpr std::uint32_t kKind = 316;
  using Item = std::uint64_t;
  Route share;
};

// Answered by Recorded, once the node has the same Roster::lives(), and knows of no lacking copy in
// the jobs that have at least this stamp.
struct AskMended {
  static constexpr std::uint32_t kKind = 340;
  Tag tag;
  std::uint64_t lives;
  std::uint64_t stamp;
};

// The sender's own record, which some member must have before a put goes on. Answered by Recorded.
struct RecordClaim {
  static constexpr std::uint32_t kKind = 341;
  Tag tag;
  MemberRecord record;
};

using JobPeerKinds =
    Kinds<Describe, RecordJobs, RecordEnds, PassOnFrees, RecordFrees, Recorded, AskJob, RollCall,
          Holdings, HoldingsNoted, AskShares, ShareTotals, Usages, JobsDigest, AskRefs, RefPage,
          ShareSpent, Seek, Commit, Committed, AskCommit, AskMended, RecordClaim>;

}  // namespace plasmid::wire
