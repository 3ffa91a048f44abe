#include "store/store.h"

#include <functional>

#include "base/check.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kShareOfLarge = 16;

}  // namespace

Copy* Store::find(const ObjectId& id) const {
  const auto owner = owners_.find(id.owner);
  return owner == owners_.end() ? nullptr : owner->second.copies.find(id.number);
}

Pin Store::pin(const ObjectId& id) {
  Copy* copy = find(id);
  return copy == nullptr ? Pin() : Pin(*this, *copy);
}

// One step: it may only shelter a copy. One that is also on disk loses nothing but its memory.
void Store::evict_coldest() {
  const Pin coldest(*this, *cache_.next(), Pin::NoUse{});
  if (!coldest->must_be_kept() && shelter_if_in_doubt(coldest)) return;
  cache_.on_evicted(*coldest);
  coldest->must_be_kept() ? unload(*coldest) : evict(*coldest);
}

void Store::mark_staged(Reservation& reservation) {
  reservation.staged_ = true;
  staged_bytes_ += reservation.extent_.length;
}

void Store::set_staged(Copy& copy, bool staged) {
  if (copy.staged == staged) return;
  copy.staged = staged;
  staged ? staged_bytes_ += copy.own.extent.length : staged_bytes_ -= copy.own.extent.length;
}

// It counts as an adopter, which keeps the copy alive even if that is dropped.
Staging::Staging(Store& store, const Pin& copy) : store_(&store), copy_(&*copy) {
  ++copy_->adopters;
  store.set_staged(*copy_, true);
}

Staging::~Staging() {
  if (copy_ == nullptr) return;
  const Pin last(*store_, *copy_, Pin::NoUse{});
  --copy_->adopters;
  store_->set_staged(*copy_, false);
}

ExpectedPrimary::ExpectedPrimary(Store& store, std::uint64_t footprint)
    : store_(store), footprint_(footprint) {
  store_.count_footprint(footprint_, 1);
}

ExpectedPrimary::~ExpectedPrimary() { store_.count_footprint(footprint_, -1); }

Copy& Store::add_to_table(const Ref& ref) {
  Holdings& holdings = owners_[ref.id.owner];
  if (holdings.copies.empty()) holdings.checked = losses_;
  holdings.owner = ref.id.owner;
  Copy& copy = holdings.copies.insert(ref.id.number, pool_.make());
  copy.id = ref.id;
  copy.size = ref.size & Copy::kSizeMask;
  copy.checksum = ref.checksum;
  holdings.bytes += copy.layout().footprint();
  ++objects_;
  return copy;
}

Pin Store::add(const Ref& ref, Reservation reservation) {
  Copy& copy = add_to_table(ref);
  copy.staged = reservation.staged_;
  give_room(copy, std::move(reservation));
  return {*this, copy};
}

Pin Store::add_whole(const Ref& ref, Bytes bytes) {
  std::optional<Reservation> reservation = reserve(ref.size);
  if (!reservation) return {};
  copy_bytes(bytes, reservation->extent().of(memory_));
  Pin copy = add(ref, std::move(*reservation));
  copy->mark_whole();
  return copy;
}

void Store::give_room(Copy& copy, Reservation reservation) {
  copy.own.extent = reservation.extent_;
  copy.own.held_since = reservation.held_since_;
  reservation.store_ = nullptr;
}

Pin Store::adopt(const Ref& ref, const Pin& source) {
  Copy& copy = add_to_table(ref);
  copy.adopt(source->host());
  return {*this, copy};
}

Pin Store::pin_or_add(const Ref& ref) {
  if (Pin here = pin(ref.id)) return here;
  std::optional<Reservation> reservation = reserve(ref.size);
  return reservation ? add(ref, std::move(*reservation)) : Pin();
}

void Store::make_primary(const Pin& copy) {
  if (copy->primary) return;
  Holdings& holdings = owners_.at(copy->id.owner);
  end_shelter(*copy);
  copy->primary = true;
  note_change(*copy);
  count_footprint(*copy, 1);
  copy->retained = false;
  count_primary(holdings, static_cast<std::int64_t>(copy->layout().footprint()));
}

// A dataset does not count, since datasets themselves see that they leave room to read back.
void Store::count_footprint(const Copy& primary, int change) {
  if (!primary.is_in_dataset()) count_footprint(primary.layout().footprint(), change);
}

void Store::count_footprint(std::uint64_t footprint, int change) {
  if (footprint < capacity() / kShareOfLarge) {
    small_primaries_bound_ = std::max(small_primaries_bound_, footprint);
  } else if ((large_primaries_[footprint] += change) == 0) {
    large_primaries_.erase(footprint);
  }
}

