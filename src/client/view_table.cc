#include "client/view_table.h"

#include <algorithm>

namespace plasmid {

void ViewTable::add(Extent extent) {
  const auto [place, is_new] = entries_.try_emplace(extent.offset, Entry{.first_fork = forks_});
  Entry& entry = place->second;
  if (!is_new && entry.views == 0) --only_lent_;
  entry.length = extent.length;
  ++entry.views;
  ++entry.pins;
}

std::uint64_t ViewTable::remove(std::uint64_t offset) {
  const auto place = entries_.find(offset);
  Entry& entry = place->second;
  const std::uint64_t pins = entry.pins;
  entry.end_fork = forks_;
  if (--entry.views == 0 && !is_lent(entry)) {
    entries_.erase(place);
    if (entries_.empty()) loans_.clear();
    return pins;
  }
  if (entry.views == 0) ++only_lent_;
  entry.pins = std::clamp<std::uint64_t>(entry.views, 1, pins);
  return pins - entry.pins;
}

bool ViewTable::is_lent(const Entry& entry) const {
  const auto loan = loans_.lower_bound(entry.first_fork);
  return loan != loans_.end() && loan->first < entry.end_fork;
}

os::Mapping ViewTable::lend() {
  close_returned_loans();
  return loans_[forks_++].take_mapping();
}

void ViewTable::close_returned_loans() {
  if (std::erase_if(loans_, [](const auto& loan) { return !loan.second.is_held(); }) > 0) {
    has_returns_ = true;
  }
}

std::vector<std::uint64_t> ViewTable::take_returned() {
  std::vector<std::uint64_t> offsets;
  close_returned_loans();
  if (!std::exchange(has_returns_, false) || only_lent_ == 0) return offsets;
  for (const auto& [offset, entry] : entries_) {
    if (entry.views == 0 && !is_lent(entry)) offsets.push_back(offset);
  }
  for (const std::uint64_t offset : offsets) entries_.erase(offset);
  only_lent_ -= offsets.size();
  return offsets;
}

}  // namespace plasmid
