// An object's primaries stand in as many racks as they could (6e).
#pragma once

#include <cstddef>

#include "sim/checks/primaries.h"

namespace plasmid::sim {

class Spread {
 public:
  Spread(Run& run, const Outages& outages, const Primaries& primaries)
      : run_(run), outages_(outages), primaries_(primaries) {}

  // For an object that has all its copies, by the racks that have been sound all its life.
  void judge(const Object& object);
  // Its primaries must now stand in so many racks, if it has so many copies.
  void require(const Object& object, std::size_t racks);

 private:
  std::size_t open_racks(const Object& object) const;
  void report_if_short(const Object& object, std::size_t racks, bool counts_lost);

  Run& run_;
  const Outages& outages_;
  const Primaries& primaries_;
};

}  // namespace plasmid::sim
