// One attempt to give all of a gather's objects their room. It ends with all of them pinned, or
// none. A long one goes in steps, and Admission lets nobody else take much room meanwhile.
#pragma once

#include <optional>
#include <span>

#include "requests/get/read_target.h"
#include "requests/get/views.h"
#include "store/admission.h"

namespace plasmid {

// A sum of footprints. Removing duplicates is costly, so it is done only if it is asked for.
class Footprints {
 public:
  Footprints() = default;
  // Adopted objects that share their pages in the store count once.
  static Footprints of_distinct(const Store& store, std::size_t most) {
    Footprints sum;
    sum.store_ = &store;
    sum.seen_.emplace().reserve(most);
    return sum;
  }

  void add(const Ref& ref) {
    const Copy* copy = seen_ ? store_->find(ref.id) : nullptr;
    if (seen_ && !seen_->insert(copy != nullptr ? copy->host().id : ref.id).second) return;
    bytes_ = Store::add_footprint(bytes_, ref.size);
  }
  std::uint64_t bytes() const { return bytes_; }

 private:
  const Store* store_ = nullptr;
  std::optional<Set<ObjectId>> seen_;
  std::uint64_t bytes_ = 0;
};

class RoomClaim {
 public:
  RoomClaim(std::span<ReadTarget> targets, std::size_t step, Store& store, HeapBudget& heap,
            Views::Booking& for_views)
      : targets_(targets), step_(step), store_(store), heap_(heap), for_views_(for_views) {}

  // As AllocationRequest::try_allocate(). Only an unfinished claim may be called again.
  Allocated go_on();
  // Of the objects that had no room.
  std::uint64_t bytes() const { return needed_.bytes(); }

 private:
  enum class Phase : std::uint8_t { kPinning, kCounting, kChecking, kTaking, kUndoing, kOver };

  bool is_long() const { return targets_.size() > step_; }
  void enter(Phase phase);
  void fail(const Allocated& why);
  void take_step();
  void note_room_gained();
  void pin(std::span<ReadTarget> part);
  void check_totals();
  void take(std::span<ReadTarget> part);

  std::span<ReadTarget> targets_;
  std::size_t step_;
  Store& store_;
  HeapBudget& heap_;
  Views::Booking& for_views_;
  bool has_begun_ = false;
  Phase phase_ = Phase::kPinning;
  std::size_t next_ = 0;  // Of `targets_`, in this phase.
  Footprints needed_;
  std::size_t absent_ = 0;
  Allocated result_;
  std::uint64_t obtainable_ = 0;  // After the last step.
  std::int64_t gained_ = 0;       // From others, while it was being undone.
};

}  // namespace plasmid