void Store::set_retained(Copy& copy, bool is_retained) {
  end_shelter(copy);
  copy.retained = is_retained;
}

void Store::count_primary(Holdings& holdings, std::int64_t bytes) {
  primary_bytes_ += bytes;
  holdings.primary_bytes += bytes;
  if (const JobId* job = find_in(job_of_, holdings.owner)) jobs_.at(*job).primary_bytes += bytes;
}

void Store::make_cache(const ObjectId& id) {
  if (demote(id)) let_go(id);
}

bool Store::demote(const ObjectId& id) {
  Copy* copy = find(id);
  if (copy == nullptr || !copy->primary) return false;
  copy->primary = false;
  copy->set_at_home(false);
  note_change(*copy);
  count_footprint(*copy, -1);
  copy->retained = true;
  count_primary(owners_.at(id.owner), -static_cast<std::int64_t>(copy->layout().footprint()));
  return true;
}

// A drain repeats this, and the end of each pin would pass for progress.
void Store::retain(const ObjectId& id) {
  Copy* found = find(id);
  if (found == nullptr || found->primary || found->retained || !found->is_visible()) return;
  const Pin copy(*this, *found, Pin::NoUse{});
  set_retained(*copy, true);
  note_change(*copy);
}

void Store::let_go(const ObjectId& id) {
  Copy* found = find(id);
  if (found == nullptr || !found->retained) return;
  const Pin copy(*this, *found, Pin::NoUse{});
  set_retained(*copy, false);
  note_change(*copy);
}

void Store::drop(Copy& copy, ErrorCode why, Proof proof) {
  if (copy.is_dropped()) return;
  // An unreadable primary comes back in the place of a replacement that has not arrived.
  if (copy.primary && auditor_ && (copy.is_visible() || !is_fetched_anew(copy)))
    auditor_(copy.id, proof);
  if (why == ErrorCode::kObjectFreed && copy.is_whole()) tombstones_.add(copy.id);
  const Pin last(*this, copy, Pin::NoUse{});
  remove_from_table(copy, why);
}

bool Store::drop_up_to(std::size_t count, OwnerId owner, ErrorCode why, Proof proof) {
  while (count > 0 && holds_any_of(owner)) {
    for (const std::uint64_t number : owners_.at(owner).copies.lowest(count)) {
      --count;
      // Dropping an adopted copy may already have removed the copy that it was adopted from.
      if (Copy* copy = find({owner, number})) drop(*copy, why, proof);
    }
  }
  return holds_any_of(owner);
}

// After this the copy is owned by its pins and adopters, and the last of them destroys it.
void Store::remove_from_table(Copy& copy, ErrorCode why) {
  note_change(copy);
  const auto owner = owners_.find(copy.id.owner);
  auto& copies = owner->second.copies;
  const std::uint64_t bytes = copy.layout().footprint();
  owner->second.bytes -= bytes;
  const bool was_sheltered = copy.sheltered;
  end_shelter(copy);
  copy.sheltered = was_sheltered;  // For its replacement, if any.
  if (copy.primary) count_footprint(copy, -1);
  if (copy.primary) count_primary(owner->second, -static_cast<std::int64_t>(bytes));
  copies.take(copy.id.number).release()->dropped = why;
  if (copies.empty()) owners_.erase(owner);
  --objects_;
  if (!fallbacks_.empty()) let_go_of_fallback(copy);
}

void Store::evict(Copy& copy) {
  evicted_.push_back(copy.id);
  remove_from_table(copy, ErrorCode::kObjectLost);
}

Pin Store::pin_idlest(std::uint64_t longest) {
  constexpr std::size_t kMostPassedOver = 1024;
  Copy* idlest = idle_.oldest_within(longest, kMostPassedOver);
  if (idlest == nullptr) idlest = idle_.oldest();
  return idlest == nullptr ? Pin() : Pin(*this, *idlest);
}

bool Store::find_room_for(const Pin& copy) {
  if (copy->storage().has_room()) return true;
  std::optional<Reservation> reservation = reserve(copy->size);
  if (!reservation) return false;
  if (copy->host().staged) mark_staged(*reservation);
  give_room(copy->host(), std::move(*reservation));
  return true;
}

void Store::unload(Copy& copy) {
  Copy& host = copy.host();
  host.unloaded = true;
  if (host.staged) staged_bytes_ -= host.own.extent.length;
  if (host.own.has_room()) release(std::exchange(host.own.extent, {}), host.own.held_since);
}

