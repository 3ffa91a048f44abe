#include "requests/put/drafts.h"

#include <algorithm>

#include "requests/put/scatter.h"
#include "requests/store_full.h"

namespace plasmid {
namespace {

// Its Reservation, its offset in the reply, and its ref in the seal.
constexpr std::uint64_t kBytesForDraft = sizeof(Reservation) + sizeof(wire::Outcome) + sizeof(Ref);
constexpr std::uint64_t kBytesInPush = 150;

}  // namespace

Drafts::Drafts(Worker& worker, wire::Tag tag, const wire::In<wire::Allocate>& allocate)
    : Request(worker, tag),
      sizes_(allocate.items.begin(), allocate.items.end()),
      page_size_(std::max(allocate.page_size, kGranule)),
      scatter_(allocate.scatter),
      staged_bytes_(allocate.staged_bytes),
      staged_(allocate.staged != 0),
      some_stay_(allocate.staged < sizes_.size()),
      is_in_job_(allocate.job != JobId{}) {
  set_alignment(kGranule);
}

void Drafts::set_alignment(std::uint64_t alignment) {
  if (std::exchange(alignment_, alignment) == alignment) return;
  needed_ = 0;
  for (const std::uint64_t size : sizes_) {
    needed_ = Store::add_footprint(needed_, size, alignment_);
  }
}

// Only a draft that asked for pages of its own is mapped for the program.
Drafts::~Drafts() {
  for (Reservation& space : take_rooms()) {
    if (page_size_ % kPage == 0) worker_.tools().links.recycle(std::move(space));
  }
}

std::vector<Reservation> Drafts::take_rooms() {
  if (second_room_ && !spaces_.empty()) worker_.note_use_of(second_room_->extent(), false);
  for (const Reservation& space : spaces_) worker_.note_use_of(space.extent(), false);
  return std::exchange(spaces_, {});
}

void Drafts::start() {
  if (needed_ > store_.capacity()) return reject_as_full(needed_);
  // The seal enforces the quota. This early check saves writing objects of which none could fit.
  const std::uint64_t least = sizes_.empty() ? 0 : std::ranges::min(sizes_);
  if (!staged_ && !is_in_job_ && !store_.is_within_quota(worker_.id(), least)) {
    return reject(over_quota(worker_.tools(), worker_.id(), least));
  }
  auto* scatter = worker_.find_request<Scatter>(scatter_);
  // Its Scatter found no heap, and without that nothing would watch its destinations.
  if (scatter == nullptr && scatter_ != 0) return reject(no_heap(worker_.tools()));
  scatter != nullptr ? scatter->add(*this) : ask_for_extents(false);
}

void Drafts::ask_for_extents(bool is_booked) {
  waits_for_booking_ = false;
  if (is_booked) transfer_.bookings().charge(charge_, staying_bytes());
  if (staged_) return admission_.submit(*this, Admission::Rank::kStaging);
  admission_.submit_for_worker(*this, needed_);
}

// Staged drafts must leave as much memory obtainable as staging takes. If staging could fill the
// store, two nodes that scatter to each other would have no room to receive. But stalled calls can
// take all of that share, so one that is sending nothing need leave only a third for a small batch.
// A call books room to stage one batch. Its further batches must leave all that is booked.
std::uint64_t Drafts::wanted(const Scatter* scatter) const {
  constexpr std::uint64_t kSmallShare = 16;
  const std::uint64_t to_save = some_stay_ ? admission_.with_headroom(needed_) : needed_;
  const std::uint64_t staged = store_.staged_bytes();
  if (!staged_ || staged == 0) return to_save;
  const bool is_favoured =
      scatter != nullptr && !scatter->is_sending() && needed_ <= store_.capacity() / kSmallShare;
  const bool is_further = scatter != nullptr && !scatter->is_first(*this);
  return std::max({to_save, (is_favoured ? staged / 3 : staged) + 2 * needed_,
                   is_further ? transfer_.bookings().booked_memory() + needed_ : 0});
}

Allocated Drafts::try_allocate() {
  // Whole pages are not worth a wait, and to align them can take a page more.
  set_alignment(page_size_);
  if (admission_.with_headroom(needed_ + page_size_) > admission_.obtainable_within_limit())
    set_alignment(kGranule);
  Bookings& bookings = transfer_.bookings();
  if (const std::uint64_t lacking = charge_ ? 0 : bookings.overdraft(needed_)) {
    return short_of_bytes(lacking);
  }
  const std::uint64_t bytes = wanted(worker_.find_request<Scatter>(scatter_));
  if (bytes > store_.obtainable()) return short_of_bytes(bytes - store_.obtainable());
  // The entries are made at the seal. A staged object also takes a place in a push.
  const std::uint64_t for_pushes = staged_ ? sizes_.size() * kBytesInPush : 0;
  const auto use = some_stay_ ? HeapBudget::Use::kSaving : HeapBudget::Use::kReading;
  if (!store_.make_entries(sizes_.size(), use, for_pushes + sizes_.size() * kBytesForDraft)) {
    return short_of_heap();
  }
  std::vector<Reservation> spaces;
  std::vector<wire::Outcome> offsets;
  spaces.reserve(sizes_.size());
  offsets.reserve(sizes_.size());
  // They all leave soon and in about this order, so their holes join at once.
  const bool is_run = !some_stay_ && sizes_.size() > 1 && alignment_ == kGranule;
  std::optional<Reservation> run = is_run ? store_.reserve_hole(needed_) : std::nullopt;
  for (const std::uint64_t size : sizes_) {
    std::optional<Reservation> space =
        run ? run->take_front(Layout(size).footprint()) : store_.reserve(size, alignment_);
    if (!space)
      return short_of_holes(needed_ + alignment_ - kGranule, Layout(size).footprint(alignment_));
    if (staged_) store_.mark_staged(*space);
    offsets.push_back({space->extent().offset});
    spaces.push_back(std::move(*space));
  }
  spaces_ = std::move(spaces);
  for (const Reservation& space : spaces_) worker_.note_use_of(space.extent(), true);
  if (some_stay_) largest_.emplace(store_, Layout(std::ranges::max(sizes_)).footprint());
  bookings.charge(charge_, staying_bytes());
  for_seal_.emplace(worker_.tools().heap.promised(),
                    for_pushes + sizes_.size() * (Store::kCopyBytes + Store::kIndexBytes));
  wire::append(outbox(), wire::Done{tag_}, offsets);
  return {};
}

void Drafts::refuse(const Failure& failure) {
  ListHook<AllocationRequest>::unlink();
  reply<wire::Done>(std::vector(sizes_.size(), wire::Outcome{0, failure}));
}

Time Drafts::since() const {
  const auto* scatter = worker_.find_request<Scatter>(scatter_);
  return scatter != nullptr ? scatter->since() : context_.now;
}

bool Drafts::give_up() {
  reject_as_full(needed_);
  return true;
}

bool Drafts::renew(Extent pages) {
  if (spaces_.size() != 1 || Renewal::is_linked() || second_room_) return false;
  const AliasTable& aliases = store_.pager().table();
  const Extent own = aliases.huge_pages_of(spaces_.front().extent());
  const Extent mapped = aliases.huge_pages_of({spaces_.front().extent().offset, sizes_.front()});
  if (pages.length > wire::Renew::kSlice && pages.offset == mapped.offset &&
      pages.length == mapped.length) {
    give_second_room();
    return true;
  }
  if (pages.length == 0 || pages.length > wire::Renew::kMostSlices * wire::Renew::kSlice ||
      pages.offset < own.offset || pages.offset >= own.end() || pages.end() > own.end() ||
      whole_huge_pages(pages).length != pages.length) {
    return false;
  }
  renewing_ = pages;
  worker_.tools().links.renew(*this);
  return true;
}

// It passes no call that waits. It may evict the coldest half of the cache, for which the first
// room is soon free.
void Drafts::give_second_room() {
  const std::uint64_t bytes = Layout(sizes_.front()).footprint();
  if (!admission_.idle() ||
      admission_.with_headroom(bytes) > store_.obtainable() - (store_.cache_bytes() / 2)) {
    return on_renewed(false);
  }
  auto room = store_.reserve(sizes_.front());
  if (!room && store_.has_more_to_evict()) {
    return wire::append(outbox(), wire::Done{tag_},
                        std::array{wire::Outcome{0, {ErrorCode::kTimeout}}});
  }
  if (!room) return on_renewed(false);
  const Extent extent = second_room_.emplace(std::move(*room)).extent();
  worker_.note_use_of(extent, true);
  wire::append(outbox(), wire::Done{tag_}, std::array{wire::Outcome{extent.offset}});
}

void Drafts::on_renewed(bool has_pages) {
  wire::Outcome outcome{};
  if (!has_pages) outcome.failure = {ErrorCode::kStoreFull, Cause::kNoRoom, context_.settings.self};
  wire::append(outbox(), wire::Done{tag_}, std::span(&outcome, 1));
}

std::optional<std::vector<Pin>> Drafts::seal(std::span<const Ref> refs) {
  if (refs.empty() || refs.size() != spaces_.size()) return std::nullopt;
  std::vector<Reservation> spaces = take_rooms();
  if (second_room_) {
    worker_.tools().links.recycle(std::move(spaces.back()));
    spaces.pop_back();
    spaces.push_back(std::move(*second_room_));
  }
  std::vector<Pin> copies;
  copies.reserve(refs.size());
  for (const Ref& ref : refs) {
    const std::size_t index = copies.size();
    if ((ref.id.owner != worker_.id() && !ref.is_of_job()) ||
        ref.owner_node != context_.settings.self || ref.size != sizes_[index] ||
        store_.find(ref.id) != nullptr) {
      return std::nullopt;
    }
    const Pin& copy = copies.emplace_back(store_.add(ref, std::move(spaces[index])));
    copy->mark_whole();
    copy->mark_live_at(context_.now);
  }
  return copies;
}

Request::Pending Drafts::pending() const {
  if (waits_for_room())
    return {staged_ ? "scatter" : "put", {WaitReason::Kind::kRoom}, sizes_.size()};
  return {.draft_bytes = needed_};
}

}  // namespace plasmid
