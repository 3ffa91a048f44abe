#include "store/heap_budget.h"

#include <array>
#include <limits>

namespace plasmid {
namespace {

// A reading takes some system calls, and a trim walks the heap's free lists.
constexpr Duration kReadingLasts = std::chrono::milliseconds(200);
constexpr std::uint64_t kWorthAReading = 256 * kKiB;
// Other processes may be using up the same memory.
constexpr std::uint64_t kMostOnOneReading = 64 * kMiB;

constexpr std::array<std::uint64_t, 3> kEighthsLeftBy = {2, 1, 0};

}  // namespace

bool HeapBudget::fits(std::uint64_t bytes, Use use) const {
  const std::uint64_t left_to_others =
      (reading_.used + reading_.spare) / 8 * kEighthsLeftBy[static_cast<std::size_t>(use)];
  return taken_ + promised_ + bytes + left_to_others <= reading_.spare;
}

std::uint64_t HeapBudget::limit() const {
  if (read_at_ == Time::min()) return std::numeric_limits<std::uint64_t>::max();
  return reading_.used + reading_.spare;
}

void HeapBudget::read() {
  reading_ = gauge_->read();
  taken_ = 0;
  read_at_ = now_;
}

bool HeapBudget::take(std::uint64_t bytes, Use use) {
  if (gauge_ == nullptr || bytes == 0) return true;
  const bool is_old = read_at_ + kReadingLasts <= now_;
  const bool has_taken_much = taken_ + bytes >= kWorthAReading;
  if (fits(bytes, use) ? (is_old && has_taken_much) || taken_ >= kMostOnOneReading
                       : is_old || taken_ >= kWorthAReading) {
    read();
  }
  if (!fits(bytes, use) && trimmed_at_ + kReadingLasts <= now_) {
    trimmed_at_ = now_;
    gauge_->trim();
    read();
  }
  if (!fits(bytes, use)) {
    refused_at_ = now_;
    return false;
  }
  taken_ += bytes;
  return true;
}

}  // namespace plasmid
