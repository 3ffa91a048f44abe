// Accepts what a job's shuffles have lost, which its listing counts and its `refs` leaves out.
#pragma once

#include "plasmid/client.h"

namespace plasmid::shuffles {

// Frees the lost objects that no reader needs, such as those of dead attempts, and accepts doubts.
// Gives kObjectLost, by name, if a shuffle has lost pieces. To free those would not make it whole,
// and to free it would destroy its other partitions.
Result<> accept_losses(Client& client, const Job& job, const Wait& wait);

}  // namespace plasmid::shuffles
