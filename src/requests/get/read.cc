#include "requests/get/read.h"

#include "base/check.h"
#include "jobs/jobs.h"

namespace plasmid {
namespace {

// False unless the copy's lease was fresh at that time. To read a copy that was visible already is
// no news for its steward.
bool publish(WorkerTools& tools, const ReadTarget& target, Time at) {
  Leases& leases = tools.transfer.leases();
  leases.shares().learn(target.ref);
  if (!target.copy->is_visible() || leases.shares().is_provisional(target.ref.id))
    leases.publish(target.copy, target.ref.owner_node, target.ref.home);
  return leases.was_fresh(*target.copy, at);
}

}  // namespace

bool Read::shows_at_once(WorkerTools& tools, const ReadTarget& target) {
  const Copy& here = *target.copy;
  return here.is_whole() && here.matches(target.ref) && !here.is_dropped() && here.is_in_memory() &&
         publish(tools, target, tools.context.now);
}

Allocated Read::take_room_alone(Store& store) {
  copy = store.pin(ref.id);
  if (!copy && !store.make_entries(1, HeapBudget::Use::kReading, HeapBudget::kFetchBytes)) {
    return short_of_heap();
  }
  const bool is_unreadable = copy && disk_failed_ && !copy->is_in_memory();
  if (is_unreadable) copy = store.fetch_anew(copy, reader_->tools().restorer.is_restoring(*copy));
  if (is_unreadable ? static_cast<bool>(copy) : take_room(store)) return {};
  copy = {};
  return short_of_room(store, ref);
}

// False if the owner has already failed this read.
bool Read::wait_for_owner(PeerId node) {
  const Failure lost =
      reader_->tools().transfer.detector().wait(*this, {node, ref.id.owner}, since);
  if (lost) settle(lost);
  return !lost;
}

bool Read::wait_for_owner() {
  return ref.is_of_job() || Detector::Wait::is_linked() ||
         wait_for_owner(reader_->tools().transfer.peers().id_of(ref.owner_node));
}

void Read::monitor(Reader& reader) {
  if (failure || Fetcher::Waiter::is_linked()) return;
  reader_ = &reader;
  is_monitoring_ = true;
  if (!wait_for_owner()) return;
  WorkerTools& tools = reader.tools();
  const Copy* here = tools.store.find(ref.id);
  if (here == nullptr || !here->is_whole() || (disk_failed_ && !here->is_in_memory())) {
    tools.transfer.fetcher().monitor(ref, *this, since);
  }
}

void Read::stop_monitoring() {
  if (std::exchange(is_monitoring_, false)) stop_waiting();
}

void Read::begin(Reader& reader) {
  reader_ = &reader;
  WorkerTools& tools = reader.tools();
  const Address& self = tools.context.settings.self;
  stop_monitoring();
  if (!copy) return begin_again();
  is_checked = copy->is_blank();
  if (!copy->matches(ref)) {
    settle({ErrorCode::kInvalidArgument, Cause::kWrongRef, self});
  } else if (has_dead_copy()) {
    begin_again();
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
  disk_failed_ ? leases.report_unreadable(*copy) : leases.drop_as_corrupt(*copy);
  if (!fetch_failed_) return begin_again();
  disk_failed_ ? on_fetched({ErrorCode::kObjectLost})
               : settle({ErrorCode::kObjectCorrupt, {}, reader_->tools().context.settings.self});
}

// A damaged copy gives up its room for a fetch of another, but only when its last pin has gone.
void Read::begin_again() {
  copy = {};
  if (!try_allocate()) reader_->tools().admission.queue(*this, Admission::Rank::kWorker);
}

Allocated Read::try_allocate() {
  const Allocated taken = take_room_alone(reader_->tools().store);
  taken ? begin(*reader_) : monitor(*reader_);
  return failure ? Allocated() : taken;  // Its owner may have failed it just now.
}

bool Read::give_up() {
  settle({ErrorCode::kStoreFull, Cause::kNoRoom, reader_->tools().context.settings.self});
  return true;
}

// A read that joined the fetch of an unreadable copy has not tried the disk, which may have
// recovered since. That copy comes back once its replacement is dropped. Other reads that have the
// replacement wait for their own verdicts, and begin again if it arrives.
bool Read::turn_to_disk(const Failure& verdict) {
  const bool is_lost =
      verdict.code == ErrorCode::kObjectLost || verdict.code == ErrorCode::kObjectCorrupt;
  if (!is_lost || !copy || disk_failed_ || fetch_failed_) return false;
  Store& store = reader_->tools().store;
  if (store.is_fetched_anew(*copy)) store.drop(*copy, ErrorCode::kObjectCorrupt);
  const Copy* here = store.find(ref.id);
  if (here == nullptr || !here->is_visible()) return false;
  fetch_failed_ = true;
  begin_again();
  return true;
}

void Read::on_fetched(const Failure& result) {
  const Context& context = reader_->tools().context;
  if (disk_failed_ && result.code == ErrorCode::kObjectLost) {
    return settle({result.code, Cause::kDiskFailed, context.settings.self});
  }
  if (turn_to_disk(result)) return;
  if (result) return settle(result);
  if (is_monitoring_) return monitor(*reader_);
  whole_at_ = context.now;
  show();
}

// Settles the read if the copy's lease is fresh, and otherwise waits for a renewal. That wait
// watches the node that the lease names, since the ref's `owner_node` could be forged.
void Read::show() {
  WorkerTools& tools = reader_->tools();
  Leases& leases = tools.transfer.leases();
  // A copy may have been dropped as an orphan just as its owner came back. If the owner has really
  // ended, the detector says so.
  if (copy->dropped == ErrorCode::kObjectCorrupt || copy->dropped == ErrorCode::kOwnerDied) {
    return begin_again();
  }
  if (copy->is_dropped()) return settle(why_dropped(*copy, ref, tools.context.settings.self));
  if (publish(tools, *this, whole_at_)) return settle({});
  const std::optional<PeerId> node = leases.node_of(ref.id.owner);
  if (!node || leases.shares().is_share(ref.id.owner))
    return tools.jobs->missed_frees().look_for(ref.id, *this);
  if (wait_for_owner(*node)) leases.await_renewal(*this, ref.id.owner);
}

WaitReason Read::wait_reason() const {
  using enum WaitReason::Kind;
  if (AllocationRequest::is_linked()) return {kRoom};
  if (RestoreWaiter::is_linked()) return {kDisk};
  if (Fetcher::Waiter::is_linked()) return reader_->tools().transfer.fetcher().wait_reason(*this);
  if (!Leases::Waiter::is_linked()) return {};
  return {kOwner, reader_->tools().transfer.leases().node_of(ref.id.owner).value_or(kSelf)};
}

void Read::settle(const Failure& result) {
  check(!failure, "a read settles once");
  is_monitoring_ = false;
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
