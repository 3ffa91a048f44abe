// Whom one listing must hear, and whether it has. A list is whole only if this node has caught up,
// each member that is not down has answered, all of them knew of the same members as this node, and
// no silent one may hold what they lack. Guests and delisted nodes hold objects too.
#pragma once

#include <vector>

#include "cluster/detector/roster.h"
#include "cluster/membership/absences.h"
#include "wire/gap.h"

namespace plasmid {

class Attendance {
 public:
  explicit Attendance(const Roster& roster) : roster_(roster) {}

  // `lives` is that member's Roster::lives().
  void on_answer(const Address& node, std::uint64_t lives) { answers_[node] = lives; }
  // True if that excuses it. A firewall may refuse for a member that runs.
  bool on_refused(const Address& node);

  // The members to ask, or to ask again.
  std::vector<Address> unheard() const;
  // Members that are down get only the time to show that a cut has just healed. A whole list waits
  // a moment for an audit, so that its caller can count on the next one after a further loss.
  bool is_worth_waiting(std::span<const Address> missing, Ticks waited) const;

  // Empty only if no node is `missing`, and this one has caught up.
  wire::Gap gap(std::vector<Address> missing) const;

 private:
  const Roster& roster_;
  Map<Address, std::uint64_t> answers_;
  Set<Address> vacant_;
};

}  // namespace plasmid
