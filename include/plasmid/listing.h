// What the listings of the whole cluster give.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "plasmid/address.h"
#include "plasmid/job.h"
#include "plasmid/ref.h"

namespace plasmid {

// A dataset, wherever it is held.
struct DatasetInfo {
  std::string name;   // Empty for the dataset of a path.
  std::string label;  // Or that path.
  std::uint64_t bytes = 0;
  std::uint32_t user = 0;  // Who read its files.
  std::uint32_t wanted_copies = 0;
  std::vector<Address> primaries;
  std::vector<Address> cached;
  std::chrono::nanoseconds idle = std::chrono::nanoseconds::max();  // Since its last use anywhere.
};

// Error::results: what refs() or datasets() had found when it gave kObjectLost or kNodeUnreachable.
struct PartialList {
  std::vector<Job> jobs{};  // These two are never set, since jobs() gives all or nothing.
  bool has_all_jobs = false;
  std::vector<Ref> refs{};
  std::vector<DatasetInfo> datasets{};
  // With kObjectLost, a handle for each loss and doubt. Client::free accepts them.
  std::vector<Ref> lost{};
  // All that a shuffle's read sets: the producers whose pieces are lost, in order.
  std::vector<std::uint32_t> producers{};
};

}  // namespace plasmid
