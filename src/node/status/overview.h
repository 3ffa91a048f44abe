// Combines the nodes' reports into the state of the cluster: rates, verdicts, totals, and names for
// the owners. `plasmid top` and the web page only draw the result.
#pragma once

#include <map>
#include <span>
#include <string>

#include "node/status/survey.h"

namespace plasmid::status {

// What the next overview measures rates from.
struct Counters {
  double uptime_seconds = 0;
  double sent_bytes = 0;
  double received_bytes = 0;
};

struct Overview {
  // Both have the totals, owners, pins and waits of their scope. docs/operations.md has the fields.
  std::string cluster;
  std::map<std::string, std::string, std::less<>> nodes;
  std::map<std::string, Counters> counters;
  // By node. One that is down stays in the rack that it last reported.
  std::map<std::string, std::string> racks;
  std::string failure;  // Why no survey could be made. The rest is then empty.
};

// `previous` may be null.
Overview make_overview(std::span<const Member> members, std::span<const Answer> answers,
                       const Overview* previous);

}  // namespace plasmid::status
