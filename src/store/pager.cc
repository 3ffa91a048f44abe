#include "store/pager.h"

#include <algorithm>
#include <functional>

#include "base/check.h"

namespace plasmid {
namespace {

constexpr std::size_t kMostMappings = 56'000;
// Of all paged objects. A worker may read them all, and has mappings of its own.
constexpr std::size_t kMostExtents = 24'576;
constexpr std::size_t kExtentsInStep = 512;
constexpr std::uint64_t kUnmappedInStep = 64 * kMiB;
constexpr int kMostStepsUnclaimed = 500;  // Its call has then been cancelled, or is outranked.

}  // namespace

void Pager::open(const Space& space) {
  check(space.first_alias % kHugePage == 0 && space.first_alias >= holes_.capacity(),
        "aliases begin on a huge page beyond the store");
  space_ = space;
  if (space.memory.size() > space.first_alias)
    aliases_.emplace(space.memory.size() - space.first_alias);
}

std::size_t Pager::spare_mappings() const {
  return kMostMappings - std::min(kMostMappings, mappings() + retired_extents_);
}

// Empty if `most` extents are too few.
std::vector<Extent> Pager::choose(std::uint64_t length, std::size_t most) const {
  std::vector<Extent> chosen;
  std::vector<Extent> small_pages;
  std::uint64_t huge_bytes = 0;
  std::uint64_t bytes = 0;
  for (auto hole = holes_.largest_hole(); hole; hole = holes_.next_smaller_hole(*hole)) {
    const std::size_t count = chosen.size() + small_pages.size();
    if (count >= most || bytes + ((most - count) * hole->length) < length) break;
    if (hole->length < page() || (hole->length < kHugePage ? bytes : huge_bytes) >= length) break;
    const Extent pages = whole_pages(*hole, page());
    Extent huge = whole_huge_pages(pages);
    huge.length > 0 ? chosen.push_back(huge) : void(huge.offset = pages.offset);
    for (const Extent edge : {Extent{pages.offset, huge.offset - pages.offset},
                              Extent{huge.end(), pages.end() - huge.end()}}) {
      if (edge.length > 0) small_pages.push_back(edge);
    }
    if (pages.length == 0) --most;  // Or a million such holes would all be looked at.
    huge_bytes += huge.length;
    bytes += pages.length;
  }
  if (bytes < length) return {};
  std::ranges::sort(small_pages, std::greater(),
                    [](Extent extent) { return std::pair(extent.length, extent.offset); });
  chosen.insert(chosen.end(), small_pages.begin(), small_pages.end());
  while (bytes - chosen.back().length >= length) {
    bytes -= chosen.back().length;
    chosen.pop_back();
  }
  chosen.back().length -= bytes - length;
  return chosen;
}

std::optional<Extent> Pager::allocate(std::uint64_t length, bool is_large) {
  if (!aliases_) return std::nullopt;
  if (prepared_ && prepared_->alias.length == length) {
    const Prepared room = *prepared_;
    if (room.mapped < length) return std::nullopt;
    prepared_.reset();
    may_prepare_ = false;
    return room.alias;
  }
  const std::size_t limit = is_large ? kMostExtents : kMostExtents / 3;
  const std::vector<Extent> extents =
      choose(length, std::min(spare_mappings(), (limit - std::min(limit, table_.size())) / 2));
  if (extents.empty()) return std::nullopt;
  const std::uint64_t alignment = length >= kHugePage ? kHugePage : page();
  std::optional<Extent> place;
  while (!(place = aliases_->allocate(round_up(length, page()), alignment))) {
    if (retired_.empty()) return std::nullopt;
    unmap_some();
  }
  Prepared room{{space_.first_alias + place->offset, length}};
  for (const Extent extent : extents) holes_.take(extent);
  table_.add(room.alias.offset, extents);
  ++other_mappings_;
  if (space_.mapper == nullptr) return room.alias;
  if (extents.size() > kExtentsInStep && may_prepare_ && !prepared_ && !is_refused_) {
    prepared_ = room;
    return std::nullopt;
  }
  is_refused_ = !map_more(room, extents.size());
  if (!is_refused_) return room.alias;
  release(room.alias);
  return std::nullopt;
}

bool Pager::map_more(Prepared& room, std::size_t most) {
  Extent part{room.alias.offset + room.mapped, room.alias.length - room.mapped};
  const Extents rest = table_.in_file(part);
  const std::span extents(rest.data(), std::min(rest.size(), most));
  part.length = 0;
  for (const Extent extent : extents) part.length += extent.length;
  room.mapped += part.length;
  return space_.mapper->map(part, extents);
}

// Nothing reads or writes through a retired alias, so its pages can have new objects at once.
void Pager::release(Extent alias) {
  const Extents extents = table_.in_file(alias);
  for (const Extent extent : extents) holes_.release(extent);
  table_.remove(alias);
  --other_mappings_;
  retired_extents_ += extents.size();
  retired_.push_front({alias.offset, round_up(alias.length, page())});
  if (alias.length <= kUnmappedInStep) {
    retired_extents_ -= extents.size();
    unmap_some();
  }
}

void Pager::unmap_some() {
  Extent& rest = retired_.front();
  const Extent part{rest.offset, std::min(rest.length, kUnmappedInStep)};
  if (space_.mapper != nullptr) space_.mapper->unmap(part);
  if (aliases_) aliases_->release({part.offset - space_.first_alias, part.length});
  rest = {part.end(), rest.length - part.length};
  if (rest.length == 0) retired_.pop_front();
  if (retired_.empty()) retired_extents_ = 0;
}

bool Pager::abandon() {
  if (prepared_) release(prepared_->alias);
  return std::exchange(prepared_, {}).has_value();
}

void Pager::step() {
  may_prepare_ = true;
  if (prepared_ && ++prepared_->steps > kMostStepsUnclaimed) abandon();
  if (prepared_ && prepared_->mapped < prepared_->alias.length) {
    if (map_more(*prepared_, kExtentsInStep)) return;
    abandon();
    is_refused_ = true;
  } else if (!retired_.empty()) {
    unmap_some();
  }
}

}  // namespace plasmid
