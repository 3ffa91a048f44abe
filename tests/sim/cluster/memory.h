#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.h"
#include "base/layout.h"

namespace plasmid::sim {

// The bytes of one store. Packets in flight share it, as they share real pages.
using Memory = std::shared_ptr<const MutableBytes>;

// Its contents are whatever an earlier store left: fresh pages would be most of a seed's cost.
Memory new_memory(std::uint64_t size);

// A store's memory is followed by that of its aliases, which share no pages with it here.
constexpr std::uint64_t first_alias(std::uint64_t size) { return round_up(size, kHugePage); }
constexpr std::uint64_t with_aliases(std::uint64_t size) { return 5 * first_alias(size); }

}  // namespace plasmid::sim
