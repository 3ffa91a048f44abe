#pragma once

#include <cstdint>

#include "transfer/transfer.h"

namespace plasmid {

struct Remaining {
  std::uint64_t objects = 0;
  std::uint64_t bytes = 0;
};

// Asks the owners on other nodes to save elsewhere what this node keeps for them, and returns how
// much that is. It remembers nothing: asking again makes up for whatever was lost.
Remaining ask_to_leave(Transfer& transfer);

}  // namespace plasmid
