// A worker's get. A Gather is given room for all its objects at once, or waits with none. From then
// on it pins them all. It answers when each object is either readable or has failed.
//
// A Read and its fetch take ten times the heap of a ref, and a microsecond to begin. So the objects
// are read in *slices*, of which the node opens only a few in each round of its loop, and only
// while it has the heap for them. A call with no open slice always gets a small one, so no call
// waits for another's fetches.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "core/long_calls.h"
#include "core/read.h"

namespace plasmid {

class Gather final : public Request, public AllocationRequest, public Deferred, public Ticking {
 public:
  Gather(Worker& worker, wire::Tag tag, const wire::In<wire::Get>& get);

  std::optional<Error> objection() const override {
    return error_if_too_many_nodes(targets_ | std::views::transform(&ReadTarget::ref));
  }
  void start() override;
  Pending pending() const override;
  Allocated try_allocate() override;
  std::size_t objects() const override { return targets_.size(); }
  bool give_up() override;

  // Closes the slices that have settled, and opens more.
  void flush() override;
  void tick() override;

 private:
  // The Reads of a run of `targets_`. Each hands its result to its target as it settles.
  struct Slice final : Reader {
    Slice(Gather& of, std::size_t from, std::size_t count);

    WorkerTools& tools() override { return gather.worker_.tools(); }
    Lane lane_for_small() const override {
      return gather.is_lone_ ? Lane::kLoneReads : Lane::kSmallReads;
    }
    void on_settled(Read& read) override;
    ReadTarget& target_of(const Read& read) {
      return gather.targets_[first + static_cast<std::size_t>(&read - reads.data())];
    }

    Gather& gather;
    std::size_t first;
    std::vector<Read> reads;
    std::size_t unsettled;
    mutable std::size_t known_settled = 0;  // Leading reads that pending() can skip.
    wire::BacklogShare open;
    wire::BacklogShare for_searches;
  };

  std::uint64_t bytes_without_room(std::uint64_t exact_above) const;
  std::optional<std::uint64_t> unpinned_bytes_if_all_here() const;
  Allocated take_room();
  void open_slices();
  std::size_t size_of_next_slice();
  void watch_the_rest();
  void watch_all_nodes();
  void begin(Slice& slice);
  void monitor(Slice& slice);
  void poll_if_late(const Slice& slice);
  void count_settled();

  std::vector<ReadTarget> targets_;
  Time since_;
  std::size_t opened_ = 0;  // The targets before this one have had a Read.
  std::list<Slice> slices_;
  // So that a target whose slice opens late starts no new timeout.
  std::optional<Watchlist> watchlist_;
  std::shared_ptr<Watchlist> all_nodes_;
  std::size_t opened_at_tick_ = 0;
  wire::BacklogShare for_reply_;
  Views::Booking for_views_{worker_.views()};
  std::size_t unsettled_;
  bool is_lone_ = false;  // The call needs so few bytes that it goes in Lane::kLoneReads.
  bool waits_for_room_ = false;
};

}  // namespace plasmid
