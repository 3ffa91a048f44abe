#include "sim/checks/proofs.h"

#include "sim/engine/describe.h"
#include "wire/dataset_names.h"

namespace plasmid::sim {
namespace {

// The Census judges the length of a worker's silence.
bool may_expire(const World& world, const Presence& holder) {
  const Run& run = world.run;
  const Time lately = run.now() - (2 * run.scenario.timeout);
  const bool may_be_short = !run.scenario.is_roomy() || world.room_demanded_at >= lately ||
                            world.outages.was_short_of_heap(holder.node, lately);
  const Owner& owner = holder.object.owner;
  return may_be_short && owner.job == nullptr && owner.node != holder.node;
}

// If its put has returned, that was without this copy, which nobody has read.
bool is_uncommitted(const World& world, const Presence& holder) {
  const Object& object = holder.object;
  const Time since = holder.stays.empty() ? world.run.now() : holder.stays.back().begin;
  const bool has_lost_founder =
      world.outages.last_broken({holder.node, object.owner.node}, world.run.now()) >=
      since - world.run.scenario.timeout;
  return object.owner.job != nullptr && has_lost_founder &&
         (!object.is_saved || (holder.is_provisional && !holder.was_viewed));
}

bool is_true(const World& world, const Presence& holder, Proof proof) {
  const Object& object = holder.object;
  const Owner& owner = object.owner;
  switch (proof) {
    case Proof::kFreed:  // A node frees the objects of a failed put before its worker hears.
      return object.may_be_freed() || !object.is_saved;
    case Proof::kOwnerEnded:
      return owner.job == nullptr &&
             (owner.ended != kNever || world.views.was_removed(owner.node, object.ref.id.owner));
    case Proof::kDamaged:  // It must be this copy, and not an earlier one on that node.
      return holder.was_damaged &&
             (holder.damaged_at == Time::min() || holder.damaged_at >= holder.earlier_copy_until);
    case Proof::kUncommitted:
      return is_uncommitted(world, holder);
    case Proof::kExpired:
      return may_expire(world, holder);
    case Proof::kNone:
      break;
  }
  return false;
}

// Nothing damages an image here, and datasets have no owner and never expire. DatasetChecks counts
// the copies that an uncommitted one leaves.
bool is_true_of_dataset(World& world, const ObjectId& image, Proof proof) {
  const auto& records = world.datasets.records();
  const auto dataset = std::ranges::find_if(records, [&](const DatasetRecord& each) {
    return !each.key.is_path() && wire::named_by(each.key).id() == image;
  });
  if (dataset == records.end()) return false;
  return proof == Proof::kUncommitted || (proof == Proof::kFreed && !dataset->is_live());
}

}  // namespace

void judge_proof(World& world, NodeId node, const ObjectId& id, Proof proof) {
  Object* object = world.catalog.find(id);
  if (object != nullptr && proof == Proof::kFreed) object->was_dropped_as_freed = true;
  if (object == nullptr ? is_true_of_dataset(world, id, proof)
                        : is_true(world, world.catalog.presence(*object, node), proof)) {
    return;
  }
  world.run.violate("2a proof", "n{} dropped its primary of {}, and proof {} is false", node,
                    short_name(id), static_cast<int>(proof));
}

void judge_drops_of_open_puts(World& world) {
  for (const Object& object : world.catalog.objects()) {
    if (!object.was_dropped_as_freed || !object.is_saved || object.may_be_freed()) continue;
    world.run.violate("2a proof", "{} was dropped as freed, and then its put returned",
                      short_name(object.ref.id));
  }
}

}  // namespace plasmid::sim
