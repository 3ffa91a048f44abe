#include "store/heap_budget.h"

#include <algorithm>
#include <array>

namespace plasmid {

bool HeapBudget::fits(std::uint64_t total, Use use) const {
  // If the system is short, the uses give way in the same order.
  const std::uint64_t later_uses =
      static_cast<std::size_t>(Use::kCalls) - static_cast<std::size_t>(use);
  if (!counter_->can_grow_to(total + promised_ + (later_uses * kMiB))) return false;
  const std::uint64_t all = limit() - std::min(limit(), withheld_);
  const std::uint64_t by_saving = std::min(all / 4, (4 * kMiB) + (all / 32));
  const std::array<std::uint64_t, 6> left_by{all / 2,           all / 4,       by_saving,
                                             by_saving / 4 * 3, by_saving / 2, 0};
  const std::uint64_t kept = use < Use::kRepairing ? for_repairs_ : 0;
  return total + promised_ + kept + left_by[static_cast<std::size_t>(use)] <= all;
}

bool HeapBudget::take(std::uint64_t bytes, Use use) {
  if (counter_ == nullptr || bytes == 0) return true;
  const std::uint64_t total = std::max(expected_, used()) + bytes;
  if (!fits(total, use)) {
    refused_at_ = now_;
    is_short_ = is_short_ || (use >= Use::kSaving && bytes < limit() / 2);
    return false;
  }
  expected_ = total;
  return true;
}

}  // namespace plasmid
