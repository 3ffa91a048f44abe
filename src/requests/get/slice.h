// Some thousands of a gather's objects, from when they are opened until each has settled.
//
// An object that is here settles at once. One that is small, and has a healthy home, comes as a
// Parcel of that holder's Run. Only the others have a Read, which takes ten times the heap.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "requests/get/read.h"

namespace plasmid {

class Slice final : private Reader {
 public:
  class Call {
   public:
    virtual Lane lane_for_small() const = 0;
    // This call must not destroy the slice. `has_garbage`: free_settled() is worth calling.
    virtual void on_settled(ReadTarget& target, bool has_garbage) = 0;

   protected:
    ~Call() = default;
  };

  // `since` is when the call began.
  Slice(Call& call, WorkerTools& tools, std::span<ReadTarget> targets, Time since);

  // As Read::monitor(), for every object.
  void monitor();
  // Asks the holders of the monitored objects ahead of their first poll.
  void poll_now();
  // REQUIRES: every target has been given its room, or has failed.
  void begin();
  // Gives back the heap of the objects that have settled, so that a few which wait for a silent
  // node do not keep the places of all the others.
  void free_settled();

  bool has_begun() const { return has_begun_; }
  std::size_t size() const { return targets_.size(); }
  std::size_t unsettled() const { return unsettled_; }
  // The worst among the first `most` objects that wait.
  WaitReason wait_reason(std::size_t most) const;

 private:
  struct SliceParcel final : Parcel {
    const Ref& ref() const override { return slice->targets_[index].ref; }
    void on_arrived() override;
    void on_split() override;

    Slice* slice = nullptr;
    std::uint32_t index = 0;
  };

  // Stands for the waits of all the parcels of one owner.
  struct OwnerWait final : Detector::Wait {
    explicit OwnerWait(Slice& of) : slice(of) {}
    void on_party_failed(const Failure& /*failure*/) override { slice.split_parcels(); }

    Slice& slice;
  };

  WorkerTools& tools() override { return tools_; }
  Lane lane_for_small() const override { return call_.lane_for_small(); }
  void on_settled(Read& read) override;

  bool has_read(std::size_t index) const { return !reads_.empty() && reads_[index]; }
  Read& read_at(std::size_t index);
  void begin_read(std::size_t index);
  void show(std::size_t index);
  bool wait_for_owners(std::span<const std::uint32_t> indexes);
  void send_for(std::span<const std::uint32_t> indexes);
  void split_parcels();
  void count_settled(ReadTarget& target);

  Call& call_;
  WorkerTools& tools_;
  const std::span<ReadTarget> targets_;
  const Time since_;
  std::size_t unsettled_;
  bool has_begun_ = false;
  std::vector<SliceParcel> parcels_;  // Those of each holder lie together.
  mutable std::size_t arrived_ = 0;   // At least so many of the first parcels have left their runs.
  std::size_t under_way_ = 0;         // Of `parcels_`.
  std::vector<OwnerWait> owners_;
  std::vector<std::unique_ptr<Read>> reads_;  // Empty, or a place for each target.
  std::vector<std::size_t> settled_;          // Places in `reads_`, until they are freed.
  std::optional<wire::BacklogShare> open_;
  std::optional<wire::BacklogShare> promised_;
};

}  // namespace plasmid
