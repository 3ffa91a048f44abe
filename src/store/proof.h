// The only reasons for which a primary is dropped. An address, gossip or silence may fail a call,
// but is none. The simulator checks each against what has really happened.
#pragma once

#include <cstdint>

namespace plasmid {

enum class Proof : std::uint8_t {
  kNone,   // The copy is no primary.
  kFreed,  // Or its job has ended.
  kOwnerEnded,
  kDamaged,
  kUncommitted,  // No put has returned that counted on it.
  kExpired,      // The one exception: a silent worker's object gives way in place of a StoreFull.
};

}  // namespace plasmid
