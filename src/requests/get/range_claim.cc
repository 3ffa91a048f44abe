#include "requests/get/range_claim.h"

#include "requests/get/range_read.h"
#include "requests/long_calls.h"
#include "requests/worker_start.h"

namespace plasmid {
namespace {

constexpr std::size_t kMostMonitors = 256;

std::uint64_t size_wanted(const wire::ClaimedRanges& item) {
  return item.room == 0 ? item.ref.size : item.room;
}

}  // namespace

// Its Verify may have been refused for want of heap.
bool Worker::on_claim(const wire::In<wire::ClaimRanges>& claim) {
  if (find_request<Verify>(claim.verify) != nullptr) return start<RangeClaim>(claim.tag, claim);
  const Error error = no_heap(tools_);
  wire::append(outbox(), wire::Rejected{claim.tag, static_cast<std::uint32_t>(error.code), 1},
               error.message);
  return true;
}

RangeClaim::RangeClaim(Worker& worker, wire::Tag tag, const wire::In<wire::ClaimRanges>& claim)
    : Request(worker, tag),
      verify_(claim.verify),
      items_(claim.items.begin(), claim.items.end()),
      has_failed_(items_.size()) {
  asked_at_ = Verify::start_of_call(worker, verify_);
}

// Adopted objects share their bytes, so a call whose objects are all here may fit whatever its sum.
void RangeClaim::start() {
  bool is_all_here = true;
  std::uint64_t unpinned = 0;  // Its pins of these may keep their room from others.
  std::uint64_t shared = 0;
  for (const wire::ClaimedRanges& item : items_) {
    bytes_ = Store::add_footprint(bytes_, size_wanted(item));
    const Copy* copy = store_.find(item.ref.id);
    is_all_here = is_all_here && copy != nullptr && copy->is_whole() && copy->is_in_memory();
    if (copy == nullptr || !admission_.could_yield_room(*copy)) continue;
    (copy->host().pins == 0 ? unpinned : shared) += copy->storage().extent.length;
  }
  if (!is_all_here && bytes_ > store_.capacity()) return reject(no_room(worker_.tools(), bytes_));
  worker_.tools().ticking.push_back(*this);
  is_all_here ? admission_.submit_local_read(*this, unpinned, shared)
              : admission_.submit_for_worker(*this, bytes_ + unpinned + shared);
}

bool RangeClaim::is_worth_a_pin(const wire::ClaimedRanges& item) {
  const Copy* copy = store_.find(item.ref.id);
  if (copy == nullptr || !copy->is_whole() || !copy->is_in_memory()) return false;
  if (copy->host().pins > 0 || !admission_.could_yield_room(*copy)) return true;
  const std::uint64_t bytes = copy->storage().extent.length;
  const bool has_plenty =
      store_.pinned_bytes() + planned_pins_ + bytes_ + bytes <= store_.capacity() / 2;
  if (!has_plenty && !with_rooms_ && item.room < bytes / 2) {
    has_spared_pins_ = true;
    return false;
  }
  planned_pins_ += bytes;
  return true;
}

// False while there are more steps. What needs no room at all counts as failed.
bool RangeClaim::plan_some() {
  targets_.reserve(items_.size());
  const std::size_t end = std::min(items_.size(), targets_.size() + worker_.tools().pace.step());
  while (targets_.size() < end) {
    const wire::ClaimedRanges& item = items_[targets_.size()];
    const Copy* copy = store_.find(item.ref.id);
    ReadTarget& target = targets_.emplace_back(ReadTarget{item.ref});
    if (has_failed_[targets_.size() - 1]) {
      target.failure = {ErrorCode::kObjectLost};
    } else if (item.room != 0 && !(copy != nullptr && !copy->matches(item.ref)) &&
               !is_worth_a_pin(item)) {
      target.ref = RangeRead::name_room(worker_.tools(), item.room);
    }
  }
  return end == items_.size();
}

Allocated RangeClaim::try_allocate() {
  if (!claim_) {
    if (!plan_some()) return unfinished();
    claim_.emplace(targets_, worker_.tools().pace.step(), store_, worker_.tools().heap, for_views_);
  }
  Allocated taken = claim_->go_on();
  if (!taken && taken.error().is_unfinished) return taken;
  claim_.reset();
  if (taken) {
    hand_over();
    return taken;
  }
  targets_ = {};
  planned_pins_ = 0;
  const bool has_spared_pins = std::exchange(has_spared_pins_, false);
  if (const auto first = std::exchange(with_rooms_, {})) return tl::unexpected(*first);
  const bool has_disk_stalled = worker_.tools().spill_file.busy_for() >= context_.length_of(1);
  const std::uint64_t by_spilling =
      has_disk_stalled ? 0 : admission_.obtainable_within_limit() - store_.obtainable();
  if (!has_spared_pins || taken.error().lacking <= by_spilling) return taken;
  with_rooms_ = taken.error();
  return try_allocate();
}

void RangeClaim::hand_over() {
  auto* verify = worker_.find_request<Verify>(verify_);
  for (std::size_t i = 0; verify != nullptr && i < targets_.size(); ++i) {
    ReadTarget& target = targets_[i];
    if (!target.copy) continue;
    const bool is_room = target.ref.id != items_[i].ref.id;
    if (is_room) store_.drop(*target.copy, ErrorCode::kCancelled);
    verify->hold(items_[i].ref.id, {std::move(target.copy), is_room});
  }
  targets_ = {};
  for_views_.reduce_to(0);
  reply<wire::Done>({});
}

bool RangeClaim::give_up() {
  reject_as_full(bytes_);
  return true;
}

void RangeClaim::tick() {
  bool has_news = false;
  monitors_.remove_if([&](const Monitor& monitor) {
    if (monitor.has_failed) has_failed_[monitor.index] = has_news = true;
    return !monitor.is_linked();
  });
  const std::size_t end = std::min(items_.size(), monitored_ + worker_.tools().pace.step());
  for (; monitored_ < end && monitors_.size() < kMostMonitors; ++monitored_) {
    const Ref& ref = items_[monitored_].ref;
    const Copy* here = store_.find(ref.id);
    if (here != nullptr && here->is_whole()) continue;
    if (!store_.take_heap_to_monitor(monitors_.size())) break;
    transfer_.fetcher().monitor(ref, monitors_.emplace_back(monitored_), asked_at_);
  }
  if (has_news) admission_.retry(*this);
}

void RangeClaim::on_answered() {
  ListHook<Ticking>::unlink();
  for (Monitor& monitor : monitors_) monitor.stop_waiting();
}

}  // namespace plasmid
