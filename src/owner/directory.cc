#include "owner/directory.h"

#include <algorithm>

namespace plasmid {

Directory::Directory(OwnerId self, Duration timeout, Buffer& outbox)
    : self_(self),
      outbox_(outbox),
      random_(static_cast<std::uint64_t>(self)),
      drops_(self, timeout, outbox) {}

ObjectId Directory::issue(const Address& home) {
  records_[next_number_].holders.push_back(index_of(home));
  return {self_, next_number_++};
}

void Directory::abandon(std::span<const std::uint64_t> numbers, Time now) {
  free(numbers, std::nullopt, now);
}

bool Directory::on_message(const wire::Message& message, Time now) {
  return wire::ToOwnerKinds::dispatch(
      message, wire::Cases{
                   [&](const wire::In<wire::Report>& report) { on_report(report); },
                   [&](const wire::Dropped& dropped) { drops_.on_dropped(dropped); },
                   [&](const wire::Locate& locate) { on_locate(locate); },
                   [&](const wire::In<wire::Free>& request) {
                     free(request.items, wire::Freed{request.route, request.tag}, now);
                   },
               });
}

Directory::HolderIndex Directory::index_of(const Address& holder) {
  const auto [entry, is_new] =
      holder_indexes_.try_emplace(holder, static_cast<HolderIndex>(holders_.size()));
  if (is_new) holders_.push_back(holder);
  return entry->second;
}

void Directory::on_report(const wire::In<wire::Report>& report) {
  const HolderIndex reporter = index_of(report.route.node);
  Drops::Numbers freed;
  for (const auto& [number, change] : report.items) {
    Record* record = find_in(records_, number);
    if (record == nullptr) {
      if (change == wire::Change::kHeld) freed.push_back(number);
      continue;
    }
    auto& holders = record->holders;
    holders.erase(std::remove(holders.begin(), holders.end(), reporter), holders.end());
    if (change == wire::Change::kHeld) holders.push_back(reporter);
    if (change == wire::Change::kDamaged) record->damaged = true;
  }
  const bool renews = drops_.collect_unacknowledged(report.route.node, freed);
  wire::append(outbox_, wire::Confirm{report.route, report.round, renews ? 1U : 0U}, freed);
}

void Directory::on_locate(const wire::Locate& locate) {
  wire::Located answer{locate.route, locate.tag, locate.number, wire::Fate::kFreed};
  std::vector<Address> chosen;
  if (const Record* record = find_in(records_, locate.number)) {
    answer.fate = record->damaged ? wire::Fate::kDamaged : wire::Fate::kLive;
    const std::size_t count = record->holders.size();
    const std::size_t wanted = std::min({count, locate.limit, wire::kMostItems});
    const std::size_t first = wanted < count ? random_.below(count) : 0;
    for (std::size_t i = 0; i < wanted; ++i) {
      chosen.push_back(holders_[record->holders[(first + i) % count]]);
    }
  }
  wire::append(outbox_, answer, chosen);
}

void Directory::free(std::span<const std::uint64_t> numbers, std::optional<wire::Freed> answer,
                     Time now) {
  Map<Address, Drops::Numbers> by_holder;
  for (const std::uint64_t number : numbers) {
    const auto record = records_.find(number);
    if (record == records_.end()) continue;
    for (const HolderIndex holder : record->second.holders) {
      by_holder[holders_[holder]].push_back(number);
    }
    records_.erase(record);
  }
  drops_.send(by_holder, answer, now);
}

}  // namespace plasmid
