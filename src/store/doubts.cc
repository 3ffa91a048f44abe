// What the Store knows about which cached copies may be the last.
#include "store/store.h"

namespace plasmid {

bool Store::begin_doubt(OwnerId owner) {
  Holdings* holdings = find_in(owners_, owner);
  if (holdings == nullptr) return false;
  doubted_bytes_ += holdings->cached_bytes - holdings->doubted_bytes;
  holdings->doubted_bytes = holdings->cached_bytes;
  holdings->saved_elsewhere = {};
  return holdings->is_in_doubt = holdings->cached_bytes > 0;
}

void Store::end_doubt(OwnerId owner) {
  Holdings* holdings = find_in(owners_, owner);
  if (holdings == nullptr || !std::exchange(holdings->is_in_doubt, false)) return;
  doubted_bytes_ -= std::exchange(holdings->doubted_bytes, 0);
  holdings->saved_elsewhere = {};
  cache_.recall_the_spared();
  ++releases_;
}

void Store::end_doubt(OwnerId owner, std::span<const std::uint64_t> numbers) {
  if (!is_in_doubt(owner)) return;
  Holdings& holdings = owners_.at(owner);
  for (const std::uint64_t number : numbers) {
    const Copy* copy = holdings.copies.find(number);
    if (copy == nullptr || !holdings.doubts(*copy)) continue;
    count_cached(holdings, *copy, -1);
    const std::uint64_t word = number / NumberSet::kWordBits;
    holdings.saved_elsewhere.add(
        {word, word + 1, std::uint64_t{1} << (number % NumberSet::kWordBits)});
    count_cached(holdings, *copy, 1);
    cache_.recall_the_spared();
    ++releases_;
  }
  if (holdings.doubted_bytes == 0) end_doubt(owner);
}

bool Store::is_in_doubt(OwnerId owner) const {
  const auto found = owners_.find(owner);
  return found != owners_.end() && found->second.is_in_doubt;
}

void Store::count_cached(Holdings& holdings, const Copy& copy, int change) {
  if (copy.primary || copy.retained) return;
  const std::int64_t bytes = change * static_cast<std::int64_t>(copy.layout().footprint());
  holdings.cached_bytes += bytes;
  if (!holdings.doubts(copy)) return;
  holdings.doubted_bytes += bytes;
  doubted_bytes_ += bytes;
}

}  // namespace plasmid
