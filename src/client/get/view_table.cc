#include "client/get/view_table.h"

#include <algorithm>

namespace plasmid {

void ViewTable::expect(std::size_t count) {
  notice_forks();
  make_room_in(entries_, count);
}

void ViewTable::add(Extent extent) {
  const auto [place, is_new] = entries_.try_emplace(extent.offset, Entry{.first_fork = forks_});
  Entry& entry = place->second;
  if (!is_new && entry.views == 0) --only_lent_;
  entry.length = extent.length;
  ++entry.views;
  ++entry.pins;
}

void ViewTable::settle() {
  if (removed_.empty()) return;
  notice_forks();
  for (const std::uint64_t offset : std::exchange(removed_, {})) end_view(offset);
}

void ViewTable::end_view(std::uint64_t offset) {
  const auto place = entries_.find(offset);
  Entry& entry = place->second;
  entry.end_fork = forks_;
  const bool is_kept = --entry.views > 0 || is_lent(entry);
  const std::uint64_t pins = is_kept ? std::clamp<std::uint64_t>(entry.views, 1, entry.pins) : 0;
  released_.insert(released_.end(), std::exchange(entry.pins, pins) - pins, offset);
  if (!is_kept) {
    entries_.erase(place);
    if (entries_.empty()) loans_.clear();
  } else if (entry.views == 0) {
    ++only_lent_;
  }
}

bool ViewTable::is_lent(const Entry& entry) const {
  const auto loan = loans_.lower_bound(entry.first_fork);
  return loan != loans_.end() && loan->first < entry.end_fork;
}

void ViewTable::notice_forks() {
  if (!token_ || is_inherited()) return;
  if (alarm_.has_rung()) {
    lend();
  } else if (!token_->is_valid()) {
    token_.emplace();
  }
}

// The next token is offered before this one is withdrawn, since another thread may be forking.
void ViewTable::lend() {
  close_returned_loans();
  os::ForkToken lent = std::exchange(*token_, os::ForkToken());
  lent.withdraw();
  if (!entries_.empty() && lent.is_held()) loans_.emplace(forks_, std::move(lent));
  ++forks_;
}

void ViewTable::after_fork_in_parent() {
  if (!token_ || is_inherited()) return;
  std::ignore = alarm_.has_rung();
  lend();
}

void ViewTable::after_fork_in_child() {
  loans_.clear();
  if (token_) token_->close_descriptor();
}

void ViewTable::close_returned_loans() {
  if (std::erase_if(loans_, [](const auto& loan) { return !loan.second.is_held(); }) > 0) {
    has_returns_ = true;
  }
}

void ViewTable::collect_returns() {
  close_returned_loans();
  if (!std::exchange(has_returns_, false) || only_lent_ == 0) return;
  std::vector<std::uint64_t> offsets;
  for (const auto& [offset, entry] : entries_) {
    if (entry.views == 0 && !is_lent(entry)) offsets.push_back(offset);
  }
  for (const std::uint64_t offset : offsets) entries_.erase(offset);
  only_lent_ -= offsets.size();
  released_.insert(released_.end(), offsets.begin(), offsets.end());
}

}  // namespace plasmid
