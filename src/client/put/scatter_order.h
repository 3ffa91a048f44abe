// The order in which one call's buffers are staged for their homes, and in what batches.
#pragma once

#include <algorithm>
#include <deque>
#include <numeric>
#include <span>
#include <vector>

#include "base/containers.h"
#include "base/units.h"
#include "plasmid/address.h"

namespace plasmid {

// Objects for one node go together, so that they share messages. Nodes come in the order in which
// they are first named, so that scatters from many workers do not all start on the same one.
inline std::vector<std::size_t> group_by_home(std::span<const Address> homes) {
  Map<Address, std::size_t> first_named;
  std::vector<std::size_t> rank;
  rank.reserve(homes.size());
  for (const Address& home : homes) {
    rank.push_back(first_named.try_emplace(home, first_named.size()).first->second);
  }
  std::vector<std::size_t> next_place(first_named.size());
  for (const std::size_t of_home : rank) ++next_place[of_home];
  std::exclusive_scan(next_place.begin(), next_place.end(), next_place.begin(), std::size_t{0});
  std::vector<std::size_t> order(homes.size());
  for (std::size_t index = 0; index < homes.size(); ++index)
    order[next_place[rank[index]]++] = index;
  return order;
}

// The buffers that have yet to be put in a batch, in runs that each have one home.
class ScatterOrder {
 public:
  explicit ScatterOrder(std::span<const Address> homes)
      : homes_(homes), order_(group_by_home(homes)) {
    find_runs();
  }
  // For only these buffers. REQUIRES: they are sorted.
  ScatterOrder(std::span<const Address> homes, std::span<const std::size_t> indexes)
      : homes_(homes), order_(group_by_home(homes)) {
    std::erase_if(order_, [&](std::size_t at) { return !std::ranges::binary_search(indexes, at); });
    find_runs();
  }

  bool empty() const { return runs_.empty(); }
  std::size_t runs() const { return runs_.size(); }
  // The buffer that is next, and its place, by which it can be put back.
  std::size_t front() const { return order_[place()]; }
  std::size_t place() const { return runs_.front().first; }
  void pop_front() {
    if (++runs_.front().first == runs_.front().end) runs_.pop_front();
  }
  void put_back(std::size_t place) {
    const bool joins =
        !empty() && this->place() == place + 1 && home_at(place + 1) == home_at(place);
    if (!joins) runs_.push_front({place + 1, place + 1});
    --runs_.front().first;
  }

  // Calls `visit` with each run's home and buffers.
  template <class Visit>
  void for_each_run(Visit visit) const {
    for (const Run& run : runs_) {
      visit(home_at(run.first), std::span(order_).subspan(run.first, run.end - run.first));
    }
  }

  // Sends the homes before the first that `is_ready` to the back. False if none is ready.
  template <class Predicate>
  bool turn_to(Predicate is_ready) {
    const auto ready =
        std::ranges::find_if(runs_, [&](const Run& run) { return is_ready(home_at(run.first)); });
    if (ready == runs_.end()) return false;
    std::rotate(runs_.begin(), ready, runs_.end());
    return true;
  }

 private:
  struct Run {
    std::size_t first;
    std::size_t end;
  };

  void find_runs() {
    for (std::size_t place = 0; place < order_.size(); ++place) {
      if (runs_.empty() || home_at(place) != home_at(place - 1)) runs_.push_back({place, place});
      ++runs_.back().end;
    }
  }
  const Address& home_at(std::size_t place) const { return homes_[order_[place]]; }

  std::span<const Address> homes_;
  std::vector<std::size_t> order_;
  std::deque<Run> runs_;
};

// The node sends one batch while the worker writes the next. The first overlaps with nothing, so it
// is small. Each costs wakeups at both ends, so the later ones double. But a call books the room to
// stage one, so they grow only in a large store.
class BatchSizes {
 public:
  static constexpr std::uint64_t kFirst = kMiB;

  // `reserve` is the most that the call may stage.
  explicit BatchSizes(std::uint64_t reserve)
      : next_(std::min(kFirst, reserve / 8)), largest_(std::clamp(reserve / 32, next_, 4 * kMiB)) {}

  std::uint64_t next() const { return next_; }
  std::uint64_t largest() const { return largest_; }
  void grow() { next_ = std::min(2 * next_, largest_); }

 private:
  std::uint64_t next_;
  std::uint64_t largest_;
};

}  // namespace plasmid
