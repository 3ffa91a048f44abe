// The jobs that nobody has used for --orphan-time, whose copies give way in place of a StoreFull.
//
// Each node reports its own workers' uses to the catalog: every call, and once a round all that is
// still open. A holder asks the catalog just before it drops anything, and drops nothing while a
// member that is up cannot report.
#pragma once

#include <set>
#include <vector>

#include "jobs/ledger.h"

namespace plasmid::jobs {

class Orphans {
 public:
  Orphans(Cluster& cluster, Ledger& ledger) : cluster_(cluster), ledger_(ledger) {}

  // Any request of a worker's. Returns what it uses for as long as it is open.
  Request::Uses on_request(OwnerId worker, const wire::Message& message);
  void on_use(OwnerId owner);
  void on_described(const Share& share);
  // Notes all that is open here. That is due once a round.
  void note_open_uses();

  void on_shortage();
  void tick();
  bool needs_ticks() const { return !nameless_.empty(); }
  void drop_some();
  bool has_work() const { return !doomed_.empty(); }

 private:
  struct Nameless {
    Ticks age = 0;
    std::set<OwnerId> users{};
  };

  bool is_orphan(JobId job) const;
  void on_use(Share& share, OwnerId worker = {});
  std::vector<JobId> find_suspects();

  Cluster& cluster_;
  Ledger& ledger_;
  std::map<OwnerId, Nameless> nameless_;  // Shares that were used, and have no job yet.
  std::uint64_t requests_ = 0;
  Time looks_at_ = Time::min();
  // The open question.
  catalog::Pending members_;
  catalog::Pending uses_;
  bool are_members_heard_ = false;
  Time asked_at_{};
  std::vector<OwnerId> doomed_;  // Their copies are being dropped.
};

}  // namespace plasmid::jobs
