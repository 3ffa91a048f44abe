#include "core/read.h"

#include "core/worker_tools.h"

namespace plasmid {

bool Read::take_room(Store& store) {
  if (!copy && !store.is_moving(ref.id)) copy = store.pin_or_add(ref);
  if (copy && disk_failed_ && !copy->is_in_memory()) copy = store.fetch_anew(copy);
  return copy && (!needs_room() || store.find_room_for(copy));
}

// False if the owner has already failed this read.
bool Read::wait_for_owner(PeerId node) {
  const Failure lost =
      reader_->tools().transfer.detector().wait(*this, {node, ref.id.owner}, since);
  if (lost) settle(lost);
  return !lost;
}

bool Read::wait_for_owner() {
  return Detector::Wait::is_linked() ||
         wait_for_owner(reader_->tools().transfer.peers().id_of(ref.owner_node));
}

void Read::look_out(Reader& reader) {
  if (failure || Fetcher::Waiter::is_linked()) return;
  reader_ = &reader;
  is_looking_out_ = true;
  if (!wait_for_owner()) return;
  WorkerTools& tools = reader.tools();
  const Copy* here = tools.store.find(ref.id);
  if (here == nullptr || !here->is_whole() || (disk_failed_ && !here->is_in_memory())) {
    tools.transfer.fetcher().monitor(ref, *this, since);
  }
}

void Read::stop_looking_out() {
  if (std::exchange(is_looking_out_, false)) stop_waiting();
}

void Read::begin(Reader& reader) {
  reader_ = &reader;
  WorkerTools& tools = reader.tools();
  const Address& self = tools.context.settings.self;
  stop_looking_out();
  if (!copy->matches(ref)) {
    settle({ErrorCode::kInvalidArgument, Cause::kWrongRef, self});
  } else if (!copy->is_in_memory()) {
    if (wait_for_owner()) tools.restorer.restore(copy, *this);
  } else if (copy->is_whole()) {
    on_fetched({});
  } else if (wait_for_owner()) {
    const Lane lane = copy->layout().is_small() ? reader.lane_for_small() : Lane::kLargeReads;
    tools.transfer.fetcher().fetch(ref, copy, ref.home, lane, *this, since);
  }
}

void Read::on_restored(Restored result) {
  Leases& leases = reader_->tools().transfer.leases();
  const bool has_ended = copy->is_dropped() && copy->dropped != ErrorCode::kObjectCorrupt;
  if (result == Restored::kIntact || has_ended) return on_fetched({});
  disk_failed_ = result == Restored::kUnreadable;
  disk_failed_ ? leases.report_unreadable(*copy) : leases.condemn(*copy);
  begin_again();
}

// A damaged copy gives up its room for a fetch of another, but only when its last pin has gone.
void Read::begin_again() {
  copy = {};
  if (!try_allocate()) reader_->tools().admission.queue(*this, Admission::Rank::kWorker);
}

Allocated Read::try_allocate() {
  Store& store = reader_->tools().store;
  if (take_room(store)) {
    begin(*reader_);
    return {};
  }
  copy = {};
  look_out(*reader_);
  return short_of_room(store, ref);
}

bool Read::give_up() {
  settle({ErrorCode::kStoreFull, Cause::kNoRoom, reader_->tools().context.settings.self});
  return true;
}

void Read::on_fetched(const Failure& result) {
  const Context& context = reader_->tools().context;
  if (disk_failed_ && result.code == ErrorCode::kObjectLost) {
    return settle({result.code, Cause::kDiskFailed, context.settings.self});
  }
  if (result) return settle(result);
  if (is_looking_out_) return look_out(*reader_);
  whole_at_ = context.now;
  show();
}

// Whatever a forged ref says, the node that is asked must be the one whose silence is counted.
void Read::show() {
  WorkerTools& tools = reader_->tools();
  Leases& leases = tools.transfer.leases();
  if (copy->dropped == ErrorCode::kObjectCorrupt) return begin_again();
  if (copy->is_dropped()) return settle(why_dropped(*copy, ref, tools.context.settings.self));
  leases.publish(copy, ref.owner_node);
  if (leases.was_fresh(*copy, whole_at_)) return settle({});
  if (wait_for_owner(*leases.node_of(ref.id.owner))) leases.await_renewal(*this, ref.id.owner);
}

WaitReason Read::wait_reason() const {
  using enum WaitReason::Kind;
  if (AllocationRequest::is_linked()) return {kRoom};
  if (RestoreWaiter::is_linked()) return {kDisk};
  if (Fetcher::Waiter::is_linked()) return reader_->tools().transfer.fetcher().wait_reason(*this);
  if (!Leases::Waiter::is_linked()) return {};
  return {kOwner, *reader_->tools().transfer.leases().node_of(ref.id.owner)};
}

void Read::settle(const Failure& result) {
  is_looking_out_ = false;
  stop_waiting();
  Leases::Waiter::unlink();
  Detector::Wait::unlink();
  RestoreWaiter::unlink();
  if (result) AllocationRequest::unlink();
  failure = result;
  if (failure) {
    copy = {};
    ++reader_->tools().context.errors.failed_reads;
  }
  reader_->on_settled(*this);
}

}  // namespace plasmid
