#include "core/views.h"

namespace plasmid {
namespace {

constexpr std::size_t kLargestTableKept = 4096;

}  // namespace

std::uint64_t Views::add(Pin copy) {
  const auto [offset, length] = copy->storage().extent;
  Viewed& viewed = by_offset_[offset];
  viewed.copy = std::move(copy);
  if (viewed.views++ == 0) bytes_ += length;
  return offset;
}

bool Views::release(std::span<const std::uint64_t> offsets) {
  for (const std::uint64_t offset : offsets) {
    const auto viewed = by_offset_.find(offset);
    if (viewed == by_offset_.end()) return false;
    if (--viewed->second.views > 0) continue;
    bytes_ -= viewed->second.copy->storage().extent.length;
    by_offset_.erase(viewed);
  }
  if (by_offset_.empty() && by_offset_.bucket_count() > kLargestTableKept) {
    by_offset_ = decltype(by_offset_)();
  }
  return true;
}

const Pin* Views::find(std::uint64_t offset) {
  const Viewed* viewed = find_in(by_offset_, offset);
  return viewed == nullptr ? nullptr : &viewed->copy;
}

}  // namespace plasmid
