// Reports the workers' uses of jobs to the catalog: every call, and once a round all that is still
// open. Only release 3.0 needs that, whose catalog lets its holders drop a job that looks unused.
#pragma once

#include <set>

#include "jobs/ledger.h"

namespace plasmid::jobs {

class Uses {
 public:
  Uses(Cluster& cluster, Ledger& ledger) : cluster_(cluster), ledger_(ledger) {}

  // Any request of a worker's. Returns what it uses for as long as it is open.
  Request::Uses on_request(OwnerId worker, const wire::Message& message);
  void on_use(OwnerId owner);
  void on_described(const Share& share);
  // Notes all that is open here. That is due once a round.
  void note_open_uses();

  void tick();
  bool needs_ticks() const { return !nameless_.empty(); }

 private:
  struct Nameless {
    Ticks age = 0;
    std::set<OwnerId> users{};
  };

  void on_use(Share& share, OwnerId worker = {});

  Cluster& cluster_;
  Ledger& ledger_;
  std::map<OwnerId, Nameless> nameless_;  // Shares that were used, and have no job yet.
  std::uint64_t requests_ = 0;
};

}  // namespace plasmid::jobs