void Store::unspill(Copy& copy) {
  Storage& storage = copy.host().own;
  if (!storage.is_spilled()) return;
  freed_spill_ranges_.push_back(
      {std::exchange(storage.spilled_at, Storage::kNotSpilled), copy.layout().footprint()});
}

void Store::fall_back_on_disk(Copy& copy) {
  const Pin host(*this, copy.host());
  Pin new_host;
  for (const Pin& old : pin_sharers(*host)) {
    remove_from_table(*old, ErrorCode::kObjectCorrupt);
    const Pin replacement = add_replacement(*old, new_host);
    old->is_visible() ? replacement->mark_visible() : replacement->mark_whole();
    if (new_host) continue;
    replacement->own.spilled_at = std::exchange(host->own.spilled_at, Storage::kNotSpilled);
    replacement->unloaded = true;
    new_host = replacement;
  }
}

Pin Store::rehouse(const Pin& copy, const Pin& room) {
  remove_from_table(*copy, ErrorCode::kObjectCorrupt);
  Pin replacement = add_replacement(*copy, room);
  replacement->mark_visible();
  Copy& host = replacement->host();
  host.own.spilled_at = std::exchange(copy->host().own.spilled_at, Storage::kNotSpilled);
  host.unloaded = !room;
  return replacement;
}

// Other pins of the old copy may last until this read has ended, if they are its own gather's.
Pin Store::fetch_anew(const Pin& unreadable, bool is_being_read) {
  Storage& old = unreadable->own;
  const bool takes_over =
      old.has_room() && !is_being_read && unreadable->adopters == 0 && !unreadable->staged;
  std::optional<Reservation> reservation =
      takes_over ? Reservation(*this, std::exchange(old.extent, {}), old.held_since)
                 : reserve(unreadable->size);
  if (!reservation) return {};
  Pin replacement = fetch_anew_into({}, unreadable);
  give_room(*replacement, std::move(*reservation));
  return replacement;
}

Pin Store::fetch_anew_into(const Pin& room, const Pin& unreadable) {
  ++unreadable->host().adopters;
  remove_from_table(*unreadable, ErrorCode::kObjectCorrupt);
  Pin replacement = add_replacement(*unreadable, room);
  fallbacks_.emplace(&*replacement, &unreadable->host());
  return replacement;
}

void Store::let_go_of_fallback(Copy& copy) {
  const auto found = fallbacks_.find(&copy);
  if (found == fallbacks_.end()) return;
  const Pin fallback(*this, *found->second);
  fallbacks_.erase(found);
  --fallback->adopters;
  if (copy.is_visible() || copy.dropped == ErrorCode::kObjectFreed) return;
  add_replacement(copy, fallback)->mark_visible();
}

// Adds a copy that takes the place of `old` in the owner's records. Without a `source` it has no
// storage yet.
Pin Store::add_replacement(const Copy& old, const Pin& source) {
  const Ref ref{.id = old.id, .size = old.size, .checksum = old.checksum};
  Pin replacement = source ? adopt(ref, source) : Pin(*this, add_to_table(ref));
  if (!source && old.is_in_dataset()) replacement->mark_dataset_room();
  replacement->mark_live_at(old.live_at());
  replacement->set_recorded(old.is_recorded());
  replacement->set_at_home(old.is_at_home());
  if (old.was_pushed()) replacement->mark_pushed();
  set_retained(*replacement, old.retained);
  if (old.primary) make_primary(replacement);
  if (old.sheltered) {
    owners_.at(old.id.owner).checked = losses_ - 1;  // It may have been the owner's only copy.
    shelter_if_in_doubt(replacement);
  }
  return replacement;
}

// Pins all copies that share the storage of `host`. This scans the table, because it is needed only
// after damage and is not worth an index.
std::vector<Pin> Store::pin_sharers(Copy& host) {
  if (host.adopters == 0) return {Pin(*this, host)};
  std::vector<Pin> sharers;
  for (const auto& [owner, holdings] : owners_) {
    holdings.copies.for_each([&](std::uint64_t /*number*/, Copy& copy) {
      if (&copy.host() == &host) sharers.emplace_back(*this, copy);
    });
  }
  return sharers;
}

void Store::start(Tally& tally) {
  tally.since = begin_epoch();
  tally.bytes = tally.idle_bytes = 0;
  enlist(tallies_, tally);
}

void Store::count_pinned(Epoch held_since, std::int64_t bytes) {
  for (Tally& tally : tallies_) tally.bytes += held_since >= tally.since ? bytes : 0;
}

