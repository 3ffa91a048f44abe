// A free passes over the nodes that are away, and reaches them only some moments after their
// return. So before a worker is shown a copy that such a node has kept or sent, the catalog is
// asked, and the members if that is away. Shares::may_show() says which copies those are.
//
// One copy in reach is still enough: the wait is short, and the catalog's silence fails no read.
#pragma once

#include <list>
#include <vector>

#include "jobs/frees.h"

namespace plasmid::jobs {

class MissedFrees {
 public:
  MissedFrees(Cluster& cluster, Frees& frees) : cluster_(cluster), frees_(frees) {}

  // When the waiter is called, the copy has been dropped or may be shown.
  void look_for(const ObjectId& id, Leases::Waiter& waiter);

  // All that this node holds is being checked with the catalog, after an absence.
  void await_check();

  void tick();
  void flush();
  bool has_work() const;
  bool needs_ticks() const { return !rounds_.empty(); }

 private:
  struct Round final : BatchQueue::Waiter {
    void on_batch_done(const Failure& /*refusal*/) override { is_over = true; }

    std::vector<ObjectId> objects;
    List<Leases::Waiter> waiters;
    std::shared_ptr<const SeekRound> of_members;
    bool is_asked = false;
    bool is_over = false;
    Ticks age = 0;
  };

  struct Check final : BatchQueue::Waiter {
    explicit Check(Shares& of) : shares(of) {}
    void on_batch_done(const Failure& /*refusal*/) override { shares.set_lacks_frees(false); }

    Shares& shares;
  };

  bool is_catalog_long_away() const;
  bool must_ask_members() const;
  bool is_over(const Round& round) const;
  void end(Round& round);

  Cluster& cluster_;
  Frees& frees_;
  Check check_{cluster_.shares};
  std::list<Round> rounds_;
  Round known_;  // Of objects that this node knows as freed.
};

}  // namespace plasmid::jobs
