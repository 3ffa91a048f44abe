// Which silent members may hold what the others lack. All listings ask this, and nothing else.
//
// A life that falls silent or ends is *unsettled*: copies may have gone with it, and if it still
// runs, it may be saving more with other silent members. An object with k copies can be out of
// sight only if k lives are unsettled. An audit settles a life once all other members have
// answered, and have made the lost copies again. Lives that fell together cannot be told from the
// far side of a cut, so they stay unsettled, but only for the jobs that were made before they fell.
//
// Time is the view's stamps. journal/whole-lists.md has the argument and its limits.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "membership/view.h"

namespace plasmid::membership {

// What is listed.
struct Subject {
  std::uint32_t stamp = 0;   // Of its making.
  std::uint32_t copies = 2;  // Each item was saved on so many members,
  std::uint8_t claims = 0;   // or on one that has claimed this.

  auto operator<=>(const Subject&) const = default;
};

// The members that it cannot be listed without. `unheard` are silent too, whatever the view says.
std::vector<Address> missed(const View& view, const Subject& subject,
                            std::span<const Address> unheard = {});

std::size_t count_unsettled(const View& view);

// The members that are down now have no later stamp, and so no part in a job that is made now.
std::uint32_t stamp_of_new_job(const View& view);

// What may be said once no copy is lacking of the jobs with at least that stamp.
struct Settlement {
  std::uint32_t stamp = 0;
  std::vector<Record> records{};

  bool operator==(const Settlement&) const = default;
};
std::optional<Settlement> next_settlement(const View& view);

}  // namespace plasmid::membership
