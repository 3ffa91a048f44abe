#include "store/copy.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/containers.h"
#include "base/units.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kMostRegions = 16384;
constexpr std::uint64_t kLeastRegion = 256 * kKiB;

}  // namespace

LruList::LruList(std::uint64_t capacity)
    : capacity_(capacity),
      shift_(std::countr_zero(std::bit_ceil(std::max(capacity / kMostRegions, kLeastRegion)))) {}

LruList::~LruList() {
  while (Copy* copy = oldest()) {
    copy->unlink();
    if (copy->is_dropped()) Pool<Copy>::Deleter()(copy);
  }
}

Copy* LruList::oldest() {
  for (; first_in_use_ < regions_.size(); ++first_in_use_) {
    if (!regions_[first_in_use_].empty()) return &regions_[first_in_use_].front();
  }
  return unindexed_.empty() ? nullptr : &unindexed_.front();
}

Copy* LruList::oldest_within(std::uint64_t bytes, std::size_t most) {
  for (std::size_t region = first_in_use_; region <= regions_.size(); ++region) {
    for (Copy& copy : region < regions_.size() ? regions_[region] : unindexed_) {
      if (most-- == 0) return nullptr;
      if (copy.layout().footprint() <= bytes) return &copy;
    }
  }
  return nullptr;
}

std::uint64_t LruList::index_oldest(std::uint64_t most) {
  std::uint64_t indexed = 0;
  for (; indexed < most && !unindexed_.empty(); ++indexed) index(unindexed_.front());
  return indexed;
}

void LruList::index(Copy& copy) {
  if (regions_.empty()) regions_.resize((capacity_ >> shift_) + 1);
  const std::size_t region = copy.own.extent.offset >> shift_;
  copy.unlink();
  regions_[region].push_back(copy);
  first_in_use_ = std::min(first_in_use_, region);
}

void LruList::collect_from(std::uint64_t offset, std::vector<Copy*>& copies) {
  check(offset <= capacity_, "copies are sought only within the store");
  if (regions_.empty()) return;
  for (Copy& copy : regions_[offset >> shift_]) {
    if (copy.own.extent.offset >= offset) copies.push_back(&copy);
  }
}

}  // namespace plasmid
