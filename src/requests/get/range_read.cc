#include "requests/get/range_read.h"

#include "jobs/jobs.h"
#include "requests/long_calls.h"
#include "requests/store_full.h"

namespace plasmid {
namespace {

Lane lane_of(const wire::In<wire::GetRange>& get) {
  if (get.bytes_of_call <= kLargestLoneRead) return Lane::kLoneReads;
  std::uint64_t bytes = 0;
  for (const Extent range : get.items) bytes += range.length;
  return bytes <= Layout::kLargestSmallObject ? Lane::kSmallReads : Lane::kLargeReads;
}

}  // namespace

bool RangeRead::is_valid(const wire::In<wire::GetRange>& get) {
  const std::uint64_t size = std::min(get.ref.size, Layout::kLargestObject);
  std::uint64_t end = 0;
  return !get.items.empty() && std::ranges::all_of(get.items, [&](Extent range) {
    return range.offset >= std::exchange(end, range.end()) && range.offset < size &&
           range.length - 1 < size - range.offset;
  });
}

bool RangeRead::suits(Worker& worker, const wire::In<wire::GetRange>& get) {
  const Copy* here = worker.tools().store.find(get.ref.id);
  if (here == nullptr) return true;
  if (!here->matches(get.ref) || !here->is_whole()) return here->matches(get.ref);
  if (!here->is_in_memory()) return !here->is_unreadable();
  const Verify::Claimed* claimed = Verify::find_claimed(worker, get.verify, get.ref.id);
  return claimed != nullptr && claimed->is_room && here->is_visible();
}

Ref RangeRead::name_room(WorkerTools& tools, std::uint64_t size) {
  Ref nameless{.size = size};
  do {
    nameless.id.number = ++tools.next_room;
  } while (tools.store.find(nameless.id) != nullptr);
  return nameless;
}

RangeRead::RangeRead(Worker& worker, wire::Tag tag, const wire::In<wire::GetRange>& get)
    : OwnerRequest(worker, tag, wire::route_of(get.ref)), ref_(get.ref) {
  asked_at_ = Verify::start_of_call(worker, get.verify);
  download_.emplace(RangeDownload::Tools{context_, store_, transfer_}, ref_, get.items,
                    lane_of(get), [this] { enlist(worker_.tools().deferred, *this); });
  Verify::Claimed claimed = Verify::take_claimed(worker, get.verify, ref_.id);
  if (claimed.is_room && claimed.pin->size == download_->room_size())
    claimed_ = std::move(claimed.pin);
}

void RangeRead::start() {
  const std::uint64_t bytes = Layout(download_->room_size()).footprint();
  if (bytes > store_.capacity()) return reject(no_room(worker_.tools(), bytes));
  if (!ref_.is_of_job()) OwnerRequest::start();
  if (!download_) return;
  const Copy* here = store_.find(ref_.id);
  is_here_ = here != nullptr && here->is_whole();
  if (!is_here_) transfer_.fetcher().follow(ref_, *this, asked_at_);
  if (is_here_ && here->is_in_memory()) source_ = store_.pin(ref_.id);
  if (is_here_) worker_.tools().ticking.push_back(*this);
  claimed_ ? admission_.submit_local_read(*this, 0, 0) : admission_.submit_for_worker(*this, bytes);
}

// While it waits for room, nothing else would tell it of a free.
void RangeRead::tick() {
  if (has_lost_its_copy()) enlist(worker_.tools().deferred, *this);
}

bool RangeRead::has_lost_its_copy() const {
  return is_here_ && ListHook<AllocationRequest>::is_linked() && store_.find(ref_.id) == nullptr;
}

Allocated RangeRead::try_allocate() {
  if (!store_.make_entries(claimed_ ? 0 : 1, HeapBudget::Use::kReading, HeapBudget::kFetchBytes) ||
      !for_view_.raise_to(1, worker_.tools().heap)) {
    return short_of_heap();
  }
  Pin room = std::exchange(claimed_, {});
  if (!room) {
    const Ref nameless = name_room(worker_.tools(), download_->room_size());
    room = store_.pin_or_add(nameless);
    if (!room) return short_of_room(store_, nameless);
    store_.drop(*room, ErrorCode::kCancelled);
  }
  download_->fill(std::move(room));
  if (is_here_) enlist(worker_.tools().deferred, *this);
  return {};
}

bool RangeRead::give_up() {
  reject_as_full(Layout(download_->room_size()).footprint());
  return true;
}

// Checking a block takes about as long as beginning a few reads.
RangeDownload::FromHere RangeRead::take_from_here() {
  constexpr std::uint64_t kBytesForRead = 2 * kKiB;
  if (!source_) {
    const Copy* copy = store_.find(ref_.id);
    if (copy == nullptr || !copy->is_in_memory()) return download_->take_from_disk();
    if (!copy->is_whole() || !copy->matches(ref_)) return RangeDownload::FromHere::kFailed;
    source_ = store_.pin(ref_.id);
  }
  Pace& pace = worker_.tools().pace;
  while (!download_->is_complete()) {
    if (!pace.may_read(*this)) return RangeDownload::FromHere::kWaiting;
    if (!download_->take_from_memory(*source_)) return RangeDownload::FromHere::kFailed;
    pace.count_reads(1 + (source_->layout().block_size() / kBytesForRead));
  }
  return RangeDownload::FromHere::kComplete;
}

// A whole get knows what to do about a copy that is damaged, unreadable or freed.
void RangeRead::flush() {
  if (has_lost_its_copy()) return leave_to_a_get();
  if (is_here_ && take_from_here() == RangeDownload::FromHere::kFailed) return leave_to_a_get();
  if (const auto setback = download_->take_setback()) {
    return transfer_.fetcher().report(*this, *setback);
  }
  if (download_->is_complete() && !asks_owner_) show_if_live();
}

void RangeRead::on_fetched(const Failure& failure) { failure ? fail(failure) : leave_to_a_get(); }

void RangeRead::show_if_live() {
  stop_waiting();
  const Copy* source = is_here_ ? store_.find(ref_.id) : &*download_->room();
  if (ref_.is_of_job()) {
    Shares& shares = transfer_.roster().shares();
    shares.learn(ref_);
    if (source != nullptr && shares.may_show(ref_.id, *source)) return show();
    asks_owner_ = true;
    return worker_.tools().jobs->missed_frees().look_for(ref_.id, *this);
  }
  if (source != nullptr && transfer_.leases().was_fresh(*source, context_.now)) return show();
  asks_owner_ = true;
  ask();
}

void RangeRead::on_renewed() {
  const Share& share = transfer_.roster().shares().learn(wire::route_of(ref_));
  share.is_freed(ref_.id.number) ? fail_as_freed() : show();
}

void RangeRead::ask() {
  if (!asks_owner_) return;
  transfer_.peers().send(owner_node_, wire::Locate{{route_.owner}, number_},
                         std::span(&ref_.id.number, 1));
}

void RangeRead::on_answer(const wire::In<wire::Located>& located) {
  if (!asks_owner_) return;
  std::ranges::any_of(located.items, &wire::Whereabouts::is_freed) ? fail_as_freed() : show();
}

void RangeRead::show() {
  const std::uint64_t marks = wire::Got::kChecked | wire::Got::kOnlyRanges;
  reply<wire::Got>(std::array{wire::Outcome{worker_.views().add(download_->room()) | marks}});
}

void RangeRead::fail(const Failure& failure) {
  ++context_.errors.failed_reads;
  reply<wire::Got>(std::array{wire::Outcome{0, failure}});
}

void RangeRead::on_answered() {
  forget();
  stop_waiting();
  ListHook<AllocationRequest>::unlink();
  ListHook<Deferred>::unlink();
  ListHook<Ticking>::unlink();
  Leases::Waiter::unlink();
  download_.reset();
  claimed_ = source_ = {};
}

Request::Pending RangeRead::pending() const {
  if (asks_owner_) return {"get", OwnerRequest::pending().reason, 1};
  WaitReason reason = download_->wait_reason();
  if (Fetcher::Waiter::is_linked()) reason.consider(transfer_.fetcher().wait_reason(*this));
  return {"get", reason, 1};
}

}  // namespace plasmid
