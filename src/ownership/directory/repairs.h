// Brings each object to the number of primaries that it should have. Making the first copies of a
// put, repairing a loss, promoting a cached copy and draining a node are all this one job.
//
// An object that has too few primaries gets one more at a time: an existing copy is promoted, or
// else a new one is pushed. Spare primaries are demoted to cache only once the object has enough,
// and the home is demoted only if it asks to be. So mistaking a live holder for dead costs some
// copying, and never a copy.
//
// RepairQueue says which object is next, and Planner which node. This class gives the orders, and
// changes the roles in the records as answers and news come in.
#pragma once

#include <cstdint>
#include <vector>

#include "ownership/directory/demotions.h"
#include "ownership/directory/holders.h"
#include "ownership/directory/placements.h"
#include "ownership/directory/planner.h"
#include "ownership/directory/record.h"
#include "ownership/directory/repair_queue.h"

namespace plasmid {

class Repairs {
 public:
  Repairs(const wire::Route& self, Records& records, Holders& holders, Buffer& outbox,
          const MayGrow& may_grow, MayRepair may_repair)
      : self_(self),
        records_(records),
        holders_(holders),
        outbox_(outbox),
        may_grow_(may_grow),
        placements_(holders, outbox),
        queue_(records, holders, placements_, may_grow, std::move(may_repair)) {}

  // After any change to a record.
  void look_at(std::uint64_t number, Record& record) { queue_.look_at(number, record); }
  // The holder has reported on its copy. That may be newer than the answer that is on its way.
  void on_reported(std::uint64_t number, HolderIndex holder, bool held);
  // The holder is draining, so a confirmation of its that is on its way no longer holds.
  void on_leaving(std::uint64_t number, HolderIndex holder);
  // Each destination is told, before its next placement, that a holder may have been lost.
  void warn_of_loss() { placements_.on_loss(); }
  void on_freed(std::uint64_t number, Record& record);
  wire::Lacking lacking() const { return queue_.lacks().totals(); }
  void on_link_lost(const Address& address);
  // False if it is malformed.
  bool on_placed(const wire::In<wire::Placed>& placed);

  // Applies the holders' news to every record, and starts a sweep of the records for work. News is
  // rare, and an index by holder would cost every object memory.
  void apply_news();
  bool can_sweep() const { return queue_.can_sweep(); }
  void sweep_some() { queue_.sweep_some(); }
  void retry_stuck() { queue_.retry_stuck(); }
  // For the objects that wait to hear of some holder's rack.
  void choose_again() { queue_.resume_postponed(); }
  void cancel_placements_of_freed();

  // `follows_loss` is as in wire::Place.
  void flush(bool follows_loss);
  bool has_work() const { return queue_.has_work(); }
  void resume() { queue_.resume(); }
  bool is_active() const { return queue_.is_active(); }
  bool idle() const { return queue_.idle(); }

  // The holders that have yet to answer a placement.
  std::vector<HolderIndex> destinations() const;

  bool is_working_on(std::uint64_t number) const { return queue_.contains(number); }
  // For an object that has too few copies and is not being worked on.
  Failure why_stuck(std::uint64_t number) const;

 private:
  void advance(std::uint64_t number);
  bool make_room_in(Record& record) const;
  void place(std::uint64_t number, Record& record, const Planner::Order& order);
  void demote_spares(std::uint64_t number, Record& record);

  void on_placed_unawaited(std::uint64_t number, HolderIndex holder);
  void settle(std::uint64_t number, const Placement& placement, Failure failure);
  bool is_last_and_unreadable(const Record& record, const Location& location,
                              const Failure& failure) const;
  void relieve_stand_ins(Record& record, const Location& back) const;

  void apply_news_to(std::uint64_t number, Record& record);
  void unseat_if_unlisted(const Record& record, Location& home) const;
  bool interrupts_too_often(HolderIndex to);
  void cancel_placements_with_news();

  wire::Route self_;
  Records& records_;
  Holders& holders_;
  Buffer& outbox_;
  const MayGrow& may_grow_;

  // How often each has ended placements in these ways since it was last idle.
  struct Interruptions {
    int restarts = 0;
    int emptied = 0;
  };
  Map<HolderIndex, Interruptions> interrupters_;
  Set<HolderIndex> demoted_;  // These have been sent a Demote on their present links.

  Placements placements_;
  RepairQueue queue_;
  // Empty but during flush().
  Demotions demotions_;
};

}  // namespace plasmid
