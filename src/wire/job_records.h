// What nodes and the catalog say about jobs. docs/protocol.md has the conversations. The catalog
// keeps nothing of a job that has ended.
#pragma once

#include <cstdint>

#include "wire/catalog_messages.h"
#include "wire/dataset_names.h"
#include "wire/job_calls.h"
#include "wire/share_messages.h"

namespace plasmid::wire {

// One life of a node numbers its jobs and shares from one counter. The ids of successive jobs look
// unrelated, so that a mistyped one names no other job.
inline JobId job_of(std::uint64_t number) { return JobId{number * 0x9e3779b97f4a7c15}; }
inline OwnerId share_of(std::uint64_t number, std::uint8_t copies) {
  return OwnerId{(number << 8U) | copies};
}
inline std::uint64_t number_of(OwnerId share) { return static_cast<std::uint64_t>(share) >> 8U; }

// Where that life's counter starts. It never comes near the numbers of datasets' shares.
inline std::uint64_t first_number_of(std::uint64_t incarnation) {
  return 1 + (checksum_of(bytes_of(incarnation)) % (number_of(OwnerId{kImageShareBit}) / 64 * 63));
}

inline constexpr std::size_t kMostJobsAtOnce = 4096;

// Answered by JobStates. The sender then watches the job.
struct RecordJob {
  static constexpr std::uint32_t kKind = 431;
  JobInfo job;
  std::uint64_t sequence;  // It rises with each of these, so that a repeat revives no job.
  std::int64_t use_ns;     // As in WatchJobs.
};

struct JobQuestion {
  JobId job;
  CatalogPosition known_at{};  // At or after its making, or zero.
  std::uint64_t is_used = 0;
};

// Answered by JobStates. Their ends then come as notices, on this connection, and so do all
// AnnouncedFrees.
struct WatchJobs {
  static constexpr std::uint32_t kKind = 432;
  using Item = JobQuestion;
  std::int64_t use_ns;  // For how long a use counts. The sender reports no other before then.
};

struct JobState {
  // Only a catalog whose history has the job's making says that it has ended. Nothing is dropped
  // for one that is unknown, since the catalog may have been restored from a backup.
  enum class Fate : std::uint64_t { kLives, kEnded, kUnknown };

  JobInfo job;  // Only the id, unless it lives.
  Fate fate = Fate::kLives;
  // Always zero, which keeps a holder of release 3.0 from dropping the job's copies as orphans.
  std::int64_t unused_ns = 0;
};

// A reply, or a notice to the watchers of jobs whose driver has changed.
struct JobStates {
  static constexpr std::uint32_t kKind = 433;
  using Item = JobState;
  std::uint64_t announcements;  // As in AnnouncedFrees.
};

// Items: jobs whose driver has connected to the sender after its node's restart, or with no
// `is_connected`, has ended that connection. Answered by SharesNoted.
struct FollowDriver {
  static constexpr std::uint32_t kKind = 800;
  using Item = JobId;
  OwnerId driver;
  std::uint64_t is_connected;
};

// Answered by Watchers, also if the jobs have ended before.
struct RecordEnds {
  static constexpr std::uint32_t kKind = 434;
  using Item = JobId;
};

// Items: the nodes that knew of the jobs.
struct Watchers {
  static constexpr std::uint32_t kKind = 435;
  using Item = Address;
  std::uint64_t may_lack_some;
};

// A notice.
struct JobsEnded {
  static constexpr std::uint32_t kKind = 436;
  using Item = JobId;
};

// Items: recorded frees that their steward may not have told every holder of. Answered by
// SharesNoted, once they have been sent to all nodes.
struct AnnounceFrees {
  static constexpr std::uint32_t kKind = 437;
  using Item = ShareRun;
};

// A notice.
struct AnnouncedFrees {
  static constexpr std::uint32_t kKind = 438;
  using Item = ShareRun;
  std::uint64_t announcements;  // So far, so that a node which was away can tell if it missed any.
};

}  // namespace plasmid::wire
