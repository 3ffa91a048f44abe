// A worker's get. A Gather is given room for all its objects at once, or waits with none. From then
// on it pins them all. It answers when each object is either readable or has failed.
//
// An object that meets trouble takes ten times the heap of its ref. So the objects
// are read in Slices, of which the node opens only a few in each round of its loop, and only
// while it has the heap for them. A call with no open slice always gets a small one, so no call
// waits for another's fetches.
//
// The other passes over a long call go in steps too: see Pace.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "requests/get/lookout.h"
#include "requests/get/room_claim.h"
#include "requests/get/slice.h"
#include "requests/long_calls.h"

namespace plasmid {

class Gather final : public Request,
                     public AllocationRequest,
                     public Deferred,
                     public Ticking,
                     private Slice::Call,
                     private Lookout::Objects {
 public:
  Gather(Worker& worker, wire::Tag tag, const wire::In<wire::Get>& get);
  ~Gather() override;

  std::optional<Error> objection() const override {
    return error_if_too_many_nodes(intake_->refs.items());
  }
  void start() override;
  Pending pending() const override;
  Allocated try_allocate() override;
  std::size_t objects() const override { return size_; }
  bool give_up() override;
  bool is_read() const override { return true; }

  // Closes the slices that have settled, and opens more.
  void flush() override;
  void tick() override;

 private:
  enum class Stage : std::uint8_t { kTakingIn, kInLine, kReading, kOver };

  // The request, while its refs become targets, and what they have shown so far.
  struct Intake {
    Intake(Worker& worker, std::span<const Ref> items);

    wire::KeptItems<Ref> refs;
    wire::BacklogShare for_targets;
    Footprints all;
    bool is_all_here = true;
    std::uint64_t unpinned_bytes = 0;  // If it is.
    std::uint64_t shared_bytes = 0;    // See Admission::submit_local_read().
  };

  bool is_long() const { return size_ > pace_.step(); }
  const Copy* find_in_memory(const Ref& ref) const;
  void take_in();
  void ask_for_room();
  Allocated check_headroom() const;
  void retry_if_all_here();
  bool may_read() { return size_ <= kLeastSlice || pace_.may_read(*this); }
  const Ref* upcoming(std::size_t index) const override {
    return index < opened_ || stage_ == Stage::kOver || targets_[index].failure
               ? nullptr
               : &targets_[index].ref;
  }
  bool fail_the_lost(std::size_t count);
  void unpin_dead_copies();
  void open_slices();
  std::size_t size_of_next_slice();
  void watch(std::span<const ReadTarget> targets);
  Lane lane_for_small() const override { return is_lone_ ? Lane::kLoneReads : Lane::kSmallReads; }
  void on_settled(ReadTarget& target, bool has_garbage) override;
  void count_settled(std::size_t count = 1);

  static constexpr std::size_t kLeastSlice = 16;

  Pace& pace_ = worker_.tools().pace;
  const std::size_t size_;
  const Time since_;
  const wire::Tag claimed_by_;  // A Verify that holds its room already, or zero.
  const bool will_adopt_;
  const bool marks_checked_;
  Stage stage_ = Stage::kTakingIn;
  std::optional<Intake> intake_;
  std::optional<wire::BacklogShare> roomless_{std::in_place, pace_.roomless_reads, size_};
  std::vector<ReadTarget> targets_;
  std::uint64_t bytes_ = 0;         // Of all the objects.
  std::optional<RoomClaim> claim_;  // While an attempt is unfinished.
  std::size_t found_here_ = 0;      // How far retry_if_all_here() has come.
  std::size_t opened_ = 0;          // The targets before this one have had a slice.
  std::size_t unswept_ = 0;         // The last so many are yet to be searched for dead copies.
  std::list<Slice> slices_;
  // So that a target whose slice opens late starts no new timeout.
  std::optional<Watchlist> watchlist_;
  std::unique_ptr<Lookout> lookout_;  // Once the call has stood still for a tick, or met a failure.
  bool has_failures_ = false;
  // The Lookout has no verdicts on jobs' objects, and one that is named again needs no new search.
  Map<ObjectId, Failure> lost_;
  std::size_t opened_at_tick_ = 0;
  wire::BacklogShare for_reply_;
  Views::Booking for_views_{worker_.views()};
  std::size_t unsettled_;
  bool is_lone_ = false;  // The call needs so few bytes that it goes in Lane::kLoneReads.
};

}  // namespace plasmid
