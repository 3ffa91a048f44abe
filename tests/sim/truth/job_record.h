// The truth about a job, and about a free or an end.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "plasmid/job.h"
#include "sim/engine/scenario.h"

namespace plasmid::sim {

struct Object;
struct Owner;

// A free, or the making or the end of a job, once its call has returned.
struct News {
  NodeId from;
  Time start;
  Time returned;
  bool is_of_a_call =
      false;             // So the catalog has it. A call that ends a job has told the nodes too.
  bool is_lost = false;  // Its node has ended, perhaps before it could tell the catalog.
  bool is_an_end = false;
};

struct JobRecord {
  JobId id = kStandingJob;
  std::uint64_t copies = 1;
  const Owner* creator = nullptr;  // Null if it is detached.
  bool may_have_ended = false;
  const News* made = nullptr;
  const News* ended = nullptr;
  std::vector<Object*> objects{};
  std::map<std::string, std::vector<Object*>> keys{};  // All that were put under each.
};

}  // namespace plasmid::sim
