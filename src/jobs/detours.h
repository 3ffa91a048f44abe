// Takes a share's frees to the members that its steward cannot reach, though the view has them up.
// Such a member never finds itself out of touch, so it would serve its copies to all that it
// reaches.
#pragma once

#include <map>

#include "jobs/roll.h"
#include "ownership/directory/drops.h"

namespace plasmid::jobs {

class Detours {
 public:
  Detours(Cluster& cluster, const Share& share, const Drops& drops, const Roll& roll)
      : cluster_(cluster), share_(share), drops_(drops), roll_(roll) {}

  // After a free, and after a change of the view.
  void watch();
  void on_time();
  Time deadline() const { return due_; }

 private:
  void pass_on_to(const Address& holder);

  Cluster& cluster_;
  const Share& share_;
  const Drops& drops_;
  const Roll& roll_;
  std::map<Address, std::uint64_t> owing_;  // At the last look, with the oldest drop of each.
  std::size_t turn_ = 0;
  Time due_ = kNever;
};

}  // namespace plasmid::jobs
