#include "transfer/retained.h"

#include <algorithm>
#include <span>

namespace plasmid {

void Retained::add(const ObjectId& id) {
  if (fresh_count_ == kStep) {
    unlisted_.insert(id.owner);
  } else {
    fresh_[id.owner].push_back(id.number);
    ++fresh_count_;
  }
}

void Retained::add_all(OwnerId owner, Numbers numbers) {
  backlog_count_ += numbers.size();
  if (!numbers.empty()) backlog_.emplace_back(owner, std::move(numbers));
}

// They never fill the backlog so far that no search could go on.
void Retained::put_back(OwnerId owner, Numbers numbers) {
  if (backlog_count_ + numbers.size() > kStep) {
    unlisted_.insert(owner);
  } else {
    numbers.shrink_to_fit();
    add_all(owner, std::move(numbers));
  }
}

void Retained::add_whole_store() {
  for (const Store::Share& share : store_.shares()) unlisted_.insert(share.owner);
}

void Retained::clear() {
  fresh_.clear();
  backlog_.clear();
  fresh_count_ = backlog_count_ = 0;
  unlisted_.clear();
  searches_.clear();
}

// A copy that is retained behind a search is added by whatever retains it.
void Retained::search() {
  if (searches_.empty()) {
    for (const OwnerId owner : std::exchange(unlisted_, {})) searches_.push_back({owner, 0});
  }
  for (std::size_t seen = 0; seen < kStep && !searches_.empty();) {
    auto& [owner, from] = searches_.back();
    Numbers found;
    const auto next = store_.for_some_copies_of(owner, from, kStep - seen, [&](const Copy& copy) {
      ++seen;
      if (copy.retained) found.push_back(copy.id.number);
    });
    found.shrink_to_fit();
    add_all(owner, std::move(found));
    if (next) {
      from = *next;
    } else {
      searches_.pop_back();
    }
  }
}

Map<OwnerId, Retained::Numbers> Retained::take() {
  if (backlog_count_ <= kStep) search();
  for (auto& [owner, numbers] : std::exchange(fresh_, {})) {
    backlog_.emplace_front(owner, std::move(numbers));
  }
  backlog_count_ += std::exchange(fresh_count_, 0);
  Map<OwnerId, Numbers> taken;
  for (std::size_t left = kStep; left > 0 && !backlog_.empty();) {
    auto& [owner, numbers] = backlog_.front();
    const std::size_t count = std::min(left, numbers.size());
    for (const std::uint64_t number : std::span(numbers).last(count)) {
      const Copy* copy = store_.find({owner, number});
      if (copy != nullptr && copy->retained) taken[owner].push_back(number);
    }
    left -= count;
    backlog_count_ -= count;
    numbers.resize(numbers.size() - count);
    if (numbers.empty()) backlog_.pop_front();
  }
  for (auto& [owner, numbers] : taken) {
    std::ranges::sort(numbers);
    numbers.erase(std::ranges::unique(numbers).begin(), numbers.end());
  }
  return taken;
}

}  // namespace plasmid
