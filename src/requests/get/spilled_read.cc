#include "requests/get/spilled_read.h"

#include "jobs/jobs.h"
#include "requests/long_calls.h"

namespace plasmid {

SpilledRead::SpilledRead(Worker& worker, wire::Tag tag, const wire::ReadSpilled& read)
    : Request(worker, tag),
      ref_(read.ref),
      since_(Verify::start_of_call(worker, read.verify)),
      wanted_{{read.ref.id, read.block, 0}},
      reader_(transfer_.spill_buffers(), [this] { flush_soon(); }) {}

// If only pins are in the way, the caller is better told to release its views.
bool SpilledRead::is_stranded(const Copy* copy) const {
  if (copy == nullptr || !copy->is_visible() || !copy->matches(ref_) || copy->is_in_memory())
    return false;
  return copy->has(wanted_.front().block) &&
         copy->layout().footprint() + worker_.tools().spiller.spillable() > store_.capacity();
}

void SpilledRead::flush() {
  const Copy* copy = store_.find(ref_.id);
  if (!is_stranded(copy)) return reply<wire::SpilledBlock>({});
  Leases& leases = transfer_.leases();
  if (!leases.was_fresh(*copy, since_)) {
    if (leases.shares().is_share(ref_.id.owner))
      return worker_.tools().jobs->missed_frees().look_for(ref_.id, *this);
    const std::optional<PeerId> node = leases.node_of(ref_.id.owner);
    if (!node) return reply<wire::SpilledBlock>({});
    const Party owner{*node, ref_.id.owner};
    Detector::Wait::unlink();
    if (const Failure lost = transfer_.detector().wait(*this, owner, since_))
      return on_party_failed(lost);
    Leases::Waiter::unlink();
    return leases.await_renewal(*this, ref_.id.owner);
  }
  const std::optional<SpillBuffers::Block> block = reader_.find(wanted_);
  if (!block) return;
  const std::uint64_t length = copy->layout().extent(wanted_.front().block).length;
  if (!block->offset || !worker_.tools().heap.take(2 * length, HeapBudget::Use::kCalls))
    return reply<wire::SpilledBlock>({});
  reply<wire::SpilledBlock>(transfer_.spill_buffers().bytes_at({*block->offset, length}));
}

void SpilledRead::on_answered() {
  Deferred::unlink();
  Leases::Waiter::unlink();
  Detector::Wait::unlink();
  reader_.unlink();
}

}  // namespace plasmid
