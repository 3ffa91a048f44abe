// A primary is dropped only for a proof that is true (2a, 2c).
#pragma once

#include "sim/cluster/world.h"
#include "store/proof.h"

namespace plasmid::sim {

void judge_proof(World& world, NodeId node, const ObjectId& id, Proof proof);
// A put whose object was dropped as freed must not have returned since.
void judge_drops_of_open_puts(World& world);

}  // namespace plasmid::sim
