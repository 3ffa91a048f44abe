// Which silent members may hold what the others lack. All listings ask this, and nothing else.
//
// A life that falls silent or ends is *unsettled*: copies may have gone with it, and if it still
// runs, it may be saving more with other silent members. An object with k copies can be out of
// sight only if k lives are unsettled. An audit settles a life once all other members have
// answered, and have made the lost copies again. Lives that fell together stay unsettled, for the
// jobs that were made before they fell, if they may hide an object of which no other has a record:
// two of them may still run, or one was a steward with two of them among its holders.
//
// Time is the view's stamps. journal/whole-lists.md has the argument and its limits.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "cluster/membership/view.h"

namespace plasmid::membership {

// What is listed.
struct Subject {
  std::uint32_t stamp = 0;       // Of its making.
  std::uint32_t copies = 2;      // Each item was saved on so many members,
  std::uint8_t claims = 0;       // or on one that has claimed this.
  bool is_from_records = false;  // A steward lists an item even if no holder answers.

  auto operator<=>(const Subject&) const = default;
};

// The members that it cannot be listed without. `unheard` are silent too, whatever the view says.
std::vector<Address> missed(const View& view, const Subject& subject,
                            std::span<const Address> unheard = {});

std::size_t count_unsettled(const View& view);

// The members that are down now have no later stamp, and so no part in a job that is made now.
std::uint32_t stamp_of_new_job(const View& view);
// Each side of a cut counts its own stamps. So if a job's maker may have been beyond one, this is a
// stamp below those of all that fell with it, until they have had the time to refute.
std::uint32_t stamp_as_seen_here(const View& view, std::uint32_t stamp, const Address& maker,
                                 Time now, Duration timeout);

// What may be said once no copy is lacking of the jobs with at least that stamp.
struct Settlement {
  std::uint32_t stamp = 0;
  std::vector<Record> records{};

  bool operator==(const Settlement&) const = default;
};
std::optional<Settlement> next_settlement(const View& view);
// Whether this node's view allows that too. `self` has dropped its records as an heir, which may
// have been the last trace of what the members had that were absent before `forgot_until`.
bool may_settle(const View& view, std::uint32_t stamp, const Address& self, Time forgot_until);

// The other members that may be running are at least two, and no fewer than those that are reached.
// By default those are all that are not absent.
bool may_be_outnumbered(const View& view,
                        const std::function<bool(const Address&)>& is_reached = {});

}  // namespace plasmid::membership
