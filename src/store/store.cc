#include "store/store.h"

#include "base/check.h"

namespace plasmid {

Copy* Store::find(const ObjectId& id) const {
  const auto owner = owners_.find(id.owner);
  return owner == owners_.end() ? nullptr : find_stable(owner->second, id.number);
}

Pin Store::pin(const ObjectId& id) {
  Copy* copy = find(id);
  return copy == nullptr ? Pin() : Pin(*this, *copy);
}

std::optional<Space> Store::reserve(std::uint64_t size, std::uint64_t alignment) {
  const std::uint64_t bytes = Layout(size).footprint(alignment);
  if (bytes > obtainable()) return std::nullopt;
  while (true) {
    if (auto extent = allocator_.allocate(bytes, alignment)) return Space(*this, *extent);
    if (cache_.empty()) return std::nullopt;
    evicted_.push_back(cache_.front().id);
    drop(cache_.front(), ErrorCode::kObjectLost);
  }
}

Pin Store::add(const Ref& ref, Space space) {
  auto& copy = owners_[ref.id.owner][ref.id.number];
  check(copy == nullptr, "a store has one copy of an object");
  copy = std::make_unique<Copy>();
  copy->id = ref.id;
  copy->size = ref.size;
  copy->checksum = ref.checksum;
  copy->extent = space.extent_;
  space.store_ = nullptr;
  ++objects_;
  return {*this, *copy};
}

Pin Store::pin_or_add(const Ref& ref) {
  if (Pin here = pin(ref.id)) return here;
  std::optional<Space> space = reserve(ref.size);
  return space ? add(ref, std::move(*space)) : Pin();
}

void Store::make_primary(const Pin& copy) {
  if (!std::exchange(copy->primary, true)) primary_bytes_ += copy->extent.length;
}

void Store::make_cache(const Pin& copy) {
  if (std::exchange(copy->primary, false)) primary_bytes_ -= copy->extent.length;
}

void Store::drop(Copy& copy, ErrorCode why) {
  if (copy.is_dropped()) return;
  const auto owner = owners_.find(copy.id.owner);
  const auto entry = owner->second.find(copy.id.number);
  std::unique_ptr<Copy> taken = std::move(entry->second);
  owner->second.erase(entry);
  if (owner->second.empty()) owners_.erase(owner);
  retire(std::move(taken), why);
}

void Store::drop_all_of(OwnerId owner, ErrorCode why) {
  auto* copies = find_in(owners_, owner);
  if (copies == nullptr) return;
  for (auto& [number, copy] : *copies) retire(std::move(copy), why);
  owners_.erase(owner);
}

void Store::retire(std::unique_ptr<Copy> copy, ErrorCode why) {
  --objects_;
  if (copy->primary) primary_bytes_ -= copy->extent.length;
  if (copy->is_linked()) cache_bytes_ -= copy->extent.length;
  if (copy->pins == 0) return release(copy->extent);
  copy.release()->dropped = why;  // Its pins own it now.
}

void Store::on_first_pin(Copy& copy) {
  if (!copy.is_linked()) return;
  copy.unlink();
  cache_bytes_ -= copy.extent.length;
}

void Store::on_last_unpin(Copy& copy) {
  if (copy.is_dropped()) {
    const std::unique_ptr<Copy> unowned(&copy);
    release(copy.extent);
  } else if (!copy.is_visible()) {
    drop(copy, ErrorCode::kCancelled);
  } else if (!copy.primary) {
    cache_.push_back(copy);
    cache_bytes_ += copy.extent.length;
    ++releases_;
  }
}

void Store::release(Extent extent) {
  allocator_.release(extent);
  ++releases_;
}

}  // namespace plasmid
