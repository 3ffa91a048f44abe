// Coincidences that a storm hardly ever brings about. Each is a script with random sizes and times,
// and checks nothing itself.
#pragma once

#include "sim/seeds/faults.h"
#include "sim/seeds/workload.h"

namespace plasmid::sim {

// Some of its faults outlast it. REQUIRES: four nodes or more, and no fault so far.
void lay_ambush(World& world, Machines& machines, Faults& faults, Workload& workload);

}  // namespace plasmid::sim
