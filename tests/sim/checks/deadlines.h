// A call is late once each of its objects has, for a whole timeout, been either there or beyond
// reach (3a, 3c, 3d).
#pragma once

#include "sim/checks/call.h"

namespace plasmid::sim {

class Deadlines {
 public:
  Deadlines(Run& run, const Outages& outages, const Crowding& crowding)
      : run_(run), outages_(outages), crowding_(crowding), ceilings_(run.scenario.nodes) {}

  void on_step(NodeId node, bool is_at_ceiling);

  // For a call that has not been answered before now.
  void check(Call& call);

 private:
  // Of a node's budget for receiving.
  struct Ceiling {
    Time reached = kNever;
    Time last_held_up{};
  };

  Time decided_since(const Call& call, const Call::Item& item) const;
  Time silent_since(const Path& path) const;
  Time lost_since(const Call::Item& item) const;

  Run& run_;
  const Outages& outages_;
  const Crowding& crowding_;
  std::vector<Ceiling> ceilings_;
};

}  // namespace plasmid::sim
