// Makes room for a reader on a node that others' copies have filled.
//
// Repairs take the readers' share of a store if no node has other room, and the first node of a
// rack takes a copy of everything. So when a read finds no room, and the view shows a member that
// has some, this node asks the owners to replace as many primaries as the read lacks. Each stays a
// primary until its owner has done so. Homes stay for good.
#pragma once

#include "ownership/holder/leases.h"
#include "store/admission.h"

namespace plasmid {

class Relief {
 public:
  Relief(const Context& context, Peers& peers, const Roster& roster, Store& store,
         const Admission& admission, Leases& leases)
      : context_(context),
        peers_(peers),
        roster_(roster),
        store_(store),
        admission_(admission),
        leases_(leases) {}

  void tick();
  // Whether another partner of that node has more room free than this whole store has.
  bool is_small_beside_partners_of(const Address& source) const;
  // Its owner will first ask this node to keep it after all.
  bool is_giving_up(const ObjectId& id) const {
    return context_.now < until_ && asked_.contains(id);
  }

 private:
  const Context& context_;
  Peers& peers_;
  const Roster& roster_;
  Store& store_;
  const Admission& admission_;
  Leases& leases_;
  Time until_ = Time::min();
  Set<ObjectId> asked_;
};

}  // namespace plasmid
