// A worker's get, for any number of objects. It is given room for all its objects at once, or waits
// with none. From then on it pins them all. It answers when each object is either readable or has
// failed.
#pragma once

#include <vector>

#include "core/read.h"
#include "core/worker.h"

namespace plasmid {

class Gather final : public Request, public AllocationRequest, private Reader {
 public:
  Gather(Worker& worker, wire::Tag tag, const wire::In<wire::Get>& get);

  std::optional<Error> objection() const override {
    return object_to_nodes_of(reads_ | std::views::transform(&Read::ref));
  }
  void start() override;
  Pending pending() const override;
  Allocated try_allocate() override;
  std::size_t objects() const override { return reads_.size(); }
  bool give_up() override;

 private:
  WorkerTools& tools() override;
  Lane lane_for_small() const override { return is_lone_ ? Lane::kLoneReads : Lane::kSmallReads; }
  void on_settled(Read& read) override;

  std::uint64_t bytes_without_room(std::uint64_t exact_above) const;
  Allocated take_room();
  void look_out();
  void count_settled();

  std::vector<Read> reads_;
  std::size_t unsettled_;
  bool is_lone_ = false;
  bool waits_for_room_ = false;
  mutable std::size_t known_settled_ = 0;  // So many at the front. For pending().
};

}  // namespace plasmid
