// A primary is dropped only for a proof that is true (2a, 2c).
#pragma once

#include "sim/cluster/world.h"
#include "store/proof.h"

namespace plasmid::sim {

void judge_proof(World& world, NodeId node, const ObjectId& id, Proof proof);

}  // namespace plasmid::sim
