// The jobs that nobody has used for --orphan-time, whose copies give way in place of a StoreFull.
//
// Each node notes its own workers' uses in its Ledger: every call, and once a round all that is
// still open. A holder's Ledger may be behind, so it asks every member just before it drops
// anything, and drops nothing while one that is up has yet to answer.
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
  // Notes all that is open here. That is due once a round, and before an answer to another node.
  void note_open_uses();

  void on_shortage();
  void on_recorded(PeerId from, wire::Tag tag);
  void tick();
  bool needs_ticks() const { return tag_ != 0 || !nameless_.empty(); }
  void drop_some();
  bool has_work() const { return !doomed_.empty(); }

 private:
  struct Nameless {
    Ticks age = 0;
    std::set<OwnerId> users{};
  };

  bool is_orphan(JobId job) const;
  void on_use(Share& share, OwnerId worker = {});
  void conclude_if_answered();

  Cluster& cluster_;
  Ledger& ledger_;
  std::map<OwnerId, Nameless> nameless_;  // Shares that were used, and have no job yet.
  std::uint64_t requests_ = 0;
  Time noted_at_ = Time::min();
  // The open question.
  wire::Tag tag_ = 0;
  std::set<JobId> suspects_;
  std::set<PeerId> awaited_;
  Ticks age_ = 0;
  std::vector<OwnerId> doomed_;  // Their copies are being dropped.
};

}  // namespace plasmid::jobs
