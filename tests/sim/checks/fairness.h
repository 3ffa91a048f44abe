#pragma once

#include "sim/cluster/machine.h"

namespace plasmid::sim {

// Has the first node push a backlog to each of the others, in objects of a different size for each,
// while one of them may be frozen. Those that run must get equal shares of its whole link (5b).
void check_fairness(World& world, Machines& machines);

}  // namespace plasmid::sim
