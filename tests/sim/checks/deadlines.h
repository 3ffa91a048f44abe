// A call is late once each of its objects has, for a whole timeout, been either there or beyond
// reach (3a, 3c, 3d).
#pragma once

#include "sim/checks/call.h"

namespace plasmid::sim {

class Deadlines {
 public:
  Deadlines(Run& run, const Outages& outages, const Crowding& crowding)
      : run_(run), outages_(outages), crowding_(crowding) {}

  // For a call that has not been answered before now.
  void check(Call& call);

 private:
  void check_each(const Call& stream);
  Time reading_decided_since(const Call& call, const Call::Item& item) const;
  Time decided_since_without_owner(const Call& call, const Call::Item& item) const;
  Time decided_since(const Call& call, const Call::Item& item) const;
  Time owner_lost_since(const Call::Item& item) const;
  Time lost_since(const Call::Item& item) const;

  Run& run_;
  const Outages& outages_;
  const Crowding& crowding_;
};

}  // namespace plasmid::sim
