// The objects that a repair has given up on for now, and why. One dead node can leave millions so,
// but for only a few reasons, which they share.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/dense_map.h"
#include "wire/failure.h"

namespace plasmid {

class Stuck {
 public:
  std::size_t size() const { return reason_of_.size(); }
  bool empty() const { return reason_of_.empty(); }
  bool contains(std::uint64_t number) const { return reason_of_.find(number) != nullptr; }
  // Null if the object is not stuck.
  const Failure* find(std::uint64_t number) const {
    const std::uint32_t* reason = reason_of_.find(number);
    return reason == nullptr ? nullptr : &reasons_[*reason];
  }
  bool are_all_for(Cause cause) const {
    return std::ranges::all_of(reasons_, [=](const Failure& why) { return why.cause == cause; });
  }
  std::vector<std::uint64_t> numbers() const { return reason_of_.some(size()); }

  void add(std::uint64_t number, const Failure& why) {
    const auto known = std::ranges::find_if(reasons_, [&](const Failure& reason) {
      return reason.code == why.code && reason.cause == why.cause && reason.node == why.node;
    });
    reason_of_[number] = static_cast<std::uint32_t>(known - reasons_.begin());
    if (known == reasons_.end()) reasons_.push_back(why);
  }
  void erase(std::uint64_t number) {
    if (contains(number)) reason_of_.erase(number);
  }
  void clear() { *this = {}; }

 private:
  DenseMap<std::uint32_t> reason_of_;
  std::vector<Failure> reasons_;
};

}  // namespace plasmid
