// What the Store knows, for each owner, about which copies may be the last.
#include "store/store.h"

namespace plasmid {
namespace {

// To forget one only keeps a dead owner's cache in doubt elsewhere.
constexpr std::size_t kMostFreedOwners = 16'384;

}  // namespace

void Store::doubt(OwnerId owner, bool is_in_doubt) {
  Holdings* holdings = find_in(owners_, owner);
  if (holdings == nullptr || std::exchange(holdings->is_in_doubt, is_in_doubt) == is_in_doubt)
    return;
  const std::uint64_t bytes = holdings->bytes - holdings->primary_bytes;
  is_in_doubt ? doubted_bytes_ += bytes : doubted_bytes_ -= bytes;
  if (!is_in_doubt) ++releases_;
}

bool Store::is_in_doubt(OwnerId owner) const {
  const auto found = owners_.find(owner);
  return found != owners_.end() && found->second.is_in_doubt;
}

bool Store::has_kept_primaries_of(OwnerId owner) const {
  if (primary_bytes_of(owner) == 0) return have_freed_all_.contains(owner);
  return !owners_.at(owner).has_lost_primary;
}

void Store::note_lost_primary(OwnerId owner) {
  owners_.at(owner).has_lost_primary = true;
  have_freed_all_.erase(owner);
}

void Store::note_dropped_primary(OwnerId owner, const Holdings& holdings, ErrorCode why) {
  if (why != ErrorCode::kObjectFreed) return note_lost_primary(owner);
  if (holdings.primary_bytes > 0 || holdings.has_lost_primary) return;
  if (have_freed_all_.size() == kMostFreedOwners) have_freed_all_.clear();
  have_freed_all_.insert(owner);
}

}  // namespace plasmid
