// What the Store knows about which cached copies may be the last.
#include "store/store.h"

namespace plasmid {

bool Store::is_in_doubt(const Copy& copy) const {
  const Holdings& holdings = owners_.at(copy.id.owner);
  if (holdings.checked == losses_) return false;
  const Doubt* doubt = holdings.doubt.get();
  if (doubt == nullptr || doubt->as_of != losses_) return true;
  return !doubt->saved_elsewhere.contains(copy.id.number) &&
         (!doubt->unsaved || doubt->unsaved->contains(copy.id.number));
}

Store::Doubt& Store::doubt_of(Holdings& holdings) {
  if (!holdings.doubt) holdings.doubt = std::make_unique<Doubt>();
  Doubt& doubt = *holdings.doubt;
  if (std::exchange(doubt.as_of, losses_) != losses_) {
    doubt.saved_elsewhere = {};
    doubt.unsaved.reset();
  }
  return doubt;
}

bool Store::shelter_if_in_doubt(const Pin& copy) {
  has_wanted_room_ = true;
  if (!is_in_doubt(*copy)) return false;
  shelter(*copy);
  return true;
}

void Store::shelter(Copy& copy) {
  has_wanted_room_ = true;
  Doubt& doubt = doubt_of(owners_.at(copy.id.owner));
  if (doubt.count++ == 0) newly_sheltered_.push_back(copy.id.owner);
  doubt.sheltered.push_back(copy.id.number);
  copy.sheltered = true;
  sheltered_bytes_ += copy.layout().footprint();
  note_change(copy);
}

std::optional<OwnerId> Store::take_newly_sheltered() {
  if (newly_sheltered_.empty()) return std::nullopt;
  const OwnerId owner = newly_sheltered_.front();
  newly_sheltered_.pop_front();
  return owner;
}

bool Store::shelters_any_of(OwnerId owner) const {
  const auto found = owners_.find(owner);
  return found != owners_.end() && found->second.doubt && found->second.doubt->count > 0;
}

void Store::end_doubt(OwnerId owner) {
  Holdings* holdings = find_in(owners_, owner);
  if (holdings == nullptr) return;
  holdings->checked = losses_;
  if (holdings->doubt) begin_review(*holdings);
}

void Store::end_doubt_but_for(OwnerId owner, std::span<const NumberSet::Run> runs) {
  Holdings* holdings = find_in(owners_, owner);
  if (holdings == nullptr) return;
  NumberSet& unsaved = doubt_of(*holdings).unsaved.emplace();
  for (const NumberSet::Run& run : runs) unsaved.add(run);
  begin_review(*holdings);
}

void Store::end_doubt(OwnerId owner, std::span<const std::uint64_t> numbers) {
  for (const std::uint64_t number : numbers) {
    Copy* copy = find({owner, number});
    if (copy == nullptr || !is_in_doubt(*copy)) continue;
    const std::uint64_t word = number / NumberSet::kWordBits;
    doubt_of(owners_.at(owner))
        .saved_elsewhere.add({word, word + 1, std::uint64_t{1} << (number % NumberSet::kWordBits)});
    if (copy->sheltered) return_to_cache(*copy);
  }
}

void Store::begin_review(Holdings& holdings) {
  Doubt& doubt = *holdings.doubt;
  doubt.sheltered.erase(doubt.sheltered.begin() + static_cast<std::ptrdiff_t>(doubt.kept),
                        doubt.sheltered.begin() + static_cast<std::ptrdiff_t>(doubt.reviewed));
  doubt.kept = doubt.reviewed = 0;
  if (!std::exchange(doubt.is_in_review, true)) in_review_.push_back(holdings.owner);
}

// The owner's last copy may go in any step, and its Doubt with it.
void Store::review_shelters(std::size_t& steps) {
  for (; steps > 0 && !in_review_.empty(); --steps) {
    Holdings* holdings = find_in(owners_, in_review_.front());
    Doubt* doubt = holdings == nullptr ? nullptr : holdings->doubt.get();
    if (doubt == nullptr || doubt->reviewed == doubt->sheltered.size()) {
      in_review_.pop_front();
      if (doubt == nullptr) continue;
      doubt->sheltered.resize(doubt->reviewed = doubt->kept);
      doubt->is_in_review = false;
      if (doubt->count == 0 && holdings->checked == losses_) holdings->doubt.reset();
      continue;
    }
    const std::uint64_t number = doubt->sheltered[doubt->reviewed++];
    Copy* copy = holdings->copies.find(number);
    if (copy == nullptr || !copy->sheltered) continue;
    is_in_doubt(*copy) ? void(doubt->sheltered[doubt->kept++] = number) : return_to_cache(*copy);
  }
}

// It is as cold as it was. One that is only on disk is evicted.
void Store::return_to_cache(Copy& copy) {
  const ObjectId id = copy.id;
  end_shelter(*Pin(*this, copy, Pin::NoUse{}));
  Copy* left = find(id);
  if (left != nullptr && left->is_linked() && !left->must_be_kept()) cache_.make_cold(*left);
}

void Store::end_shelter(Copy& copy) {
  if (!copy.sheltered || copy.is_dropped()) return;
  copy.sheltered = false;
  --owners_.at(copy.id.owner).doubt->count;
  sheltered_bytes_ -= copy.layout().footprint();
  note_change(copy);
}

}  // namespace plasmid
