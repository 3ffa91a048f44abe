#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.h"

namespace plasmid::sim {

// The bytes of one store. Packets in flight share it, as they share real pages.
using Memory = std::shared_ptr<const MutableBytes>;

// Its contents are whatever an earlier store left: fresh pages would be most of a seed's cost.
Memory new_memory(std::uint64_t size);

}  // namespace plasmid::sim
