// A free passes over the nodes that are away, and reaches them only some moments after their
// return. So before a worker is shown a copy that such a node has kept or sent, the recorders that
// stayed are asked. Shares::may_show() says which copies those are.
//
// One copy in reach is still enough: the wait is short, and silence fails no read.
#pragma once

#include <list>
#include <map>
#include <set>
#include <vector>

#include "jobs/cluster.h"

namespace plasmid::jobs {

class MissedFrees {
 public:
  explicit MissedFrees(Cluster& cluster) : cluster_(cluster) {}

  // When the waiter is called, the copy has been dropped or may be shown.
  void look_for(const ObjectId& id, Leases::Waiter& waiter);

  void on_recorded(PeerId from, wire::Tag tag);
  void on_refused(PeerId node);
  void tick();
  void flush();
  bool has_work() const { return has_work_; }
  bool needs_ticks() const { return !rounds_.empty(); }

 private:
  struct Question {
    std::vector<ObjectId> objects;
    std::set<JobId> jobs;
    Time asked_at{};
  };
  struct Round {
    std::vector<ObjectId> objects;
    List<Leases::Waiter> waiters;
    wire::Tag tag = 0;  // Zero until the recorders are asked.
    std::map<PeerId, Question> awaited;
    Ticks age = 0;
  };

  void begin(Round& round);
  void ask(PeerId node, Question& question, wire::Tag tag);
  void end(Round& round);

  Cluster& cluster_;
  std::list<Round> rounds_;
  Round known_;  // Of objects that this node knows as freed.
  bool has_work_ = false;
};

}  // namespace plasmid::jobs
