#include "store/store.h"

#include <functional>

#include "base/check.h"

namespace plasmid {

// A dropped copy that still has adopters belongs to the list that it is in.
Store::~Store() {
  for (List<Copy>* list : {&cache_, &idle_, &on_disk_}) {
    list->clear_and_dispose([](Copy* copy) {
      if (copy->is_dropped()) Pool<Copy>::Deleter()(copy);
    });
  }
}

Copy* Store::find(const ObjectId& id) const {
  const auto owner = owners_.find(id.owner);
  const auto* copy = owner == owners_.end() ? nullptr : owner->second.copies.find(id.number);
  return copy == nullptr ? nullptr : copy->get();
}

Pin Store::pin(const ObjectId& id) {
  Copy* copy = find(id);
  return copy == nullptr ? Pin() : Pin(*this, *copy);
}

template <class Allocate>
std::optional<Space> Store::reserve_by(std::uint64_t bytes, Allocate allocate) {
  while (bytes <= obtainable()) {
    if (const std::optional<Extent> extent = allocate()) return Space(*this, *extent, era_);
    if (cache_.empty() || files_.refilling() > 0) break;
    evict_coldest();
  }
  return std::nullopt;
}

std::optional<Space> Store::reserve(std::uint64_t size, std::uint64_t alignment) {
  const std::uint64_t bytes = Layout(size).footprint(alignment);
  return reserve_by(bytes, [&] { return allocator_.allocate(bytes, alignment); });
}

std::optional<Space> Store::reserve_file(std::uint64_t size) {
  return reserve_by(files_.length_for(size), [&] { return files_.allocate(size); });
}

std::optional<Space> Store::reserve_if_cheap(std::uint64_t bytes) {
  for (const std::uint64_t spared = cache_bytes_ - std::min(cache_bytes_, 2 * bytes);;) {
    if (const auto extent = allocator_.allocate(bytes)) return Space(*this, *extent, era_);
    if (cache_bytes_ <= spared) return std::nullopt;
    evict_coldest();
  }
}

void Store::evict_toward(std::uint64_t bytes) {
  while (!cache_.empty() && capacity() - used() + files_.refilling() < bytes) evict_coldest();
}

void Store::evict_coldest() {
  const Pin coldest(*this, cache_.front());
  coldest->must_be_kept() ? unload(*coldest) : evict(*coldest);
}

void Store::on_refilled(Extent room) {
  files_.on_refilled(room);
  ++releases_;
}

void Store::mark_staged(Space& space) {
  space.staged_ = true;
  staged_bytes_ += space.extent_.length;
}

Copy& Store::enter(const Ref& ref) {
  auto& copy = owners_[ref.id.owner].copies[ref.id.number];
  check(copy == nullptr, "a store has one copy of an object");
  copy = pool_.make();
  copy->id = ref.id;
  copy->size = ref.size;
  copy->checksum = ref.checksum;
  copy->is_file = ref.is_file();
  ++objects_;
  return *copy;
}

Pin Store::add(const Ref& ref, Space space) {
  Copy& copy = enter(ref);
  copy.own.extent = space.extent_;
  copy.own.held_since = space.held_since_;
  copy.staged = space.staged_;
  space.store_ = nullptr;
  return {*this, copy};
}

Pin Store::adopt(const Ref& ref, const Pin& source) {
  Copy& copy = enter(ref);
  copy.stage = Copy::Stage::kWhole;
  copy.lender = &source->host();
  ++copy.lender->adopters;
  return {*this, copy};
}

Pin Store::pin_or_add(const Ref& ref) {
  if (Pin here = pin(ref.id)) return here;
  std::optional<Space> space = ref.is_file() ? reserve_file(ref.size) : reserve(ref.size);
  return space ? add(ref, std::move(*space)) : Pin();
}

void Store::make_primary(const Pin& copy) {
  if (std::exchange(copy->primary, true)) return;
  const std::uint64_t bytes = copy->layout().footprint();
  primary_bytes_ += bytes;
  owners_.at(copy->id.owner).primary_bytes += bytes;
}

void Store::make_cache(const Pin& copy) {
  if (!std::exchange(copy->primary, false)) return;
  const std::uint64_t bytes = copy->layout().footprint();
  primary_bytes_ -= bytes;
  owners_.at(copy->id.owner).primary_bytes -= bytes;
}

void Store::drop(Copy& copy, ErrorCode why) {
  if (copy.is_dropped()) return;
  const Pin last(*this, copy);
  strike(copy, why);
}

bool Store::drop_up_to(std::size_t count, OwnerId owner, ErrorCode why) {
  while (count > 0 && holds_any_of(owner)) {
    for (const std::uint64_t number : owners_.at(owner).copies.lowest(count)) {
      --count;
      // The end of one copy can be the end of its lender.
      if (Copy* copy = find({owner, number})) drop(*copy, why);
    }
  }
  return holds_any_of(owner);
}

// Takes it out of the table. From here on it belongs to its pins and adopters.
void Store::strike(Copy& copy, ErrorCode why) {
  const auto owner = owners_.find(copy.id.owner);
  auto& [copies, primary_bytes] = owner->second;
  if (copy.primary) {
    const std::uint64_t bytes = copy.layout().footprint();
    primary_bytes -= bytes;
    primary_bytes_ -= bytes;
  }
  copies.at(copy.id.number).release()->dropped = why;
  copies.erase(copy.id.number);
  if (copies.empty()) owners_.erase(owner);
  --objects_;
}

void Store::evict(Copy& copy) {
  evicted_.push_back(copy.id);
  strike(copy, ErrorCode::kObjectLost);
}

Pin Store::pin_idlest() { return idle_.empty() ? Pin() : Pin(*this, idle_.front()); }

bool Store::find_room_for(const Pin& copy) {
  if (copy->storage().has_room()) return true;
  std::optional<Space> space = copy->is_file ? reserve_file(copy->size) : reserve(copy->size);
  if (!space) return false;
  copy->host().own.extent = space->extent_;
  copy->host().own.held_since = era_;
  space->store_ = nullptr;
  return true;
}

void Store::unload(Copy& copy) {
  Copy& host = copy.host();
  host.unloaded = true;
  if (host.own.has_room()) release(std::exchange(host.own.extent, {}), host.own.held_since);
}

void Store::fall_back_on_disk(Copy& copy) {
  const Pin host(*this, copy.host());
  Pin new_host;
  for (const Pin& old : pin_sharers(*host)) {
    strike(*old, ErrorCode::kObjectCorrupt);
    const Ref ref{.id = old->id, .size = old->size, .checksum = old->checksum};
    const Pin heir = new_host ? adopt(ref, new_host) : Pin(*this, enter(ref));
    heir->stage = old->stage;
    heir->vouched = old->vouched;
    heir->recorded = old->recorded;
    if (old->primary) make_primary(heir);
    if (new_host) continue;
    heir->own.spilled_at = std::exchange(host->own.spilled_at, Storage::kNotSpilled);
    heir->unloaded = true;
    new_host = heir;
  }
}

// The copies in the table that use its storage. Nothing lists adopters, since only damage asks.
std::vector<Pin> Store::pin_sharers(Copy& host) {
  if (host.adopters == 0) return {Pin(*this, host)};
  std::vector<Pin> sharers;
  for (const auto& [owner, holdings] : owners_) {
    holdings.copies.for_each([&](std::uint64_t /*number*/, const Pool<Copy>::Pointer& copy) {
      if (&copy->host() == &host) sharers.emplace_back(*this, *copy);
    });
  }
  return sharers;
}

void Store::on_first_pin(Copy& copy) {
  if (copy.lender != nullptr && copy.lender->pins++ == 0) return on_first_pin(*copy.lender);
  if (!copy.is_linked()) return;
  copy.unlink();
  if (copy.must_be_kept() && !copy.own.is_spilled()) {
    idle_bytes_ -= copy.own.extent.length;
  } else {
    cache_bytes_ -= copy.own.extent.length;
    copy.own.held_since = era_;
  }
}

void Store::on_last_unpin(Copy& copy) {
  if (std::exchange(copy.staged, false)) staged_bytes_ -= copy.own.extent.length;
  if (copy.unloaded) unload(copy);  // It was given room, and then not read.
  if (!copy.is_dropped() && !copy.is_visible()) strike(copy, ErrorCode::kCancelled);
  // Without memory of its own, it would be cache that nothing ever evicts.
  if (!copy.is_dropped() && !copy.must_be_kept() && !copy.own.has_room()) evict(copy);

  Copy* lender = copy.lender;
  if (copy.is_dropped() && copy.adopters == 0) {
    destroy(copy);
  } else if (lender == nullptr) {
    shelve(copy);
  }
  if (lender != nullptr && --lender->pins == 0) on_last_unpin(*lender);
}

void Store::shelve(Copy& copy) {
  if (!copy.own.has_room()) return on_disk_.push_back(copy);
  ++releases_;
  if (copy.must_be_kept() && !copy.own.is_spilled()) {
    idle_.push_back(copy);
    idle_bytes_ += copy.own.extent.length;
  } else {
    cache_.push_back(copy);
    cache_bytes_ += copy.own.extent.length;
    news_.released = std::min(news_.released, copy.own.held_since);
  }
}

void Store::destroy(Copy& copy) {
  const Pool<Copy>::Pointer unowned(&copy);
  if (copy.lender != nullptr) --copy.lender->adopters;
  if (copy.own.has_room()) release(copy.own.extent, copy.own.held_since);
  if (copy.own.is_spilled()) unspilled_.push_back({copy.own.spilled_at, copy.layout().footprint()});
}

void Store::release(const Space& space) {
  if (space.staged_) staged_bytes_ -= space.extent_.length;
  release(space.extent_, space.held_since_);
}

void Store::release(Extent extent, Era held_since) {
  if (!files_.begin_refill(extent)) allocator_.release(extent);
  ++releases_;
  news_.released = std::min(news_.released, held_since);
}

std::uint64_t Store::primary_bytes_of(OwnerId owner) const {
  const auto found = owners_.find(owner);
  return found == owners_.end() ? 0 : found->second.primary_bytes;
}

std::vector<std::pair<std::uint64_t, OwnerId>> Store::largest_owners(std::size_t count) const {
  std::vector<std::pair<std::uint64_t, OwnerId>> largest;
  for (const auto& [owner, holdings] : owners_) {
    if (holdings.primary_bytes > 0) largest.emplace_back(holdings.primary_bytes, owner);
  }
  std::ranges::sort(largest, std::greater());
  largest.resize(std::min(count, largest.size()));
  return largest;
}

}  // namespace plasmid
