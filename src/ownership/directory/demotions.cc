#include "ownership/directory/demotions.h"

#include <tuple>
#include <utility>

namespace plasmid {

bool Demotions::Key::operator<(const Key& other) const {
  return std::tie(holder, copies, witnesses) <
         std::tie(other.holder, other.copies, other.witnesses);
}

void Demotions::add(HolderIndex holder, std::uint64_t number, const Record* record) {
  key_.holder = holder;
  key_.copies = record == nullptr ? 0 : record->copies;
  key_.witnesses.clear();
  for (std::size_t i = 0; record != nullptr && i < record->locations.size(); ++i) {
    const Location& at = record->locations[i];
    if (at.role() == Role::kKept && at.holder() != holder) key_.witnesses.push_back(at.holder());
  }
  numbers_[key_].push_back(number);
}

void Demotions::send(Holders& holders, Buffer& outbox) {
  for (const auto& [key, numbers] : std::exchange(numbers_, {})) {
    std::vector<Address> witnesses;
    witnesses.reserve(key.witnesses.size());
    for (const HolderIndex witness : key.witnesses) witnesses.push_back(holders.address(witness));
    const wire::Demote demote{holders.route_to(key.holder), key.copies};
    for_each_part(numbers, wire::kMostItems, [&](auto part) {
      wire::append(outbox, wire::Witnesses{demote.route}, witnesses);
      wire::append(outbox, demote, part);
    });
  }
}

}  // namespace plasmid
