#include "base/alias_table.h"

#include "base/layout.h"

namespace plasmid {

void AliasTable::add(std::uint64_t alias, std::span<const Extent> extents) {
  for (const Extent extent : extents) by_alias_.emplace(alias += extent.length, extent);
}

void AliasTable::remove(Extent alias) {
  by_alias_.erase(by_alias_.upper_bound(alias.offset), by_alias_.upper_bound(alias.end()));
}

Extents AliasTable::in_file(Extent range) const {
  Extents extents;
  auto next = by_alias_.upper_bound(range.offset);
  for (; next != by_alias_.end() && range.length > 0; ++next) {
    const auto& [end, extent] = *next;
    const std::uint64_t left = end - range.offset;
    if (left > extent.length) break;
    const std::uint64_t length = std::min(left, range.length);
    extents.push_back({extent.end() - left, length});
    range = {end, range.length - length};
  }
  if (extents.empty()) extents.push_back(range);
  return extents;
}

// The Pager puts an alias's huge pages first.
Extent AliasTable::huge_pages_of(Extent room) const {
  const Extents extents = in_file(room);
  if (extents.front().offset == room.offset) return whole_huge_pages(room);
  Extent pages{room.offset, 0};
  for (const Extent extent : extents) {
    if (extent.offset % kHugePage != 0) break;
    pages.length += whole_huge_pages(extent).length;
    if (extent.length % kHugePage != 0) break;
  }
  return pages;
}

}  // namespace plasmid
