// A node's HeapCounter. The simulator shares one real heap, so the use of each node's is reckoned
// from what the node holds.
#pragma once

#include "core/core.h"
#include "sim/truth/outages.h"

namespace plasmid::sim {

class Heap final : public HeapCounter {
 public:
  Heap(const Core& core, Outages& outages, NodeId node, std::uint64_t limit)
      : core_(core), outages_(outages), node_(node), limit_(limit) {}

  std::uint64_t used() override {
    const std::uint64_t used = kAtStart + (kForObject * core_.store().objects()) +
                               (HeapBudget::kFetchBytes * core_.transfer().counts().fetches);
    const std::uint64_t spare = is_squeezed ? 0 : limit_ - std::min(limit_, used);
    outages_.note_heap(node_, spare < kEnough);
    return limit_ - spare;
  }
  std::uint64_t limit() const override { return limit_; }

  bool is_squeezed = false;  // Other work has taken all that was spare.

 private:
  static constexpr std::uint64_t kAtStart = 16 * kKiB;
  static constexpr std::uint64_t kForObject = 300;
  static constexpr std::uint64_t kEnough = kMiB;  // For any call that a seed makes.

  const Core& core_;
  Outages& outages_;
  NodeId node_;
  std::uint64_t limit_;
};

}  // namespace plasmid::sim
