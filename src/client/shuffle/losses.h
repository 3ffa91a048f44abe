// Finds and accepts what shuffles have lost. A job's listing counts that, and `refs` leaves it out.
#pragma once

#include "client/shuffle/steps.h"

namespace plasmid::shuffles {

// It reads all their bytes, since a probe would miss damage, and at most `window` at a time.
Result<Set<ObjectId>> find_lost(Client& client, std::span<const Ref> packs, std::uint64_t window,
                                Steps& steps);

// Frees the lost objects that no reader needs, such as those of dead attempts, and accepts doubts.
// Gives kObjectLost, by name, if a shuffle has lost pieces. To free those would not make it whole,
// and to free it would destroy its other partitions.
Result<> accept_losses(Client& client, const Job& job, const Wait& wait);

}  // namespace plasmid::shuffles
