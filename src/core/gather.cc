#include "core/gather.h"

#include <algorithm>

#include "core/store_full.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kReplyBytesForEach = 100;  // Its outcome, and its place in the Views.
constexpr std::size_t kLeastSlice = 16;

}  // namespace

Gather::Slice::Slice(Gather& of, std::size_t from, std::size_t count)
    : gather(of),
      first(from),
      reads(count),
      unsettled(count),
      open(of.worker_.tools().pace.open_reads, count),
      for_searches(of.worker_.tools().heap.promised(), count * HeapBudget::kSearchBytes) {
  for (Read& read : reads) {
    read.ref = target_of(read).ref;
    read.since = gather.since_;
  }
}

void Gather::Slice::on_settled(Read& read) {
  ReadTarget& target = target_of(read);
  target.copy = std::move(read.copy);
  target.failure = read.failure;
  const bool is_over = --unsettled == 0 && reads.size() < gather.targets_.size();
  if (is_over || gather.waits_for_room_) enlist(tools().deferred, gather);
  gather.count_settled();
}

// `unsettled_` has one extra count until the call has its room, so that the reply cannot go early.
Gather::Gather(Worker& worker, wire::Tag tag, const wire::In<wire::Get>& get)
    : Request(worker, tag),
      targets_(get.items.size()),
      for_reply_(worker.tools().heap.promised(), targets_.size() * kReplyBytesForEach),
      unsettled_(targets_.size() + 1) {
  since_ = Verify::start_of_call(worker, get.verify);
  for (std::size_t i = 0; i < targets_.size(); ++i) targets_[i].ref = get.items[i];
}

void Gather::start() {
  if (const auto unpinned = unpinned_bytes_if_all_here()) {
    admission_.submit_local_read(*this, *unpinned);
  } else if (const auto needed = bytes_without_room(store_.capacity());
             needed > store_.capacity()) {
    return reject(no_room(worker_.tools(), needed));
  } else {
    admission_.submit_for_worker(*this, needed);
  }
  waits_for_room_ = ListHook<AllocationRequest>::is_linked();
  if (!waits_for_room_) return;
  enlist(worker_.tools().ticking, *this);
  open_slices();
}

std::optional<std::uint64_t> Gather::unpinned_bytes_if_all_here() const {
  std::uint64_t bytes = 0;
  for (const ReadTarget& target : targets_) {
    if (target.failure) continue;
    const Copy* copy = store_.find(target.ref.id);
    if (copy == nullptr || !copy->storage().has_room() || store_.is_moving(*copy)) return {};
    if (copy->host().pins == 0) bytes += copy->storage().extent.length;
  }
  return bytes;
}

// The bytes that the call still needs. A ref that is named twice counts twice, unless the sum is
// over `exact_above`: removing duplicates is costly, and matters only then.
std::uint64_t Gather::bytes_without_room(std::uint64_t exact_above) const {
  const auto total = [&](auto counts) {
    std::uint64_t bytes = 0;
    for (const ReadTarget& target : targets_) {
      if (target.needs_room() && counts(target.ref)) {
        bytes = Store::add_footprint(bytes, target.ref.size);
      }
    }
    return bytes;
  };
  const std::uint64_t at_most = total([](const Ref&) { return true; });
  if (at_most <= exact_above) return at_most;
  Set<ObjectId> seen;
  return total([&](const Ref& ref) { return seen.insert(ref.id).second; });
}

Allocated Gather::try_allocate() {
  const auto is_moving = [&](const ReadTarget& target) { return store_.is_moving(target.ref.id); };
  if (std::ranges::any_of(targets_, is_moving)) return behind_a_move();
  // What is here is pinned first, so that making room for the rest cannot evict it.
  for (ReadTarget& target : targets_) {
    if (!target.failure) target.copy = store_.pin(target.ref.id);
  }
  if (Allocated taken = take_room(); !taken) {
    for (ReadTarget& target : targets_) target.copy = {};
    for_views_.reduce_to(0);
    for (Slice& slice : slices_) monitor(slice);
    return taken;
  }
  waits_for_room_ = false;
  for (Slice& slice : slices_) begin(slice);
  open_slices();
  count_settled();
  return {};
}

Allocated Gather::take_room() {
  const std::uint64_t needed = bytes_without_room(store_.obtainable());
  is_lone_ = needed <= kLargestLoneRead;
  if (needed > store_.obtainable()) return short_of_bytes(needed - store_.obtainable());
  const auto absent = std::ranges::count_if(
      targets_, [](const ReadTarget& target) { return !target.failure && !target.copy; });
  if (!store_.make_entries(absent, HeapBudget::Use::kReading)) return short_of_heap();
  if (!for_views_.raise_to(targets_.size(), worker_.tools().heap)) return short_of_heap();
  for (ReadTarget& target : targets_) {
    if (target.failure || target.take_room(store_)) continue;
    return short_of_holes(needed, Layout(target.ref.size).footprint());
  }
  return {};
}

bool Gather::give_up() {
  waits_for_room_ = false;
  opened_ = targets_.size();
  reject_as_full(bytes_without_room(0));
  return true;
}

