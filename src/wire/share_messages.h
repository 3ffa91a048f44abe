// What nodes and the catalog say about shares. docs/protocol.md has the conversations, and
// journal/whole-lists.md the argument. A share that the catalog does not know is over for good.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/number_set.h"
#include "wire/catalog_messages.h"
#include "wire/job_calls.h"

namespace plasmid::wire {

// The catalog answers with at most so many runs, and a node sends no more at once.
inline constexpr std::size_t kMostShareRuns = 16'384;

// No object has such a number. It is the handle of a doubt, which is accepted by freeing it.
inline constexpr std::uint64_t kFirstDoubt = std::uint64_t{1} << 62U;

inline bool is_of_objects(const NumberSet::Run& run) {
  return run.is_valid() && run.end <= kFirstDoubt / NumberSet::kWordBits;
}

struct ShareRun {
  // From the catalog: it does not know the share.
  bool is_gone() const { return run.bits == 0; }

  OwnerId share;
  NumberSet::Run run{};
};

inline bool are_valid(std::span<const ShareRun> runs) {
  return std::ranges::all_of(runs, &NumberSet::Run::is_valid, &ShareRun::run);
}

// The reply that says nothing.
struct SharesNoted {
  static constexpr std::uint32_t kKind = 450;
};

// Frees, saved or not. Answered by ForeignShares.
struct FreeNumbers {
  static constexpr std::uint32_t kKind = 451;
  using Item = ShareRun;
};

// Items: the shares of the request that no member of this cluster has made. The rest is recorded.
struct ForeignShares {
  static constexpr std::uint32_t kKind = 476;
  using Item = OwnerId;
};

struct StampedShare {
  OwnerId share;
  // At or after its opening, or zero. A catalog whose history lacks this never calls it gone.
  CatalogPosition known_at{};
};

// Answered by FreedNumbers.
struct AskFrees {
  static constexpr std::uint32_t kKind = 452;
  using Item = StampedShare;
  std::uint64_t follows;        // Not zero: later frees come as notices, on this connection.
  std::uint64_t from_word = 0;  // Of the first share.
};

// A reply or a notice. A reply covers `done` shares, and the next one below `next_word`.
struct FreedNumbers {
  static constexpr std::uint32_t kKind = 453;
  using Item = ShareRun;
  std::uint64_t done = 0;
  std::uint64_t next_word = 0;
};

// Items: shares. Answered by SharesNoted.
struct Unfollow {
  static constexpr std::uint32_t kKind = 454;
  using Item = OwnerId;
};

// All of one node's news. It has one of these open at a time. Items: messages, at most one each of
// Company, ShareReports, SavedNumbers and Usages. Answered by Published.
struct Publish {
  static constexpr std::uint32_t kKind = 455;
  using Item = std::byte;
  std::uint64_t term;     // It rises with each of these.
  std::uint64_t company;  // The checksum of a Company's items.
};

// Items, in order: the other incarnations that may witness the sender's unpublished puts.
struct Company {
  static constexpr std::uint32_t kKind = 456;
  using Item = std::uint64_t;
};

// Of a company of that size, before a put into the share may return unpublished.
inline std::size_t witnesses_needed(OwnerId share, std::size_t company) {
  return std::min<std::size_t>(std::max<std::size_t>(copies_of(share), 1) - 1, company);
}

// By a steward. `objects` includes those that are `lost`.
struct ShareCounts {
  std::uint64_t objects = 0;
  std::uint64_t bytes = 0;
  std::uint64_t lost = 0;
  std::uint64_t short_of_copies = 0;

  bool operator==(const ShareCounts&) const = default;
};

struct ShareReport {
  // Only the founder takes a step.
  enum class Step : std::uint64_t { kNone, kFound, kReopen, kClose };

  bool opens() const { return step == Step::kFound || step == Step::kReopen; }

  OwnerId share;
  JobId job;
  Step step = Step::kNone;
  ShareCounts counts{};
};

struct ShareReports {
  static constexpr std::uint32_t kKind = 457;
  using Item = ShareReport;
};

struct SavedNumbers {
  static constexpr std::uint32_t kKind = 458;
  using Item = ShareRun;
};

struct JobUsage {
  JobId job;
  Usage usage;
};

// Items: all that some jobs have cost on the sender.
struct Usages {
  static constexpr std::uint32_t kKind = 475;
  using Item = JobUsage;
};

struct ShareStatus {
  enum class Fate : std::uint64_t { kKnown, kGone, kJobEnded };

