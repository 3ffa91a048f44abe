#include "core/stream.h"

#include <algorithm>
#include <map>

namespace plasmid {
namespace {

// The worker may hold views of as many bytes again.
constexpr std::uint64_t kMostAhead = 256 * kMiB;
constexpr std::size_t kMostObjectsAhead = 8192;
constexpr std::size_t kMostMonitored = 256;

}  // namespace

StreamRequest::StreamRequest(Worker& worker, wire::Tag tag, std::span<const Ref> refs)
    : Request(worker, tag), refs_(refs.begin(), refs.end()) {}

WorkerTools& StreamRequest::tools() { return worker_.tools(); }

void StreamRequest::start() {
  for (const Ref& ref : refs_) watchlist_.add_object(ref);
  worker_.tools().ticking.push_back(*this);
  note_change();
}

bool StreamRequest::on_next() {
  asked_at_ = context_.now;
  note_change();
  return !std::exchange(is_asked_, true);
}

void StreamRequest::on_settled(Read& read) {
  note_change();
  if (reads_.contains(&read)) settled_.push_back(&read);
}

void StreamRequest::flush() {
  while (!upcoming_.empty() && upcoming_.front()->failure) {
    ListHook<AllocationRequest>::unlink();
    settled_.push_back(&track_next());
  }
  if (ListHook<AllocationRequest>::is_linked()) return;
  if (is_asked_ && !settled_.empty()) answer();
  if (begun_ == refs_.size()) return;
  if (!is_asked_ || !reads_.empty()) {
    if (admission_.is_clear_for(Admission::Rank::kWorker)) read_ahead();
  } else if (next_footprint() > store_.capacity()) {
    fail_next(Cause::kNeverFits);
  } else if (is_next_hopeless()) {
    if (!try_allocate()) fail_next(Cause::kNoRoom);
  } else {
    admission_.submit(*this, Admission::Rank::kWorker);
    if (ListHook<AllocationRequest>::is_linked()) monitor();
  }
}

Read& StreamRequest::read_at(std::size_t offset) {
  if (offset == upcoming_.size()) {
    Read& read = *upcoming_.emplace_back(std::make_unique<Read>());
    read.ref = refs_[begun_ + offset];
    read.since = watchlist_.since();
  }
  return *upcoming_[offset];
}

// Monitors the next objects while the worker waits, so that their timeouts run together.
void StreamRequest::monitor() {
  if (!is_asked_) return;
  const std::size_t count = std::min(refs_.size() - begun_, kMostMonitored);
  for (std::size_t offset = 0; offset < count; ++offset) read_at(offset).monitor(*this);
}

void StreamRequest::tick() { monitor(); }

Allocated StreamRequest::try_allocate() {
  const Allocated taken = begin_next();
  taken ? read_ahead() : monitor();
  return taken;
}

bool StreamRequest::give_up() {
  full_at_ = store_.releases();
  refused_bytes_ = next_footprint();
  fail_next(Cause::kNoRoom);
  return true;
}

// A smaller object may need only that others are spilled or moved, which takes a place in the line.
bool StreamRequest::is_next_hopeless() const {
  const std::uint64_t bytes = next_footprint();
  return full_at_ == store_.releases() &&
         (bytes >= refused_bytes_ || bytes > admission_.obtainable_by_spilling());
}

// A quarter of the store is left to those who need room now, which may include this very worker.
void StreamRequest::read_ahead() {
  const std::uint64_t window = std::min(store_.capacity() / 8, kMostAhead);
  while (begun_ < refs_.size() && reads_.size() < kMostObjectsAhead) {
    const std::uint64_t bytes = next_footprint();
    const std::uint64_t obtainable_by_spilling = admission_.obtainable_by_spilling();
    if (bytes_ + bytes > window || bytes + store_.capacity() / 4 > obtainable_by_spilling ||
        !tools().heap.take(HeapBudget::kSearchBytes, HeapBudget::Use::kReading) || !begin_next())
      return;
  }
}

Allocated StreamRequest::begin_next() {
  Read& read = read_at(0);
  if (read.failure) {
    on_settled(track_next());
    return {};
  }
  const Allocated taken = read.take_room_alone(store_);
  if (taken) track_next().begin(*this);
  return taken;
}

void StreamRequest::fail_next(Cause cause) {
  read_at(0).fail(*this, {ErrorCode::kStoreFull, cause, context_.settings.self});
}

Read& StreamRequest::track_next() {
  std::unique_ptr<Read> read = std::move(upcoming_.front());
  upcoming_.pop_front();
  Read& tracked = *read;
  bytes_ += next_footprint();
  reads_.emplace(&tracked, Tracked{std::move(read), begun_++});
  return tracked;
}

void StreamRequest::answer() {
  std::vector<wire::IndexedOutcome> items;
  items.reserve(settled_.size());
  for (Read* read : std::exchange(settled_, {})) {
    const std::size_t index = reads_.at(read).index;
    items.push_back(
        {index, {read->copy ? worker_.views().add(std::move(read->copy)) : 0, read->failure}});
    bytes_ -= Layout(refs_[index].size).footprint();
    reads_.erase(read);
  }
  is_asked_ = false;
  if (begun_ == refs_.size() && reads_.empty()) return reply<wire::Streamed>(items);
  wire::append(outbox(), wire::Streamed{tag_}, items);
}

Request::Pending StreamRequest::pending() const {
  WaitReason worst{ListHook<AllocationRequest>::is_linked() ? WaitReason::Kind::kRoom
                                                            : WaitReason::Kind::kNone};
  std::size_t examined = 0;
  for (auto next = reads_.begin(); next != reads_.end() && examined++ < kMostExamined; ++next) {
    worst.consider(next->first->wait_reason());
  }
  return {"stream", is_asked_ ? worst : WaitReason{}, refs_.size() - begun_ + reads_.size()};
}

}  // namespace plasmid
