#include "requests/get/gather.h"

#include <algorithm>

#include "requests/store_full.h"

namespace plasmid {

Gather::Intake::Intake(Worker& worker, std::span<const Ref> items)
    : refs(worker.handling(), items),
      for_targets(worker.tools().heap.promised(), items.size() * sizeof(ReadTarget)) {
  Footprints at_most;
  for (const Ref& ref : items) at_most.add(ref);
  if (at_most.bytes() <= worker.tools().store.capacity()) return;
  all = Footprints::of_distinct(worker.tools().store, items.size());
}

// `unsettled_` has one extra count until the call has its room, so that the reply cannot go early.
Gather::Gather(Worker& worker, wire::Tag tag, const wire::In<wire::Get>& get)
    : Request(worker, tag),
      size_(get.items.size()),
      since_(Verify::start_of_call(worker, get.verify)),
      claimed_by_(size_ > 0 && Verify::find_claimed(worker, get.verify, get.items[0].id) != nullptr
                      ? get.verify
                      : 0),
      will_adopt_(get.will_adopt != 0 && size_ == 1),
      marks_checked_(get.marks_checked != 0),
      for_reply_(worker.tools().heap.promised(), size_ * GatherReplies::kBytesForEach),
      unsettled_(size_ + 1) {
  intake_.emplace(worker, get.items);
}

Gather::~Gather() {
  if (stage_ != Stage::kTakingIn) pace_.discard(std::move(targets_), &ReadTarget::copy);
}

void Gather::start() {
  targets_.reserve(size_);
  take_in();
}

const Copy* Gather::find_in_memory(const Ref& ref) const {
  const Copy* copy = store_.find(ref.id);
  return copy != nullptr && copy->storage().has_room() ? copy : nullptr;
}

void Gather::take_in() {
  constexpr std::size_t kRefsInStep = 32768;
  if (size_ > kRefsInStep && !pace_.take_step(*this)) return;
  Intake& intake = *intake_;
  const std::size_t first = targets_.size();
  for (const Ref& ref : intake.refs.items().subspan(first) | std::views::take(kRefsInStep)) {
    targets_.push_back({ref});
    intake.all.add(ref);
    const Copy* copy = intake.is_all_here ? find_in_memory(ref) : nullptr;
    intake.is_all_here = copy != nullptr;
    if (copy == nullptr || !admission_.could_yield_room(*copy)) continue;
    (copy->host().pins == 0 ? intake.unpinned_bytes : intake.shared_bytes) +=
        copy->storage().extent.length;
  }
  if (is_long()) watch(std::span(targets_).subspan(first));
  targets_.size() < size_ ? pace_.resume_later(*this) : ask_for_room();
}

void Gather::ask_for_room() {
  const bool is_all_here = intake_->is_all_here;
  std::uint64_t unpinned_bytes = intake_->unpinned_bytes;
  std::uint64_t shared_bytes = intake_->shared_bytes;
  bytes_ = intake_->all.bytes();
  intake_.reset();
  if (!is_all_here && bytes_ > store_.capacity()) {
    stage_ = Stage::kOver;
    return reject(no_room(worker_.tools(), bytes_));
  }
  if (!is_all_here) transfer_.bookings().tenants().note_read(targets_.back().ref.id.owner, bytes_);
  stage_ = Stage::kInLine;
  if (claimed_by_ != 0) unpinned_bytes = shared_bytes = 0;  // It has had its turn.
  is_all_here ? admission_.submit_local_read(*this, unpinned_bytes, shared_bytes)
              : admission_.submit_for_worker(*this, bytes_);
  if (stage_ != Stage::kInLine) return;
  enlist(worker_.tools().ticking, *this);
  if (!claim_) open_slices();
}

// An object that will be adopted is admitted as a put is, unless it takes that room already.
Allocated Gather::check_headroom() const {
  if (!will_adopt_ || targets_.front().failure) return {};
  const Ref& ref = targets_.front().ref;
  const Copy* copy = store_.find(ref.id);
  if (copy != nullptr && !copy->host().is_cache()) return {};
  const bool is_pinned = find_in_memory(ref) != nullptr && copy->host().pins > 0;
  const std::uint64_t bytes = Layout(ref.size).footprint();
  const std::uint64_t wanted = admission_.with_headroom(is_pinned ? 0 : bytes, bytes);
  return wanted > store_.obtainable() ? short_of_bytes(wanted - store_.obtainable()) : Allocated();
}

Allocated Gather::try_allocate() {
  if (!claim_) claim_.emplace(targets_, pace_.step(), store_, worker_.tools().heap, for_views_);
  const Allocated taken = check_headroom().and_then([this] { return claim_->go_on(); });
  if (!taken && taken.error().is_unfinished) return taken;
  is_lone_ = claim_->bytes() <= kLargestLoneRead;
  claim_.reset();
  if (!taken) {
    for (Slice& slice : slices_) slice.monitor();
    if (slices_.empty() && is_long()) pace_.resume_later(*this);
    return taken;
  }
  for (std::size_t i = 0; claimed_by_ != 0 && i < size_; ++i)
    Verify::take_claimed(worker_, claimed_by_, targets_[i].ref.id);
  stage_ = Stage::kReading;
  roomless_.reset();
  open_slices();
  count_settled();
  return {};
}

bool Gather::give_up() {
  stage_ = Stage::kOver;
  reject_as_full(bytes_);
  return true;
}

void Gather::flush() {
  if (stage_ == Stage::kOver) return;
  if (stage_ == Stage::kTakingIn) return take_in();
  if (stage_ == Stage::kInLine && !claim_ && unsettled_ <= size_) retry_if_all_here();
  for (Slice& slice : slices_) slice.free_settled();
  slices_.remove_if([](const Slice& slice) { return slice.unsettled() == 0; });
  if (unswept_ > 0) unpin_dead_copies();
  open_slices();
}

// A read may wait for the room of a dead copy that a later entry for the same object pins, and that
// entry's slice may not open until the read has ended.
void Gather::unpin_dead_copies() {
  if (is_long() && !pace_.take_step(*this)) return;
  unswept_ = std::min(unswept_, size_ - opened_);
  for (std::size_t left = std::min(unswept_, pace_.step()); left > 0; --left) {
    ReadTarget& target = targets_[size_ - unswept_--];
    if (target.has_dead_copy()) target.copy = {};
  }
  if (unswept_ > 0) pace_.resume_later(*this);
}

// A call leaves the line once the objects that it needed room for have failed.
void Gather::retry_if_all_here() {
  for (std::size_t left = pace_.step(); found_here_ < size_; ++found_here_, --left) {
    if (left == 0) {
      pace_.take_step(*this);
      return pace_.resume_later(*this);
    }
    const ReadTarget& target = targets_[found_here_];
    if (!target.failure && find_in_memory(target.ref) == nullptr) return;
  }
  found_here_ = 0;
  admission_.retry(*this);
}

// Since the last tick, a copy that is here may have been freed, and other calls may have given back
// heap.
void Gather::tick() {
  if (stage_ == Stage::kInLine) {
    for (Slice& slice : slices_) slice.monitor();
  }
  if (opened_ == size_ || stage_ == Stage::kOver) return;
  const bool stands_still = std::exchange(opened_at_tick_, opened_) == opened_ && !slices_.empty();
  if (!lookout_ && watchlist_ && (stands_still || has_failures_)) {
    lookout_ = std::make_unique<Lookout>(worker_.tools(), *watchlist_, static_cast<Objects&>(*this),
                                         size_);
  }
  if (lookout_) lookout_->tick();
  if (stands_still && watchlist_) watchlist_->on_standing_still();
  const auto lacks_room = [](const Slice& slice) {
    return slice.wait_reason(kMostExamined).kind == WaitReason::Kind::kRoom;
  };
  if (stands_still && unswept_ == 0 && std::ranges::any_of(slices_, lacks_room)) unswept_ = size_;
  enlist(worker_.tools().deferred, *this);
}

// Of the targets that are about to get a slice. True if any has failed.
bool Gather::fail_the_lost(std::size_t count) {
  const bool has_verdicts = lookout_ && lookout_->may_have_verdicts();
  if ((!has_verdicts && lost_.empty()) || claim_) return false;
  constexpr std::size_t kVerdictsForRead = 8;
  pace_.count_reads(count / kVerdictsForRead);
  std::size_t lost = 0;
  for (std::size_t index = opened_; index < opened_ + count; ++index) {
    if (upcoming(index) == nullptr) continue;
    if (const Failure* earlier = find_in(lost_, targets_[index].ref.id)) {
      targets_[index].failure = *earlier;
    } else if (has_verdicts) {
      targets_[index].failure = lookout_->verdict_on(index);
    }
    if (targets_[index].failure) ++lost;
  }
  context_.errors.failed_reads += lost;
  if (lost > 0) count_settled(lost);
  if (lost > 0 && stage_ == Stage::kInLine) pace_.resume_later(*this);
  return lost > 0;
}

void Gather::open_slices() {
  if (stage_ == Stage::kOver) return;
  for (Slice& slice : slices_) {
    if (stage_ != Stage::kReading || slice.has_begun() || !may_read()) continue;
    pace_.count_reads(slice.size());
    slice.begin();
  }
  while (opened_ < size_ && stage_ != Stage::kOver) {
    if (targets_[opened_].failure) {
      ++opened_;
      continue;
    }
    if (!may_read()) break;
    const std::size_t count = size_of_next_slice();
    if (count == 0) break;
    if (fail_the_lost(count)) continue;
    pace_.count_reads(count);
    const auto targets =
        std::span(targets_).subspan(std::exchange(opened_, opened_ + count), count);
    Slice& slice =
        slices_.emplace_back(static_cast<Call&>(*this), worker_.tools(), targets, since_);
    stage_ == Stage::kInLine ? slice.monitor() : slice.begin();
    // A call in line opens more slices as earlier ones fail. If each then waited for its first
    // poll, those waits would add up.
    const bool is_late = context_.now >= since_ + context_.length_of(Fetcher::kPollEvery);
    if (stage_ == Stage::kInLine && is_late) slice.poll_now();
  }
  if (opened_ == size_ || stage_ == Stage::kOver) return;
  if (!watchlist_) watch(std::span(targets_).subspan(opened_));
  enlist(worker_.tools().ticking, *this);
}

// Readers of the same list make the same swarms only if they cut it in the same places. So a slice
// is smaller than usual only for a call that would otherwise stand still, and ends at such a place.
std::size_t Gather::size_of_next_slice() {
  const Settings& settings = context_.settings;
  WorkerTools& tools = worker_.tools();
  // Fetches can wait, so they get only a small share: calls that find no heap have to be refused.
  constexpr std::uint64_t kBytesForRead = HeapBudget::kFetchBytes + HeapBudget::kSearchBytes;
  const std::uint64_t most_open =
      std::min<std::uint64_t>(settings.most_open_reads, tools.heap.limit() / 8 / kBytesForRead) /
      (stage_ == Stage::kInLine ? 2 : 1);
  std::size_t count =
      std::min(settings.reads_in_slice - (opened_ % settings.reads_in_slice), size_ - opened_);
  // After a tick of standing still, a slice with only a few reads left counts as none.
  const bool is_idle =
      slices_.empty() || (lookout_ && slices_.back().unsettled() <= slices_.back().size() / 8);
  for (;; count = std::max(count / 4, kLeastSlice)) {
    if (slices_.empty() && count <= kLeastSlice) return count;
    if (pace_.open_reads + count <= most_open &&
        tools.heap.take(count * kBytesForRead, HeapBudget::Use::kReading)) {
      return count;
    }
    if (!is_idle || count <= kLeastSlice) return 0;
  }
}

void Gather::watch(std::span<const ReadTarget> targets) {
  if (!watchlist_) watchlist_.emplace(transfer_, since_);
  const Ref* last = nullptr;
  for (const ReadTarget& target : targets) {
    const Ref& ref = target.ref;
    if (last == nullptr || ref.home != last->home || ref.id.owner != last->id.owner) {
      watchlist_->add_object(ref);
    }
    last = &ref;
  }
}

void Gather::on_settled(ReadTarget& target, bool has_garbage) {
  target.is_checked = target.is_checked && marks_checked_;
  has_failures_ = has_failures_ || target.failure;
  constexpr std::size_t kMostRemembered = 256;
  if (target.failure.code == ErrorCode::kObjectLost && target.ref.is_of_job() && opened_ < size_ &&
      lost_.size() < kMostRemembered) {
    lost_.emplace(target.ref.id, target.failure);
  }
  if (has_garbage || stage_ == Stage::kInLine) enlist(worker_.tools().deferred, *this);
  count_settled();
}

void Gather::count_settled(std::size_t count) {
  unsettled_ -= count;
  if (unsettled_ > 0) return;
  stage_ = Stage::kOver;
  worker_.gather_replies().send(tag_, targets_, std::move(for_views_));
  mark_answered();
}

Request::Pending Gather::pending() const {
  if (ListHook<AllocationRequest>::is_linked()) {
    return {"get", {WaitReason::Kind::kRoom}, size_};
  }
  if (slices_.empty()) return {"get", {WaitReason::Kind::kBudget}, unsettled_};
  return {"get", slices_.front().wait_reason(kMostExamined), unsettled_};
}

}  // namespace plasmid
