// The wait of an open whose dataset is whole on this node.
//
// Such an open needs no room, but it keeps the copy from being evicted or moved, and jobs that
// overlap would do so for ever. So it waits in Admission's line, as a get of a cached object does.
// The copy does not count as in use meanwhile.
#pragma once

#include "datasets/core/dataset.h"

namespace plasmid::datasets {

class Turn final : private AllocationRequest {
 public:
  Turn(Admission& admission, const Dataset& dataset) {
    const std::uint64_t bytes = dataset.could_yield_room() ? dataset.room_bytes() : 0;
    dataset.is_in_use() ? admission.submit_local_read(*this, 0, bytes)
                        : admission.submit_local_read(*this, bytes, 0);
  }

  bool has_come() const { return has_come_; }

 private:
  Allocated try_allocate() override {
    has_come_ = true;
    return {};
  }
  bool give_up() override { return has_come_ = true; }

  bool has_come_ = false;
};

}  // namespace plasmid::datasets
