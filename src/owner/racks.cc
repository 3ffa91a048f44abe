#include "owner/racks.h"

#include <algorithm>

namespace plasmid {

// The more candidates have been passed over, the more are probed at once, so that a rack of them
// costs a few round trips. Silence takes far longer to find out, so after it all are probed.
Racks::Choice Racks::choose(const Record& record, std::span<const HolderIndex> candidates) {
  const bool knows_primaries = probe_primaries(record);
  Choice last_choice;
  for (std::size_t i = 0; i < candidates.size(); ++i) {
    const HolderIndex candidate = candidates[i];
    if (holders_.is_silent(candidate)) {
      probe_unknown(candidates);
    } else if (!holders_.rack(candidate)) {
      probe_unknown(candidates.first(std::min(1 + (4 * i), candidates.size())));
      if (!holders_.is_shunned(candidate)) return {.awaits_probe = true};
      last_choice.awaits_probe = !last_choice.holder;
    } else if (!knows_primaries) {
      return {.awaits_probe = true};
    } else if (!shares_rack(record, candidate)) {
      if (!holders_.is_shunned(candidate)) return {candidate};
      if (!last_choice.holder) last_choice = {candidate};
    }
  }
  return last_choice;
}

// True if the racks of all are known.
bool Racks::probe_primaries(const Record& record) {
  bool are_known = true;
  for (const Location& location : record.locations) {
    if (location.role() != Role::kKept || holders_.rack(location.holder())) continue;
    if (holders_.is_down(location.holder())) continue;
    holders_.check(location.holder());
    are_known = false;
  }
  return are_known;
}

void Racks::probe_unknown(std::span<const HolderIndex> candidates) {
  for (const HolderIndex candidate : candidates) {
    if (!holders_.rack(candidate)) holders_.check(candidate);
  }
}

bool Racks::shares_rack(const Record& record, HolderIndex holder) const {
  const std::optional<wire::Rack> rack = holders_.rack(holder);
  return rack && std::ranges::any_of(record.locations, [&](const Location& other) {
           return other.role() == Role::kKept && other.holder() != holder &&
                  holders_.rack(other.holder()) == rack;
         });
}

bool Racks::is_crowded(const Record& record, const Location& location) const {
  return holders_.have_racks() && location.role() == Role::kKept && !location.is_home() &&
         shares_rack(record, location.holder());
}

bool Racks::would_spread(const Record& record, const Location& location) const {
  const auto crowded = [&](const Location& other) { return is_crowded(record, other); };
  return holders_.rack(location.holder()) && !shares_rack(record, location.holder()) &&
         std::ranges::any_of(record.locations, crowded);
}

}  // namespace plasmid
