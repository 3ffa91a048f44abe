// What a worker and its node say to each other about jobs. Any request may be answered by Rejected,
// which has kJobEnded if its job is not a living one.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "plasmid/job.h"
#include "plasmid/ref.h"
#include "wire/codec.h"
#include "wire/gap.h"
#include "wire/route.h"

namespace plasmid {

// The last byte of a share's id, so that whoever has a copy knows it.
inline std::uint8_t copies_of(OwnerId share) { return static_cast<std::uint8_t>(share); }

}  // namespace plasmid

namespace plasmid::wire {

// The job of all datasets that were put. Like the standing job, it is known everywhere and never
// ends. It is not listed.
inline constexpr JobId kDatasetJob{UINT64_MAX};

inline bool is_made_by_worker(JobId job) { return job > kStandingJob && job != kDatasetJob; }

// All that is fixed when a job is made.
struct JobInfo {
  JobId id{};
  std::uint64_t quota = 0;  // For each node, or zero.
  OwnerId creator{};        // The connection that it ends with. Zero: it is detached.
  Address creator_node{};   // Zero if the catalog takes the driver for gone.
  std::uint16_t copies = 1;
  std::uint16_t has_default_copies = 0;  // Nobody asked for that number. See Replicate.
  // For a share: its puts have asked for their number. For a job itself, see is_provisional().
  std::uint16_t has_named_copies = 0;
  std::int64_t made_at_ns = 0;                   // As in Book.
  std::array<char, Job::kLongestLabel> label{};  // Padded with zeros.
  // A shuffle is a child job. It has its parent's settings, counts as part of it, and ends with it.
  JobId parent{};

  // A load's. Nobody has been given it yet, so it also ends when its creator's node goes.
  bool is_provisional() const { return has_named_copies != 0 && creator != OwnerId{}; }
  void make_provisional() { has_named_copies = 1; }

  JobId top() const { return parent == JobId{} ? id : parent; }
  std::string_view label_text() const { return {label.begin(), std::ranges::find(label, '\0')}; }
  // For messages.
  std::string name() const {
    if (id == kStandingJob) return "detached objects";
    if (id == kDatasetJob) return "datasets";
    return (parent == JobId{} ? "job \"" : "shuffle \"") + std::string(label_text()) + '"';
  }
};

// Null for any other.
inline const JobInfo* built_in_job(JobId id) {
  static constexpr JobInfo kStanding{.id = kStandingJob, .label = {"detached"}};
  static constexpr JobInfo kDatasets{.id = kDatasetJob, .label = {"datasets"}};
  if (id == kStandingJob) return &kStanding;
  return id == kDatasetJob ? &kDatasets : nullptr;
}

// Answered by Done, whose one value is an id that no job has had.
struct AskJobId {
  static constexpr std::uint32_t kKind = 248;
  Tag tag;
};

// The worker has the id first, so that it can end a job whose answer it did not wait for. A creator
// must be this connection. Answered by Done once the job is recorded. Its one value is the id,
// which is an earlier job's if the parent has a child with that label.
struct MakeJob {
  static constexpr std::uint32_t kKind = 240;
  Tag tag;
  JobInfo job;
};

// Items: jobs that the worker made before its node's restart. It is their driver while it is
// connected, but they do not end with it. There is no reply.
struct ResumeJobs {
  static constexpr std::uint32_t kKind = 249;
  using Item = JobId;
};

// Answered by Done with no items, also if the job has ended before. Cancel does not stop it.
struct EndJob {
  static constexpr std::uint32_t kKind = 241;
  Tag tag;
  JobId job;
};

struct ListJobs {
  static constexpr std::uint32_t kKind = 242;
  Tag tag;
};

// By WaitReason::Kind, from the first that is a reason.
inline constexpr std::array<std::string_view, 8> kReasons{"budget",      "link", "relays", "disk",
                                                          "destination", "room", "holder", "owner"};

struct Usage {
  std::uint64_t sent_bytes = 0;
  std::array<std::uint64_t, kReasons.size()> waited_ns{};

  void operator+=(const Usage& more) {
    sent_bytes += more.sent_bytes;
    for (std::size_t i = 0; i < waited_ns.size(); ++i) waited_ns[i] += more.waited_ns[i];
  }
};

struct JobTotal {
  JobInfo job;
  std::uint64_t objects = 0;
  std::uint64_t bytes = 0;
  Usage usage{};
  std::uint64_t lost = 0;
  std::uint64_t short_of_copies = 0;
  std::uint64_t doubts = 0;
};

// Answers ListJobs. Items: the cluster's living jobs.
struct JobList {
  static constexpr std::uint32_t kKind = 243;
  using Item = JobTotal;
  Tag tag;
};

struct ListRefs {
  static constexpr std::uint32_t kKind = 244;
  Tag tag;
  JobId job;
  ObjectId from{};
  std::uint64_t has_gap = 0;  // An earlier part had one, so this is to wait for no silent node.
};

// Answers ListRefs. Items: the job's objects with ids of at least `from` and under `next`.
struct RefList {
  static constexpr std::uint32_t kKind = 245;
  using Item = Ref;
  Tag tag;
  ObjectId next{};         // Zero: there are no more.
  std::uint64_t lost = 0;  // So many of the last items stand for losses and doubts.
  Gap gap{};
};

// "Let me seal this many objects in this job." The seal, or an Adopt, is followed by a Replicate
// if they need more than one copy.
struct AskShare {
  static constexpr std::uint32_t kKind = 246;
  static constexpr std::size_t kFirstSize = 32;
  static constexpr Tag kUntilNamed = UINT64_MAX;
  Tag tag;
  JobId job;
  std::uint64_t copies;  // Zero: as many as the job has.
  std::uint64_t count;
  // Lists leave them out until that Scatter has ended, or until WriteKeys has been answered.
  Tag unlisted_until = 0;
};

// Answers AskShare.
struct ShareNumbers {
  static constexpr std::uint32_t kKind = 247;
  Tag tag;
  OwnerId share;
  std::uint64_t first;
  std::uint64_t copies;
};

using JobCallKinds = Kinds<AskJobId, MakeJob, ResumeJobs, EndJob, ListJobs, ListRefs, AskShare>;
using JobReplyKinds = Kinds<JobList, RefList, ShareNumbers>;

}  // namespace plasmid::wire
