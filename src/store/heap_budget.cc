#include "store/heap_budget.h"

#include <algorithm>
#include <limits>

namespace plasmid {
namespace {

// A reading takes some system calls, and a trim walks the heap's free lists.
constexpr Duration kReadingLasts = std::chrono::milliseconds(200);
constexpr std::uint64_t kWorthAReading = 256 * kKiB;
// Other processes may be using up the same memory.
constexpr std::uint64_t kMostOnOneReading = 8 * kMiB;

}  // namespace

// It is little, since a cgroup that has just what docs/memory.md asks for must hold its objects.
std::uint64_t HeapBudget::left_by(Use use) const {
  const std::uint64_t all = reading_.used + reading_.spare;
  const std::uint64_t by_saving = std::min(all / 4, (4 * kMiB) + (all / 32));
  if (use == Use::kViews || use == Use::kCalls) return 0;
  if (use == Use::kOptional) return all / 2;
  if (use == Use::kKeepingCache) return all / 4;
  return use == Use::kSaving ? by_saving : by_saving / 2;
}

bool HeapBudget::fits(std::uint64_t bytes, Use use) const {
  const bool is_for_read = use == Use::kReading || use == Use::kViews;
  const bool is_for_call = use == Use::kCalls || (is_for_read && reading_.is_manifest_read);
  const std::uint64_t spare = reading_.spare + (is_for_call ? reading_.for_calls : 0);
  return taken_ + promised_ + bytes + left_by(use) <= spare;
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

void HeapBudget::trim_unless_fits(std::uint64_t bytes, Use use) {
  if (fits(bytes, use) || trimmed_at_ + kReadingLasts > now_) return;
  trimmed_at_ = now_;
  gauge_->trim();
  read();
}

// A heap with as much again to spare has room for all its holes, and is not worth a reading.
void HeapBudget::reclaim() {
  if (reading_.spare >= reading_.used || read_at_ + kReadingLasts > now_) return;
  read();
  trim_unless_fits(0, Use::kReading);
}

bool HeapBudget::is_ample() {
  if (gauge_ == nullptr) return true;
  if (read_at_ + kReadingLasts <= now_) read();
  return fits(0, Use::kOptional);
}

bool HeapBudget::take(std::uint64_t bytes, Use use) {
  if (gauge_ == nullptr || bytes == 0) return true;
  const bool is_old = read_at_ + kReadingLasts <= now_;
  const bool has_taken_much = taken_ + bytes >= kWorthAReading;
  if (fits(bytes, use) ? (is_old && has_taken_much) || taken_ + bytes >= kMostOnOneReading
                       : is_old || taken_ >= kWorthAReading) {
    read();
  }
  trim_unless_fits(bytes, use);
  if (!fits(bytes, use)) {
    refused_at_ = now_;
    return false;
  }
  taken_ += bytes;
  return true;
}

}  // namespace plasmid