// A staged copy's memory comes back by itself, as that of a pin does.
void Store::count_idle(const Copy& copy, std::int64_t bytes) {
  idle_bytes_ += bytes;
  for (Tally& tally : tallies_) {
    if (copy.own.held_since >= tally.since) (copy.staged ? tally.bytes : tally.idle_bytes) += bytes;
  }
}

// Memory counts as taken anew by each use. A primary that is pinned only to be freed keeps its
// epoch, since that release is what a request may have been waiting for. See also
// set_reads_renew().
void Store::on_first_pin(Copy& copy, bool is_use) {
  if (copy.adopted_from() != nullptr && copy.adopted_from()->pins++ == 0)
    return on_first_pin(*copy.adopted_from(), is_use);
  if (!copy.is_linked()) return;
  copy.unlink();
  if (copy.is_idle()) {
    count_idle(copy, -static_cast<std::int64_t>(copy.own.extent.length));
  } else {
    cache_bytes_ -= copy.own.extent.length;
  }
  const bool renews = (is_use && reads_renew_) || !copy.is_idle();
  if (renews && !copy.staged) copy.own.held_since = epoch_;
  count_pinned(copy.own.held_since, static_cast<std::int64_t>(copy.own.extent.length));
}

void Store::on_last_unpin(Copy& copy) {
  copy.forget_hashes();
  if (copy.adopters == 0) set_staged(copy, false);
  // An unloaded copy may have been given an extent that was then not read into.
  if (copy.unloaded) unload(copy);
  if (!copy.is_dropped()) remove_if_useless(copy);
  if (!fallbacks_.empty()) let_go_of_fallback(copy);

  Copy* source = copy.adopted_from();
  if (copy.is_dropped() && copy.adopters == 0) {
    destroy(copy);
  } else if (source == nullptr) {
    add_to_lru(copy);
  }
  if (source != nullptr && --source->pins == 0) on_last_unpin(*source);
}

void Store::remove_if_useless(Copy& copy) {
  if (copy.staged) return;
  if (!copy.is_visible()) return remove_from_table(copy, ErrorCode::kCancelled);
  // A cache copy with no extent of its own is in no LRU list, so nothing else would ever evict it.
  if (copy.must_be_kept() || copy.own.has_room()) return;
  // A dataset's Image has looked at the doubt before it let go.
  is_in_doubt(copy) && !copy.is_in_dataset() ? shelter(copy) : evict(copy);
}

void Store::add_to_lru(Copy& copy) {
  if (!copy.own.has_room()) return on_disk_.add(copy);
  ++releases_;
  count_pinned(copy.own.held_since, -static_cast<std::int64_t>(copy.own.extent.length));
  if (copy.is_idle()) {
    idle_.add(copy);
    count_idle(copy, static_cast<std::int64_t>(copy.own.extent.length));
    // A staged copy keeps its epoch, so each vain attempt to spill it would pass for progress.
    if (!copy.staged) news_.unpinned = std::min(news_.unpinned, copy.own.held_since);
  } else {
    cache_.add(copy);
    cache_bytes_ += copy.own.extent.length;
    news_.released = std::min(news_.released, copy.own.held_since);
  }
}

void Store::destroy(Copy& copy) {
  const Pool<Copy>::Pointer unowned(&copy);
  if (copy.adopted_from() != nullptr) --copy.adopted_from()->adopters;
  if (copy.own.has_room()) release(copy.own.extent, copy.own.held_since);
  if (copy.own.is_spilled())
    freed_spill_ranges_.push_back({copy.own.spilled_at, copy.layout().footprint()});
}

void Store::release(const Reservation& reservation) {
  if (reservation.staged_) staged_bytes_ -= reservation.extent_.length;
  release(reservation.extent_, reservation.held_since_);
}

void Store::release(Extent extent, Epoch held_since) {
  if (pager_.is_alias(extent)) {
    pager_.release(extent);
  } else {
    allocator_.release(extent);
  }
  count_pinned(held_since, -static_cast<std::int64_t>(extent.length));
  ++releases_;
  news_.released = std::min(news_.released, held_since);
}

std::uint64_t Store::primary_bytes_of(OwnerId owner) const {
  const auto found = owners_.find(owner);
  return found == owners_.end() ? 0 : found->second.primary_bytes;
}

std::vector<Store::Share> Store::shares() const {
  std::vector<Share> all;
  all.reserve(owners_.size());
  for (const auto& [owner, holdings] : owners_) {
    all.push_back({owner, holdings.copies.size(), holdings.bytes, holdings.primary_bytes});
  }
  return all;
}

}  // namespace plasmid