// A call leaves the line once the objects that it needed room for have failed.
void Gather::flush() {
  const bool has_failures = waits_for_room_ && unsettled_ <= targets_.size();
  if (has_failures && unpinned_bytes_if_all_here()) {
    ListHook<AllocationRequest>::unlink();
    if (!try_allocate()) admission_.queue(*this, Admission::Rank::kWorker);
  }
  slices_.remove_if([](const Slice& slice) { return slice.unsettled == 0; });
  open_slices();
}

// Since the last tick, a copy that is here may have been freed, and other calls may have given back
// heap.
void Gather::tick() {
  if (watchlist_) watchlist_->add_suspects();
  if (waits_for_room_) {
    for (Slice& slice : slices_) monitor(slice);
  }
  if (opened_ == targets_.size()) return;
  if (std::exchange(opened_at_tick_, opened_) == opened_) watch_all_nodes();
  enlist(worker_.tools().deferred, *this);
}

// Only a search learns an object's other holders. If each slice began to count their silence only
// then, the timeouts would add up.
void Gather::watch_all_nodes() {
  std::weak_ptr<Watchlist>& shared = worker_.tools().pace.all_nodes;
  all_nodes_ = shared.lock();
  if (all_nodes_) return;
  shared = all_nodes_ = std::make_shared<Watchlist>(transfer_, context_.now);
  for (const Address& node : context_.roster | std::views::take(wire::kMostNodes)) {
    all_nodes_->add_node(node);
    transfer_.detector().probe_now({transfer_.peers().id_of(node)});
  }
}

void Gather::open_slices() {
  Pace& pace = worker_.tools().pace;
  while (opened_ < targets_.size()) {
    if (pace.opened_in_round >= context_.settings.reads_in_slice && targets_.size() > kLeastSlice) {
      enlist(pace.next_round, *this);
      break;
    }
    const std::size_t count = size_of_next_slice();
    if (count == 0) break;
    pace.opened_in_round += count;
    Slice& slice = slices_.emplace_back(*this, std::exchange(opened_, opened_ + count), count);
    waits_for_room_ ? monitor(slice) : begin(slice);
    if (waits_for_room_) poll_if_late(slice);
  }
  if (opened_ < targets_.size() && !watchlist_) watch_the_rest();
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
      (waits_for_room_ ? 2 : 1);
  std::size_t count = std::min(settings.reads_in_slice - (opened_ % settings.reads_in_slice),
                               targets_.size() - opened_);
  for (;; count = std::max(count / 4, kLeastSlice)) {
    if (slices_.empty() && count <= kLeastSlice) return count;
    if (tools.pace.open_reads + count <= most_open &&
        tools.heap.take(count * kBytesForRead, HeapBudget::Use::kReading)) {
      return count;
    }
    if (!slices_.empty()) return 0;
  }
}

void Gather::watch_the_rest() {
  Watchlist& watchlist = watchlist_.emplace(transfer_, since_);
  const Ref* last = nullptr;
  for (const ReadTarget& target : targets_ | std::views::drop(opened_)) {
    const Ref& ref = target.ref;
    if (last == nullptr || ref.home != last->home || ref.id.owner != last->id.owner) {
      watchlist.add_object(ref);
    }
    last = &ref;
  }
  enlist(worker_.tools().ticking, *this);
}

void Gather::begin(Slice& slice) {
  for (Read& read : slice.reads) {
    if (read.failure) continue;
    read.copy = std::move(slice.target_of(read).copy);
    read.begin(slice);
  }
  transfer_.fetcher().start_together();
}

void Gather::monitor(Slice& slice) {
  for (Read& read : slice.reads) read.monitor(slice);
}

// A call in line opens more slices as earlier ones fail. If each then waited for its first poll,
// those waits would add up.
void Gather::poll_if_late(const Slice& slice) {
  if (context_.now < since_ + context_.length_of(Fetcher::kPollEvery)) return;
  for (const Read& read : slice.reads) {
    if (!read.failure) transfer_.fetcher().poll_now(read.ref.id);
  }
}

void Gather::count_settled() {
  if (--unsettled_ > 0) return;
  std::vector<wire::Outcome> outcomes;
  outcomes.reserve(targets_.size());
  for (ReadTarget& target : targets_) {
    const std::uint64_t offset = target.copy ? worker_.views().add(std::move(target.copy)) : 0;
    outcomes.push_back({offset, target.failure});
  }
  for_views_.reduce_to(0);
  reply<wire::Got>(outcomes);
}

Request::Pending Gather::pending() const {
  if (ListHook<AllocationRequest>::is_linked()) {
    return {"get", {WaitReason::Kind::kRoom}, targets_.size()};
  }
  if (slices_.empty()) return {"get", {WaitReason::Kind::kBudget}, unsettled_};
  const Slice& slice = slices_.front();
  std::size_t& skipped = slice.known_settled;
  while (skipped < slice.reads.size() && !slice.reads[skipped].wait_reason()) ++skipped;
  WaitReason worst;
  for (const Read& read :
       slice.reads | std::views::drop(skipped) | std::views::take(kMostExamined)) {
    worst.consider(read.wait_reason());
  }
  return {"get", worst, unsettled_};
}

}  // namespace plasmid
