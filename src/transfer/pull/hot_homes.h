// The homes of far more than their share of the scattered objects that this node has lately read.
// Other readers will see the same, and such a home's link also carries all its objects' second
// copies. See journal/limits.md.
#pragma once

#include <algorithm>

#include "base/containers.h"
#include "base/units.h"
#include "cluster/peers.h"

namespace plasmid {

class HotHomes {
 public:
  // Counts a read of so many bytes, and says whether their home is now hot.
  bool note_read(PeerId home, std::uint64_t bytes, std::size_t members) {
    members = std::max<std::size_t>(members, 1);
    if (all_ > members * kRememberedOfEach) {
      all_ /= 2;
      boost::unordered::erase_if(read_, [](auto& entry) { return (entry.second /= 2) == 0; });
    }
    all_ += bytes;
    return (read_[home] += bytes) > (kTimesTheMean * all_ / members) + kByChance;
  }

 private:
  static constexpr std::uint64_t kTimesTheMean = 4;
  static constexpr std::uint64_t kByChance = 256 * kKiB;  // The largest small object.
  static constexpr std::uint64_t kRememberedOfEach = 4 * kMiB;

  Map<PeerId, std::uint64_t> read_;
  std::uint64_t all_ = 0;
};

}  // namespace plasmid
