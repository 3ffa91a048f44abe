// Chooses the node that is to be asked for an object's next primary, and learns from its refusal.
//
// A put's copies go where it has booked room. Otherwise an existing copy is promoted before a new
// one is made, but a rack that has no primary comes before both. A new copy goes to a partner of
// its source. Nodes may decline until none is left, and only then does the owner insist.
#pragma once

#include <optional>
#include <variant>

#include "ownership/directory/live_copies.h"
#include "ownership/directory/repair_task.h"

namespace plasmid {

class Planner {
 public:
  struct Order {
    HolderIndex from;
    HolderIndex to;
    wire::Keep keep;
  };
  struct AwaitRacks {};  // Plan again when a probe is answered, or after a beat.
  struct NoSource {};
  struct NoDestination {};
  using Plan = std::variant<Order, AwaitRacks, NoSource, NoDestination>;

  // For one step of one object.
  Planner(Holders& holders, const Record& record, RepairTask& task)
      : holders_(holders), record_(record), copies_(holders, record), task_(task) {}

  // What must be done before any primary is demoted or made: the promotion of a last copy, or the
  // return of a holder to its place.
  std::optional<Plan> plan_urgent();
  Plan plan_another_primary();
  // For an object that has all its primaries. Nothing if no further rack would take one.
  std::optional<Plan> plan_spreading();

  // False if it is not worth asking another node now.
  bool on_refusal(Location& location, const Failure& failure);
  // The node has answered wire::Keep::kIfItFits, and may yet be waited for.
  void on_no_fit(const Location& location, bool room_may_come);

 private:
  enum class Room : std::uint8_t { kNow, kSoon, kNone };

  const Location* copy_to_promote_first();
  bool is_wanted_back(const Location& location) const;
  bool learn_racks_of_primaries();
  std::optional<Plan> plan_as_booked();
  std::optional<Plan> plan_in_new_rack();
  std::optional<Plan> plan_in_new_rack_even_if_late();
  void insist();
  Plan plan_copy_from(HolderIndex from);
  bool may_ask(HolderIndex holder) const;
  bool may_promote(const Location& location) const;
  Room room_at(HolderIndex at) const;
  std::optional<HolderIndex> next_with_room(HolderIndex from) const;
  Order copy(HolderIndex from, HolderIndex to) const;
  Order promotion_of(const Location& location) const;

  Holders& holders_;
  const Record& record_;
  LiveCopies copies_;
  RepairTask& task_;
};

}  // namespace plasmid
