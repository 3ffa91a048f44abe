// Where unfinished puts have booked room for their further copies. See wire::CopyPlan.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <ranges>
#include <tuple>

#include "wire/repair_messages.h"

namespace plasmid {

class CopyPlans {
 public:
  void on_plan(const wire::In<wire::CopyPlan>& plan) {
    if (plan.items.empty())
      std::erase_if(left_, [&](const auto& leg) { return leg.second.call == plan.call; });
    for (const wire::CopyPlan::Leg& leg : plan.items) {
      if (left_.size() < kMostLegs) left_.emplace(leg.home, Left{leg.to, leg.bytes, plan.call});
    }
  }

  // The `acceptable` node that has the most left for copies from that home.
  template <class Acceptable>
  std::optional<Address> next_from(const Address& home, Acceptable acceptable) const {
    const Left* best = nullptr;
    for (auto [leg, end] = left_.equal_range(home); leg != end; ++leg) {
      const Left& left = leg->second;
      if ((best == nullptr || left.bytes > best->bytes) && acceptable(left.to)) best = &left;
    }
    return best != nullptr ? std::optional(best->to) : std::nullopt;
  }

  void on_ordered(const Address& home, const Address& to, std::uint64_t bytes) {
    for (auto [leg, end] = left_.equal_range(home); leg != end; ++leg) {
      if (leg->second.to != to) continue;
      return leg->second.bytes > bytes ? void(leg->second.bytes -= bytes) : void(left_.erase(leg));
    }
  }

  bool empty() const { return left_.empty(); }

 private:
  static constexpr std::size_t kMostLegs = 16'384;

  struct Left {
    Address to;
    std::uint64_t bytes;
    std::uint64_t call;
  };

  std::multimap<Address, Left> left_;  // By home.
};

}  // namespace plasmid
