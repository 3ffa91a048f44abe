#include "requests/put/adoption.h"

#include "requests/store_full.h"

namespace plasmid {

// It passes a closed line, whose head may be waiting for this very pin.
void Adoption::start() {
  if (!try_allocate()) admission_.queue(*this, Admission::Rank::kWorker);
}

// Waiting here for headroom would keep pinned the room that spilled objects are read back into. So
// the worker is refused, releases its view, and waits in a Gather. Views that begin after that one
// has been admitted do not count, as they would not for a put.
Allocated Adoption::try_allocate() {
  if (store_.find(ref_.id) != nullptr) {
    reject({ErrorCode::kInvalidArgument, "that id is in use"});
  } else if (!has_room_ && source_->host().is_cache() && !admission_.leaves_headroom(*source_)) {
    fail({ErrorCode::kStoreFull, Cause::kNoRoom, context_.settings.self});
  } else if (store_.make_entries(1, HeapBudget::Use::kSaving)) {
    copy_ = store_.adopt(ref_, source_);
    flush_soon();
  } else {
    return short_of_heap();
  }
  return {};
}

bool Adoption::give_up() {
  ++context_.errors.refusals_for_room;
  reject(no_heap(worker_.tools()));
  return true;
}

void Adoption::flush_soon() { enlist(worker_.tools().deferred, static_cast<Deferred&>(*this)); }

// Bytes on disk that fail are given up, and written anew from memory when their room is wanted.
bool Adoption::has_checked_disk() {
  if (!copy_->storage().is_spilled()) return true;
  if (!recheck_) recheck_ = transfer_.make_recheck([this] { flush_soon(); });
  return recheck_->advance_behind_memory(*copy_);
}

void Adoption::flush() {
  if (!has_checked_disk()) return;
  recheck_.reset();
  if (copy_->is_dropped()) return fail(why_dropped(*copy_, ref_, context_.settings.self));
  // Another reader may have found damage since the worker hashed these pages.
  if (source_->dropped == ErrorCode::kObjectCorrupt) {
    return fail({ErrorCode::kObjectCorrupt, Cause::kNone, context_.settings.self});
  }
  copy_->mark_live_at(context_.now);
  mark_answered();  // First, since the call may go on under the same tag.
  if (!worker_.refuse_if_draining(tag_, std::span(&ref_, 1)))
    worker_.save_here(tag_, std::span(&ref_, 1), std::span(&copy_, 1));
}

void Adoption::fail(const Failure& failure) {
  reply<wire::Done>(std::array{wire::Outcome{0, failure}});
}

Request::Pending Adoption::pending() const {
  return {"adopt", {copy_ ? WaitReason::Kind::kDisk : WaitReason::Kind::kRoom}, 1};
}

}  // namespace plasmid
