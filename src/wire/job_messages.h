// What nodes say to each other about jobs and their shares. docs/protocol.md has the conversations.
#pragma once

#include <array>
#include <cstdint>

#include "wire/job_calls.h"

namespace plasmid::wire {

// Goes ahead of a share's objects, so that their holder knows the job.
struct Describe {
  static constexpr std::uint32_t kKind = 300;
  Route share;  // With its owner's address.
  JobInfo job;
};

}  // namespace plasmid::wire
