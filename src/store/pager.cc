#include "store/pager.h"

#include <algorithm>
#include <functional>

#include "base/check.h"

namespace plasmid {
namespace {

constexpr std::size_t kMostMappings = 56'000;
// Of all paged objects. A worker may read them all, and has mappings of its own.
constexpr std::size_t kMostExtents = 24'576;
constexpr std::size_t kMostExtentsOfOne = 4096;  // The node pauses for a few microseconds each.

}  // namespace

void Pager::open(const Space& space) {
  check(space.first_alias % kHugePage == 0 && space.first_alias >= holes_.capacity(),
        "aliases begin on a huge page beyond the store");
  space_ = space;
  if (space.memory.size() > space.first_alias)
    aliases_.emplace(space.memory.size() - space.first_alias);
}

std::size_t Pager::spare_mappings() const {
  return kMostMappings - std::min(kMostMappings, mappings());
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
  const std::size_t limit = is_large ? kMostExtents : kMostExtents / 3;
  const std::vector<Extent> extents =
      choose(length, std::min({kMostExtentsOfOne, spare_mappings(),
                               (limit - std::min(limit, table_.size())) / 2}));
  if (extents.empty()) return std::nullopt;
  const auto place =
      aliases_->allocate(round_up(length, page()), length >= kHugePage ? kHugePage : page());
  if (!place) return std::nullopt;
  const Extent alias{space_.first_alias + place->offset, length};
  if (space_.mapper != nullptr && !space_.mapper->map(alias, extents)) {
    aliases_->release(*place);
    return std::nullopt;
  }
  for (const Extent extent : extents) holes_.take(extent);
  table_.add(alias.offset, extents);
  ++other_mappings_;
  return alias;
}

void Pager::release(Extent alias) {
  if (space_.mapper != nullptr) space_.mapper->unmap(alias);
  for (const Extent extent : table_.in_file(alias)) holes_.release(extent);
  table_.remove(alias);
  --other_mappings_;
  aliases_->release({alias.offset - space_.first_alias, round_up(alias.length, page())});
}

}  // namespace plasmid
