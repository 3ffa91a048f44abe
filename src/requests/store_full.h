// The messages of StoreFull errors. Each says what was wanted, who has the memory, and what to do
// about it.
#pragma once

#include <cstdint>

#include "requests/worker.h"

namespace plasmid {

Error no_room(const WorkerTools& tools, std::uint64_t needed);
Error not_booked(const WorkerTools& tools, const Bookings::Refusal& refusal);
Error no_heap(const WorkerTools& tools);
Error too_much_pending(const WorkerTools& tools, std::uint64_t backlog);
Error too_many_abandoned(const WorkerTools& tools, PeerId to);
Error over_quota(const WorkerTools& tools, OwnerId owner, std::uint64_t needed);

}  // namespace plasmid
