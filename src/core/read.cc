#include "core/read.h"

#include <algorithm>

#include "core/long_calls.h"
#include "core/store_full.h"
#include "core/worker.h"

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
  disk_failed_ ? leases.report_unreadable(*copy) : leases.drop_as_corrupt(*copy);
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
  monitor(*reader_);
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

// Gather

// `unsettled_` has one extra count until every read has begun, so that the reply cannot go early.
Gather::Gather(Worker& worker, wire::Tag tag, const wire::In<wire::Get>& get)
    : Request(worker, tag), reads_(get.items.size()), unsettled_(reads_.size() + 1) {
  const auto* verify = get.verify != 0 ? worker.find_request<Verify>(get.verify) : nullptr;
  for (std::size_t i = 0; i < reads_.size(); ++i) {
    reads_[i].ref = get.items[i];
    reads_[i].since = verify != nullptr ? verify->since() : context_.now;
  }
}

WorkerTools& Gather::tools() { return worker_.tools(); }

void Gather::start() {
  const bool has_room = std::ranges::all_of(reads_, [&](const Read& read) {
    const Copy* copy = store_.find(read.ref.id);
    return copy != nullptr && copy->storage().has_room() && !store_.is_moving(*copy);
  });
  if (has_room) {
    try_allocate();  // It takes no room, so it need not queue.
  } else if (const auto needed = bytes_without_room(store_.capacity());
             needed > store_.capacity()) {
    reject(no_room(worker_.tools(), needed));
  } else {
    admission_.submit_for_worker(*this, needed);
    waits_for_room_ = AllocationRequest::is_linked();
    monitor();
  }
}

void Gather::monitor() {
  if (!waits_for_room_) return;
  for (Read& read : reads_) read.monitor(*this);
}

void Gather::on_settled(Read& /*read*/) {
  count_settled();
  if (!waits_for_room_ || unsettled_ > 1) return;
  AllocationRequest::unlink();  // Every read has failed, so no room is needed.
  count_settled();
}

// The bytes that the call still needs. A ref that is named twice counts twice, unless the sum is
// over `exact_above`: removing duplicates is costly, and matters only then.
std::uint64_t Gather::bytes_without_room(std::uint64_t exact_above) const {
  const auto total = [&](auto counts) {
    std::uint64_t bytes = 0;
    for (const Read& read : reads_) {
      if (read.needs_room() && counts(read)) bytes = Store::add_footprint(bytes, read.ref.size);
    }
    return bytes;
  };
  const std::uint64_t at_most = total([](const Read&) { return true; });
  if (at_most <= exact_above) return at_most;
  Set<ObjectId> seen;
  return total([&](const Read& read) { return seen.insert(read.ref.id).second; });
}

Allocated Gather::try_allocate() {
  const auto is_moving = [&](const Read& read) { return store_.is_moving(read.ref.id); };
  if (std::ranges::any_of(reads_, is_moving)) return behind_a_move();
  // What is here is pinned first, so that making room for the rest cannot evict it.
  for (Read& read : reads_) {
    if (!read.failure) read.copy = store_.pin(read.ref.id);
  }
  if (Allocated taken = take_room(); !taken) {
    for (Read& read : reads_) read.copy = {};
    monitor();
    return taken;
  }
  waits_for_room_ = false;
  for (Read& read : reads_) {
    if (!read.failure) read.begin(*this);
  }
  transfer_.fetcher().start_together();
  count_settled();
  return {};
}

Allocated Gather::take_room() {
  const std::uint64_t needed = bytes_without_room(store_.obtainable());
  is_lone_ = needed <= kLargestLoneRead;
  if (needed > store_.obtainable()) return short_of_bytes(needed - store_.obtainable());
  for (Read& read : reads_) {
    if (read.failure || read.take_room(store_)) continue;
    return short_of_holes(needed, Layout(read.ref.size).footprint());
  }
  return {};
}

bool Gather::give_up() {
  waits_for_room_ = false;
  reject_as_full(bytes_without_room(0));
  return true;
}

void Gather::count_settled() {
  if (--unsettled_ > 0) return;
  std::vector<wire::Outcome> outcomes;
  outcomes.reserve(reads_.size());
  worker_.views().expect(reads_.size());
  for (Read& read : reads_) {
    outcomes.push_back({read.copy ? worker_.views().add(std::move(read.copy)) : 0, read.failure});
  }
  reply<wire::Got>(outcomes);
}

Request::Pending Gather::pending() const {
  if (AllocationRequest::is_linked()) return {"get", {WaitReason::Kind::kRoom}, reads_.size()};
  while (known_settled_ < reads_.size() && !reads_[known_settled_].wait_reason()) {
    ++known_settled_;
  }
  WaitReason worst;
  for (const Read& read :
       reads_ | std::views::drop(known_settled_) | std::views::take(kMostExamined)) {
    worst.consider(read.wait_reason());
  }
  return {"get", worst, unsettled_};
}

}  // namespace plasmid
