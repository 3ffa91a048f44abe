#include "node/stream.h"

#include <algorithm>

namespace plasmid {
namespace {

// The worker can have as much again in its hands.
constexpr std::uint64_t kMostAhead = 256 * kMiB;
constexpr std::size_t kMostObjectsAhead = 8192;

}  // namespace

Stream::Stream(Worker& worker, wire::Tag tag, std::span<const Ref> refs)
    : Request(worker, tag), refs_(refs.begin(), refs.end()) {}

bool Stream::on_next() {
  note_change();
  return !std::exchange(is_asked_, true);
}

void Stream::on_settled(Read& read) {
  settled_.push_back(&read);
  note_change();
}

void Stream::flush() {
  if (ListHook<Claim>::is_linked()) return;
  if (is_asked_ && !settled_.empty()) answer();
  if (begun_ == refs_.size()) return;
  if (!is_asked_ || !reads_.empty()) {
    if (transfer_.admission.is_clear_for(Admission::Rank::kWorker)) read_ahead();
  } else if (next_footprint() > transfer_.store.capacity()) {
    fail_next(Cause::kNeverFits);
  } else {
    transfer_.admission.submit(*this, Admission::Rank::kWorker);
  }
}

Taken Stream::try_take() {
  const Taken taken = begin_next();
  if (taken) read_ahead();
  return taken;
}

bool Stream::give_up() {
  fail_next(Cause::kNoRoom);
  return true;
}

// A quarter of the store is left to those who need room now, which may include this very worker.
void Stream::read_ahead() {
  const Store& store = transfer_.store;
  const std::uint64_t window = std::min(store.capacity() / 8, kMostAhead);
  while (begun_ < refs_.size() && reads_.size() < kMostObjectsAhead) {
    const std::uint64_t bytes = next_footprint();
    const std::uint64_t to_be_had = transfer_.admission.to_be_had();
    if (bytes_ + bytes > window || bytes + store.capacity() / 4 > to_be_had || !begin_next())
      return;
  }
}

Taken Stream::begin_next() {
  Store& store = transfer_.store;
  auto read = std::make_unique<Read>();
  read->ref = refs_[begun_];
  if (read->take_room(store)) {
    track(std::move(read)).begin(*this);
    return {};
  }
  return short_of_room(store, refs_[begun_]);
}

void Stream::fail_next(Cause cause) {
  Read& read = track(std::make_unique<Read>());
  read.failure = {ErrorCode::kStoreFull, cause, transfer_.context.settings.self};
  on_settled(read);
}

Read& Stream::track(std::unique_ptr<Read> read) {
  Read& tracked = *read;
  bytes_ += next_footprint();
  reads_.emplace(&tracked, Tracked{std::move(read), begun_++});
  return tracked;
}

void Stream::answer() {
  std::vector<wire::IndexedOutcome> items;
  items.reserve(settled_.size());
  for (Read* read : std::exchange(settled_, {})) {
    const std::size_t index = reads_.at(read).index;
    items.push_back({index, {read->copy ? worker_.lend(std::move(read->copy)) : 0, read->failure}});
    bytes_ -= transfer_.store.footprint(refs_[index]);
    reads_.erase(read);
  }
  is_asked_ = false;
  if (begun_ == refs_.size() && reads_.empty()) return reply<wire::Streamed>(items);
  wire::append(worker_.outbox(), wire::Streamed{tag_}, items);
}

}  // namespace plasmid
