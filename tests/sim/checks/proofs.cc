#include "sim/checks/proofs.h"

#include "sim/engine/describe.h"

namespace plasmid::sim {
namespace {

bool is_true(const World& world, const Presence& holder, Proof proof) {
  const Object& object = holder.object;
  const Owner& owner = object.owner;
  switch (proof) {
    case Proof::kFreed:
      return !object.is_live();
    case Proof::kOwnerEnded:
      return owner.job == nullptr && (owner.ended != kNever || world.views.was_removed(owner.node));
    case Proof::kDamaged:
      return holder.was_damaged;
    case Proof::kUncommitted:
      return !object.is_saved || holder.is_provisional;
    case Proof::kExpired:  // The Census judges the length of the silence.
      return owner.job != nullptr ? owner.job->creator != nullptr : owner.node != holder.node;
    case Proof::kNone:
      break;
  }
  return false;
}

}  // namespace

// The catalog has no datasets, so any proof will do for those.
void judge_proof(World& world, NodeId node, const ObjectId& id, Proof proof) {
  Object* object = world.catalog.find(id);
  if (object == nullptr ? proof != Proof::kNone
                        : is_true(world, world.catalog.presence(*object, node), proof)) {
    return;
  }
  world.run.violate("2a proof", "n{} dropped its primary of {}, and proof {} is false", node,
                    short_name(id), static_cast<int>(proof));
}

}  // namespace plasmid::sim
