// What the save and the load of a job need. A node passes both on from its worker to the catalog.
#pragma once

#include "wire/job_calls.h"

namespace plasmid::wire {

// Answered by a JobList with no counts: the job, and then its children.
struct ListFamily {
  static constexpr std::uint32_t kKind = 507;
  Tag tag;
  JobId job;
};

// Items: the job's new label. From now on it does not end with its creator. The catalog answers
// with JobStates, and the node with Done.
struct DetachJob {
  static constexpr std::uint32_t kKind = 508;
  using Item = char;
  Tag tag;
  JobId job;
};

using SaveCallKinds = Kinds<ListFamily, DetachJob>;

}  // namespace plasmid::wire
