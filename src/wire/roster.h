// What the choice of a holder needs to know of each member of the cluster.
#pragma once

#include <cstdint>

#include "plasmid/address.h"
#include "wire/route.h"

namespace plasmid::wire {

// A member's state in the view, from the best holder to the worst. A suspect is *silent* unless
// overload, there or here, may be the reason.
enum class Health : std::uint8_t { kUp, kSuspect, kSilent, kDraining, kAbsent };

struct RosterEntry {
  Address address{};
  Rack rack{};
  Health health = Health::kUp;
  std::uint8_t is_unheard = 0;  // It is only expected so far, so its rack is unknown.

  bool operator==(const RosterEntry&) const = default;
};

}  // namespace plasmid::wire
