#pragma once

#include "base/hatch.h"
#include "wire/ledger.h"

namespace plasmid::wire {

// The parts of the memory that one worker shares with its node.
struct SharedMemory {
  static constexpr Extent kLedger{0, Ledger::kSize};
  static constexpr Extent kHatchToNode{Ledger::kSize, Hatch::kSize};
  static constexpr Extent kHatchToWorker{Ledger::kSize + Hatch::kSize, Hatch::kSize};
  static constexpr Extent kAll{0, Ledger::kSize + (2 * Hatch::kSize)};
};

}  // namespace plasmid::wire
