// Whether this node knows enough to answer for the cluster.
//
// It has *joined* once a member that had joined has sent it a whole view. In a cold start there is
// no such member, so the nodes found the cluster when nobody is left to wait for. It is *caught up*
// while it has also been in touch lately, or every other member is known not to run.
// journal/lives.md has the reasons.
#pragma once

#include <vector>

#include "cluster/membership/observer.h"

namespace plasmid::membership {

class CatchUp {
 public:
  // What the node was told of its cluster.
  struct Given {
    bool has_seeds = false;
    bool is_named = true;  // It is among its own seeds or peers, or has none left.
    bool has_unknown_hosts = false;
    bool may_be_awaited = false;  // Members that it was not told of may be about to dial it.
  };

  CatchUp(const Time& now, Duration timeout, const View& view, const Observer& observer)
      : now_(now), timeout_(timeout), view_(view), observer_(observer) {}

  bool has_joined() const { return has_joined_; }
  void note_joined();
  bool may_found(const Given& given);

  // To be called before news of other members is taken, and at each flush. `is_alone`: it has no
  // other member, and so no ticks.
  void observe(bool is_alone);
  void tick();

  bool is_caught_up() const;
  // The last moment at which others may have had it down, and so have passed it over.
  Time lapsed_at() const { return is_lapsed() ? now_ : lapsed_at_; }
  bool is_long_out_of_touch() const {
    return is_lapsed() && current_at_ < now_ - ticks_length(timeout_, kGiveUpAfter + kBriefly);
  }
  // Those of its subjects that do not answer, and are not known to have stopped.
  std::vector<Address> missing() const;

 private:
  bool is_lapsed() const;

  const Time& now_;
  const Duration timeout_;
  const View& view_;
  const Observer& observer_;
  bool has_joined_ = false;
  bool is_alone_ = false;
  Time started_at_ = kNever;
  Time current_at_ = Time::min();
  Time lapsed_at_ = Time::min();
};

}  // namespace plasmid::membership
