#include "requests/get/stream.h"

#include <algorithm>
#include <map>

namespace plasmid {
namespace {

// The worker may hold views of as many bytes again.
constexpr std::uint64_t kMostAhead = 256 * kMiB;
constexpr std::size_t kMostObjectsAhead = 8192;
// The next objects in line are monitored whenever the worker waits.
constexpr std::size_t kNextMonitored = 256;
constexpr std::size_t kMostMonitored = 8192;
constexpr std::size_t kMostScannedAtOnce = 32768;
constexpr std::uint64_t kBytesForRead = HeapBudget::kFetchBytes + HeapBudget::kSearchBytes;
// Long enough for the holder to be polled, and to answer.
constexpr Ticks kMonitorFor = Fetcher::kPollEvery + kBriefly;

}  // namespace

StreamRequest::StreamRequest(Worker& worker, wire::Tag tag, const wire::In<wire::Stream>& stream)
    : Request(worker, tag),
      kept_(worker.handling(), stream.items),
      watchlist_(transfer_, Verify::start_of_call(worker, stream.verify)),
      is_taken_(refs_.size()),
      unanswered_(refs_.size()) {}

WorkerTools& StreamRequest::tools() { return worker_.tools(); }

void StreamRequest::start() {
  tools().streams.push_back(*this);
  note_change();
}

// False until the last step.
bool StreamRequest::watch_all() {
  if (watched_ == refs_.size()) return true;
  Pace& pace = tools().pace;
  if (refs_.size() > pace.step() && !pace.take_step(*this)) return false;
  for (const Ref& ref : refs_.subspan(watched_) | std::views::take(pace.step())) {
    watchlist_.add_object(ref);
    ++watched_;
  }
  watched_ < refs_.size() ? pace.resume_later(*this) : tools().ticking.push_back(*this);
  return watched_ == refs_.size();
}

bool StreamRequest::on_next(bool only_failures) {
  if (is_asked_ || is_asked_for_failures_) return false;
  (only_failures ? is_asked_for_failures_ : is_asked_) = true;
  has_given_back_ = has_given_back_ && only_failures;
  asked_at_ = context_.now;
  note_change();
  return true;
}

void StreamRequest::on_widen() {
  if (std::exchange(is_asked_for_failures_, false)) on_next(false);
}

bool StreamRequest::on_return(std::span<const std::uint64_t> indexes) {
  for (const std::uint64_t index : indexes) {
    if (index >= refs_.size() || !is_taken_[index]) return false;
    put_back(index);
    ++unanswered_;
  }
  has_given_back_ = !is_asked_;
  note_change();
  return true;
}

// Reads that are under way go on, since their transfers would be wasted.
void StreamRequest::give_back() {
  if (is_asked_) return;
  has_given_back_ = true;
  std::erase_if(settled_, [this](const Read* read) {
    if (read->failure) return false;
    put_back(read->index);
    forget(*read);
    return true;
  });
  for_views_.reduce_to(begun_);
  worker_.recall_streamed_views();
}

void StreamRequest::on_settled(Read& read) {
  note_change();
  settled_.push_back(&read);
  has_failures_ = has_failures_ || read.failure;
  if (!reads_.at(&read).has_begun) take(read.index);
}

void StreamRequest::flush() {
  if (!watch_all()) return;
  if (!settled_.empty()) ListHook<AllocationRequest>::unlink();
  if (ListHook<AllocationRequest>::is_linked()) return;
  if (is_asked_ ? !settled_.empty() : is_asked_for_failures_ && has_failures_) answer();
  fail_the_lost();
  if (next_ == refs_.size()) return;
  if (!is_asked_ || begun_ > 0 || !settled_.empty()) {
    if (!has_given_back_ && admission_.is_clear_for(Admission::Rank::kWorker)) read_ahead();
  } else if (next_footprint() > store_.capacity()) {
    fail_next(Cause::kNeverFits);
  } else if (is_next_hopeless()) {
    if (!try_allocate() && settled_.empty()) fail_next(Cause::kNoRoom);
  } else {
    admission_.submit(*this, Admission::Rank::kWorker);
    if (ListHook<AllocationRequest>::is_linked()) monitor_next();
  }
}

Read& StreamRequest::read_at(std::size_t index) {
  Read*& known = upcoming_[index];
  if (known != nullptr) return *known;
  auto read = std::make_unique<Read>();
  read->ref = refs_[index];
  read->index = index;
  read->since = watchlist_.since();
  known = read.get();
  reads_.emplace(known, Tracked{std::move(read), context_.ticks});
  return *known;
}

void StreamRequest::take(std::size_t index) {
  upcoming_.erase(index);
  is_taken_[index] = true;
  while (next_ < refs_.size() && is_taken_[next_]) ++next_;
}

void StreamRequest::put_back(std::size_t index) {
  is_taken_[index] = false;
  next_ = std::min(next_, index);
}

// REQUIRES: it has settled.
void StreamRequest::forget(const Read& read) {
  if (reads_.at(&read).has_begun) {
    --begun_;
    bytes_ -= Layout(read.ref.size).footprint();
  }
  reads_.erase(&read);
}

// Monitors the next objects while the worker waits, so that their timeouts run together.
void StreamRequest::monitor_next() {
  if (!is_asked_) return;
  const std::size_t end = std::min(refs_.size(), next_ + kNextMonitored);
  for (std::size_t index = next_; index < end; ++index) {
    if (!is_taken_[index]) read_at(index).monitor(*this);
  }
}

const Ref* StreamRequest::upcoming(std::size_t index) const {
  return is_taken_[index] || upcoming_.contains(index) ? nullptr : &refs_[index];
}

bool StreamRequest::has_place_for_read() {
  return monitored() < kMostMonitored &&
         tools().heap.take(kBytesForRead, HeapBudget::Use::kReading);
}

bool StreamRequest::search_for(std::size_t index) {
  if (!has_place_for_read()) return false;
  read_at(index).monitor(*this);
  transfer_.fetcher().poll_now(refs_[index].id);
  return true;
}

void StreamRequest::fail_the_lost() {
  for (std::size_t left = kMostScannedAtOnce; judged_ < refs_.size(); ++judged_, --left) {
    if (left == 0) return tools().pace.resume_later(*this);
    const Failure verdict =
        upcoming(judged_) != nullptr ? lookout_->verdict_on(judged_) : Failure();
    if (!verdict) continue;
    if (!has_place_for_read()) return;
    read_at(judged_).fail(*this, verdict);
  }
}

void StreamRequest::stop_monitoring_the_sound() {
  boost::unordered::erase_if(upcoming_, [this](const auto& entry) {
    const auto [index, read] = entry;
    const WaitReason::Kind awaited = read->wait_reason().kind;
    const bool is_sound = index >= next_ + kNextMonitored &&
                          reads_.at(read).made_at + kMonitorFor <= context_.ticks &&
                          awaited != WaitReason::Kind::kHolder &&
                          awaited != WaitReason::Kind::kOwner;
    if (is_sound) reads_.erase(read);
    return is_sound;
  });
}

// Nothing beyond the window is monitored before the first tick, so a quick stream pays nothing.
void StreamRequest::tick() {
  monitor_next();
  stop_monitoring_the_sound();
  if (next_ == refs_.size()) return;
  if (!lookout_) lookout_.emplace(tools(), watchlist_, static_cast<Objects&>(*this), refs_.size());
  lookout_->tick();
  if (judged_ >= refs_.size() && lookout_->may_have_verdicts()) judged_ = next_;
  fail_the_lost();
}

Allocated StreamRequest::try_allocate() {
  if (next_ == refs_.size()) return {};
  const Allocated taken = begin_next();
  taken ? read_ahead() : monitor_next();
  return taken;
}

bool StreamRequest::give_up() {
  if (!settled_.empty()) return true;  // The object that waited may be among those that failed.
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
  while (next_ < refs_.size() && begun_ < kMostObjectsAhead) {
    const std::uint64_t bytes = next_footprint();
    const std::uint64_t obtainable_by_spilling = admission_.obtainable_by_spilling();
    if (bytes_ + bytes > window || bytes + store_.capacity() / 4 > obtainable_by_spilling ||
        !tools().heap.take(HeapBudget::kSearchBytes, HeapBudget::Use::kReading) || !begin_next())
      return;
  }
}

Allocated StreamRequest::begin_next() {
  Read& read = read_at(next_);
  if (!for_views_.raise_to(begun_ + 1, tools().heap)) return short_of_heap();
  if (const Allocated taken = read.take_room_alone(store_); !taken) return taken;
  reads_.at(&read).has_begun = true;
  ++begun_;
  bytes_ += next_footprint();
  take(next_);
  read.begin(*this);
  return {};
}

void StreamRequest::fail_next(Cause cause) {
  read_at(next_).fail(*this, {ErrorCode::kStoreFull, cause, context_.settings.self});
}

void StreamRequest::answer() {
  std::vector<wire::IndexedOutcome> items;
  items.reserve(settled_.size());
  for (Read* read : std::exchange(settled_, {})) {
    if (is_asked_for_failures_ && !read->failure) {
      settled_.push_back(read);
      continue;
    }
    if (read->copy) worker_.note_streamed_view();
    items.push_back({read->index,
                     {read->copy ? worker_.views().add(std::move(read->copy)) : 0, read->failure}});
    --unanswered_;
    forget(*read);
  }
  for_views_.reduce_to(begun_);
  is_asked_ = is_asked_for_failures_ = has_failures_ = false;
  wire::append(outbox(), wire::Streamed{tag_}, items);
}

Request::Pending StreamRequest::pending() const {
  WaitReason worst{ListHook<AllocationRequest>::is_linked() ? WaitReason::Kind::kRoom
                                                            : WaitReason::Kind::kNone};
  std::size_t examined = 0;
  for (auto next = reads_.begin(); next != reads_.end() && examined < kMostExamined; ++next) {
    if (!next->second.has_begun) continue;
    worst.consider(next->first->wait_reason());
    ++examined;
  }
  return {"stream", is_asked_ ? worst : WaitReason{}, unanswered_};
}

}  // namespace plasmid
