// Gives a get of ranges of several objects all its room at once. Until then it holds none, so
// neither two such calls nor the parts of one can wait for each other's room.
//
// An object that is in memory is pinned, and its ranges are views of it. But a pin keeps all of an
// object for the sake of a few bytes. So once half of the store is pinned, the ranges of such
// objects get rooms too, and are copied.
#pragma once

#include <list>

#include "requests/get/room_claim.h"
#include "requests/worker.h"

namespace plasmid {

class RangeClaim final : public Request, public AllocationRequest, public Ticking {
 public:
  RangeClaim(Worker& worker, wire::Tag tag, const wire::In<wire::ClaimRanges>& claim);

  void start() override;
  Pending pending() const override { return {"get", {WaitReason::Kind::kRoom}, items_.size()}; }
  Allocated try_allocate() override;
  std::size_t objects() const override { return items_.size(); }
  bool give_up() override;
  bool is_read() const override { return true; }
  void tick() override;

 private:
  // A lost object needs no room, and fails as early as it would with room.
  struct Monitor final : Fetcher::Waiter {
    explicit Monitor(std::size_t of) : index(of) {}
    void on_fetched(const Failure& failure) override { has_failed = static_cast<bool>(failure); }

    std::size_t index;
    bool has_failed = false;
  };

  bool is_worth_a_pin(const wire::ClaimedRanges& item);
  bool plan_some();
  void hand_over();
  void on_answered() override;

  const wire::Tag verify_;
  std::vector<wire::ClaimedRanges> items_;
  std::uint64_t bytes_ = 0;  // If nothing is pinned for a part of it.
  std::list<Monitor> monitors_;
  std::size_t monitored_ = 0;  // The items before this one have had their turn.
  std::vector<bool> has_failed_;

  // One attempt. The targets are in the order of the items, and a room's has no name.
  std::vector<ReadTarget> targets_;
  std::uint64_t planned_pins_ = 0;
  std::optional<Shortfall> with_rooms_;  // Set while it pins all that it can, as a last resort.
  bool has_spared_pins_ = false;
  Views::Booking for_views_{worker_.views()};
  std::optional<RoomClaim> claim_;
};

}  // namespace plasmid