  OwnerId share;
  Fate fate = Fate::kKnown;
  std::uint64_t lost = 0;  // That includes the objects of which an heir has no record.
};

// Items: one for each report.
struct Published {
  static constexpr std::uint32_t kKind = 459;
  using Item = ShareStatus;
  std::uint64_t lacks_company = 0;  // Not zero: nothing was done.
};

// A notice to followers. Items: shares whose counts the catalog needs again.
struct Recount {
  static constexpr std::uint32_t kKind = 460;
  using Item = OwnerId;
};

// "What have the nodes that you do not hear left behind?" Answered by SilentWriters and Unkept.
struct AskAbandoned {
  static constexpr std::uint32_t kKind = 461;
  std::uint64_t leaver = 0;  // Not zero: it asks instead for all that have this in their company.
};

// An incarnation with open shares, as of its latest Publish.
struct Writer {
  std::uint64_t incarnation;
  std::uint64_t term;
  Address node;
  std::array<std::uint8_t, 6> unused{};
};

struct SilentWriters {
  static constexpr std::uint32_t kKind = 462;
  using Item = Writer;
};

struct UnkeptShare {
  Route route;
  std::uint64_t objects = 0;  // Saved and not freed.
};

// Items: some of the shares whose counts are from a silent steward.
struct Unkept {
  static constexpr std::uint32_t kKind = 463;
  using Item = UnkeptShare;
};

// The result of a roll call. Items: the SilentWriters, a Company of those that answered, and the
// SavedNumbers that they had witnessed. A writer that has published since is left open. Answered by
// SharesNoted.
struct CloseShares {
  static constexpr std::uint32_t kKind = 464;
  using Item = std::byte;
  std::uint64_t is_leaving = 0;  // Not zero: this is only the sender's answer to any later closer.
};

// Items: incarnations. Answered by a Company of those that still have open shares.
struct AskWriters {
  static constexpr std::uint32_t kKind = 465;
  using Item = std::uint64_t;
};

// Items: incarnations. Answered by a Company of those that the catalog hears.
struct AskHeard {
  static constexpr std::uint32_t kKind = 466;
  using Item = std::uint64_t;
};

// Answered by a ShareSlice for each of some of the job's shares, in order, and then by ReadUpTo.
struct ReadShares {
  static constexpr std::uint32_t kKind = 467;
  JobId job;
  ObjectId from;
};

// Items: `saved` runs of numbers that are saved or freed, and then the runs of those that are
// freed.
struct ShareSlice {
  static constexpr std::uint32_t kKind = 468;
  using Item = NumberSet::Run;
  Route share;
  std::uint64_t saved;
  std::uint64_t is_open;    // Only its founder knows all that it has saved.
  std::uint64_t doubt = 0;  // A handle: it was closed without its founder, and may have more.
};

struct ReadUpTo {
  static constexpr std::uint32_t kKind = 469;
  ObjectId next;  // Zero: there is no more.
};

// Answered by SavedNumbers: those of the items that are not freed.
struct AskUnfreed {
  static constexpr std::uint32_t kKind = 470;
  using Item = ShareRun;
  JobId job;
};

// Answered by JobList.
struct AskJobTotals {
  static constexpr std::uint32_t kKind = 471;
};

// From a member, for a node that has stopped while the catalog was away. That incarnation has
// confirmed and witnessed no put since. Items: all that it had saved or witnessed, and not seen
// published. Answered by SharesNoted.
struct Farewell {
  static constexpr std::uint32_t kKind = 801;
  using Item = ShareRun;
  std::uint64_t incarnation;
  CatalogPosition seen;  // A catalog that lacks this does nothing.
};

// The rest is between nodes.

// Items: from `first` on, the bytes of the requests that the stopping sender could not make to the
// catalog. The receiver makes them. The last part is answered by BequestTaken.
struct Bequest {
  static constexpr std::uint32_t kKind = 802;
  using Item = std::byte;
  Tag tag;
  std::uint64_t first;
  std::uint64_t total;
};

struct BequestTaken {
  static constexpr std::uint32_t kKind = 803;
  Tag tag;
};

// A closer's roll call: "Witness no more of these writers' puts in these terms." Answered by any
// number of Witnessed.
struct AskWitnessed {
  static constexpr std::uint32_t kKind = 472;
  using Item = Writer;
  Tag tag;
};

// Items: those from `first` on, of the numbers that the sender has witnessed.
struct Witnessed {
  static constexpr std::uint32_t kKind = 473;
  using Item = ShareRun;
  Tag tag;
  std::uint64_t incarnation;
  std::uint64_t first;
  std::uint64_t total;
};

// Items: shares whose counts the catalog needs from their steward.
struct Inherit {
  static constexpr std::uint32_t kKind = 474;
  using Item = UnkeptShare;
};

}  // namespace plasmid::wire
