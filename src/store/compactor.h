// Joins holes, for a request that finds enough bytes free but no hole that is large enough.
//
// It slides unpinned copies toward the start of the store. Nobody else knows the offset of an
// unpinned copy, so moving one takes no message. Pinned copies cut the store into *stretches*, and
// nothing moves from one stretch to another.
//
// The compactor surveys the store, picks the run of holes that is cheapest to join, and has the
// Mover slide the copies between them. It does all this in steps of a few milliseconds. The store
// changes between steps, so the survey is only a guide: each move is decided on what is there at
// the time.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "store/allocator.h"
#include "store/copy.h"

namespace plasmid {

// Moves unpinned copies toward the start of the store. The Compactor decides which to move.
//
// A large copy is moved in steps, so that the node does not pause. At most one copy is on its way
// at a time. That copy already has its new extent, and its bytes are not to be read until it has
// arrived. Reads, grants and pushes wait for that. A pin would finish the move at once.
class Mover {
 public:
  // Every copy that can be moved is in `cache` or in `idle`.
  Mover(MutableBytes memory, Allocator& allocator, LruList& cache, LruList& idle)
      : memory_(memory), allocator_(allocator), cache_(cache), idle_(idle) {}

  // Copies can be found by address only once they are indexed: see LruList. Indexes at most `most`
  // copies, and returns how many.
  std::uint64_t index_oldest(std::uint64_t most);
  bool is_indexed() const { return cache_.is_indexed() && idle_.is_indexed(); }
  std::uint64_t region_end(std::uint64_t offset) const { return idle_.region_end(offset); }
  // The indexed copies that start between `offset` and region_end(offset), in that order.
  std::vector<Copy*> movable_from(std::uint64_t offset);

  // REQUIRES: the copy is not pinned, the hole ends where it starts, and no other is moving.
  void begin_slide(Copy& copy, Extent hole);
  // Moves at most `bytes` of the moving copy, and returns how many.
  std::uint64_t slide_on(std::uint64_t bytes);
  // Ends the move without copying the rest, for a copy whose bytes are no longer wanted.
  void abandon() { end_move(); }

  bool is_busy() const { return move_.copy != nullptr; }
  bool is_moving(const Copy& copy) const { return move_.copy == &copy; }
  std::uint64_t moves_begun() const { return moves_begun_; }
  // The moving copy also holds the end of its old extent, until it has arrived.
  std::uint64_t extra_bytes_held() const { return move_.distance; }

 private:
  struct Move {
    Copy* copy = nullptr;
    std::uint64_t distance = 0;
    std::uint64_t done = 0;
  };

  void end_move();

  MutableBytes memory_;
  Allocator& allocator_;
  LruList& cache_;
  LruList& idle_;
  Move move_;
  std::uint64_t moves_begun_ = 0;
};

class Store;

class Compactor {
 public:
  enum class Progress : std::uint8_t { kMoved, kNotYet, kStuck };

  // The pause between steps, in which the node serves its peers.
  static constexpr Duration kPause = std::chrono::milliseconds(1);

  explicit Compactor(Store& store);

  // One step toward a hole of `wanted` bytes. If no stretch has that much free, it joins the holes
  // of those that have `least`. It does nothing before next_step_at().
  Progress step(std::uint64_t wanted, std::uint64_t least, Time now);

  // One step of the move that is under way, whether or not a request still wants the hole. True if
  // the copy has now arrived.
  bool finish_move(Time now);

  // What the last survey found, if that led to nothing: whether it ruled out a hole of this size,
  // and the most bytes between two pins.
  bool has_found_no_hole_for(std::uint64_t least) const {
    return dead_end_ && least >= dead_end_->least;
  }
  std::uint64_t longest_stretch() const { return dead_end_ ? dead_end_->longest_stretch : 0; }
  // The next step then surveys anew, without the pause that follows a fruitless survey.
  void forget_surveys_before(Time then);

  // Grows whenever a plan has been carried out, so a request that has waited for it may now fit.
  std::uint64_t passes() const { return passes_; }
  Time next_step_at() const { return next_step_at_; }
  std::uint64_t moved_bytes() const { return moved_bytes_; }

 private:
  // From a hole to a hole, with no pin between.
  struct Run {
    Extent extent;
    std::uint64_t free = 0;
    bool begins_stretch = false;

    std::uint64_t cost() const { return extent.length - free; }
  };

  struct Survey {
    std::uint64_t next = 0;          // The offset of the next region.
    std::uint64_t unpinned_end = 0;  // Of the last hole or movable copy.
    std::uint64_t stretch_start = 0;
    std::uint64_t longest_stretch = 0;
    bool passed_pin = true;   // Since the last hole.
    std::vector<Run> runs{};  // None reaches beyond the holes of one region.
  };

  // The last survey that led to nothing, and the store as it was then.
  struct DeadEnd {
    std::uint64_t least = 0;  // No hole of this size can be made.
    std::uint64_t longest_stretch = 0;
    std::uint64_t used = 0;
    std::uint64_t idle = 0;
    std::uint64_t pinned = 0;
    Time found_at{};
    Time rests_until{};  // It is believed until then, unless no pin is left.
  };

  bool is_known_to_be_stuck(std::uint64_t least, Time now) const;
  bool index(std::uint64_t used_since);
  std::vector<Copy*> movable_from(std::uint64_t offset);
  void survey_region();
  void plan(std::uint64_t wanted, std::uint64_t least);
  static Run cheapest_in(std::span<const Run> stretch, std::uint64_t wanted);
  void slide_region();
  bool slide(Copy& copy, Extent hole);
  bool move_on();
  void spend(std::uint64_t effort) { effort_left_ -= std::min(effort, effort_left_); }

  const Store& store_;
  Mover& mover_;
  Survey survey_;
  std::optional<DeadEnd> dead_end_;
  DeadEnd if_fruitless_;  // What the last survey comes to if its plan moves nothing.
  std::deque<Extent> to_slide_;
  std::uint64_t wanted_ = 0;
  bool has_moved_ = false;         // Since the survey.
  std::uint64_t effort_left_ = 0;  // Of this step, in bytes that could be moved with it.
  Duration::rep steps_ = 0;        // Since the survey began.
  std::uint64_t releases_seen_ = 0;
  Time next_step_at_ = Time::min();
  std::uint64_t moved_bytes_ = 0;
  std::uint64_t passes_ = 0;
};

}  // namespace plasmid
