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
  end_shelter(owner, std::vector(holdings->sheltered.begin(), holdings->sheltered.end()));
}

void Store::end_doubt(OwnerId owner, std::span<const std::uint64_t> numbers) {
  if (!is_in_doubt(owner)) return;
  end_shelter(owner, numbers);
  if (!holds_any_of(owner)) return;
  Holdings& holdings = owners_.at(owner);
  for (const std::uint64_t number : numbers) {
    Copy* copy = holdings.copies.find(number);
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

void Store::shelter(Copy& copy) {
  const Pin pin(*this, copy, Pin::NoUse{});
  copy.sheltered = may_shelter_in_memory_ = true;
  owners_.at(copy.id.owner).sheltered.insert(copy.id.number);
  sheltered_bytes_ += copy.layout().footprint();
}

// One that is only on disk is evicted.
void Store::end_shelter(OwnerId owner, std::span<const std::uint64_t> numbers) {
  for (const std::uint64_t number : numbers.first(sheltered_bytes_ == 0 ? 0 : numbers.size())) {
    Copy* copy = find({owner, number});
    if (copy == nullptr || !copy->sheltered) continue;
    const Pin pin(*this, *copy, Pin::NoUse{});
    set_retained(*copy, false);
  }
}

void Store::end_shelter_in_memory() {
  if (!std::exchange(may_shelter_in_memory_, false)) return;
  std::map<OwnerId, std::vector<std::uint64_t>> unspilled;
  for (const auto& [owner, holdings] : owners_) {
    for (const std::uint64_t number : holdings.sheltered) {
      if (!find({owner, number})->own.is_spilled()) unspilled[owner].push_back(number);
    }
  }
  for (const auto& [owner, numbers] : unspilled) end_shelter(owner, numbers);
}

// Every change of a copy's role passes here, and ends its shelter.
void Store::count_cached(Holdings& holdings, Copy& copy, int change) {
  if (copy.sheltered) {
    copy.sheltered = false;
    holdings.sheltered.erase(copy.id.number);
    sheltered_bytes_ -= copy.layout().footprint();
  }
  if (copy.primary || copy.retained) return;
  const std::int64_t bytes = change * static_cast<std::int64_t>(copy.layout().footprint());
  holdings.cached_bytes += bytes;
  if (!holdings.doubts(copy)) return;
  holdings.doubted_bytes += bytes;
  doubted_bytes_ += bytes;
}

}  // namespace plasmid
