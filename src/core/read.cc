#include "core/read.h"

namespace plasmid {

bool Read::take_room(Store& store) {
  if (!copy && !store.is_moving(ref.id)) copy = store.pin_or_add(ref);
  if (copy && disk_failed_ && !copy->is_in_memory()) copy = store.fetch_anew(copy);
  return copy && (!needs_room() || store.find_room_for(copy));
}

void Read::look_out(Reader& reader) {
  if (failure || FetchWaiter::is_linked()) return;
  reader_ = &reader;
  Transfer& transfer = reader.transfer();
  is_looking_out_ = true;
  OwnerWatch::unlink();
  const Copy* here = transfer.store.find(ref.id);
  const bool must_be_fetched = here == nullptr || (disk_failed_ && !here->is_in_memory());
  if (must_be_fetched || transfer.fetcher.find(ref.id) != nullptr) {
    return transfer.fetcher.scout(ref, *this, since);
  }
  transfer.leases.watch(*this, ref.id.owner, ref.owner_node, since);
}

void Read::stop_looking_out() {
  if (!std::exchange(is_looking_out_, false)) return;
  FetchWaiter::stop_waiting();
  OwnerWatch::unlink();
}

void Read::begin(Reader& reader) {
  reader_ = &reader;
  Transfer& transfer = reader.transfer();
  stop_looking_out();
  if (transfer.context.has_waited_out(since) && transfer.leases.is_given_up(ref.id.owner)) {
    settle(transfer.leases.blame(ref.id.owner));
  } else if (!copy->matches(ref)) {
    settle({ErrorCode::kInvalidArgument, Cause::kWrongRef, transfer.context.settings.self});
  } else if (!transfer.store.prepare(*copy)) {
    settle({ErrorCode::kStoreFull, Cause::kNoDescriptors, transfer.context.settings.self});
  } else if (!copy->is_in_memory()) {
    transfer.leases.watch(*this, ref.id.owner, ref.owner_node, since);
    transfer.restorer.restore(copy, *this);
  } else if (copy->is_whole()) {
    on_fetched({});
  } else {
    const Lane lane = copy->layout().is_small() ? reader.lane_for_small() : Lane::kLargeReads;
    transfer.fetcher.fetch(ref, copy, ref.home, lane, *this, since);
  }
}

void Read::on_restored(Restored result) {
  OwnerWatch::unlink();
  Transfer& transfer = reader_->transfer();
  const bool has_ended = copy->is_dropped() && copy->dropped != ErrorCode::kObjectCorrupt;
  if (result == Restored::kIntact || has_ended) return on_fetched({});
  disk_failed_ = result == Restored::kUnreadable;
  disk_failed_ ? transfer.leases.report_unreadable(*copy) : transfer.leases.condemn(*copy);
  begin_again();
}

// A damaged copy gives up its room for a fetch of another, but only when its last pin has gone.
void Read::begin_again() {
  copy = {};
  if (!try_take()) reader_->transfer().admission.queue(*this, Admission::Rank::kWorker);
}

Taken Read::try_take() {
  Store& store = reader_->transfer().store;
  if (take_room(store)) {
    begin(*reader_);
    return {};
  }
  copy = {};
  look_out(*reader_);
  return short_of_room(store, ref);
}

bool Read::give_up() {
  settle({ErrorCode::kStoreFull, Cause::kNoRoom, reader_->transfer().context.settings.self});
  return true;
}

void Read::on_fetched(const Failure& result) {
  Transfer& transfer = reader_->transfer();
  if (disk_failed_ && result.code == ErrorCode::kObjectLost) {
    return settle({result.code, Cause::kDiskFailed, transfer.context.settings.self});
  }
  if (result) return settle(result);
  if (is_looking_out_) return look_out(*reader_);
  if (copy->dropped == ErrorCode::kObjectCorrupt) return begin_again();
  if (copy->is_dropped()) return settle(why_dropped(*copy, ref, transfer.context.settings.self));
  transfer.leases.publish(copy, ref.owner_node);
  if (transfer.leases.is_fresh(*copy)) return settle({});
  transfer.leases.await_renewal(*this, ref.id.owner, ref.owner_node, since);
}

void Read::settle(const Failure& result) {
  stop_looking_out();
  RestoreWaiter::unlink();
  if (result) Claim::unlink();
  failure = result;
  if (failure) {
    copy = {};
    ++reader_->transfer().context.errors.failed_reads;
  }
  reader_->on_settled(*this);
}

}  // namespace plasmid
