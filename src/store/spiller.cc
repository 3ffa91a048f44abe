#include "store/spiller.h"

#include <algorithm>

namespace plasmid {
namespace {

// A read may have to wait for one job.
constexpr std::uint64_t kBytesInJob = 8 * kMiB;
// Small objects are spilled at least this much at a time, or a sixteenth of a small store.
constexpr std::uint64_t kLeastBatch = 16 * kMiB;
constexpr Duration kRestAfterFailure = std::chrono::seconds(1);

}  // namespace

bool Spiller::make_room(std::uint64_t bytes) {
  if (bytes > spillable() || now_ < rested_at_ || file_.is_stuck()) return false;
  if (queued_ >= bytes) return !failed_;
  if (file_.used() == 0) largest_ = 0;
  const bool was_idle = entries_.empty();
  const std::uint64_t goal = std::max(bytes, std::min(store_.capacity() / 16, kLeastBatch));
  while (queued_ < goal && queue_next()) {
  }
  if (was_idle) write_next();
  return !entries_.empty() && !failed_;
}

// A copy that the file has no room for goes to the back, so that a smaller one is tried next time.
bool Spiller::queue_next() {
  Pin copy = store_.pin_idlest();
  if (!copy) return false;
  const std::uint64_t length = copy->layout().footprint();
  const std::optional<std::uint64_t> in_file = file_.allocate(length);
  if (!in_file) return false;
  largest_ = std::max(largest_, length);
  queued_ += copy->own.extent.length;
  entries_.push_back({std::move(copy), *in_file});
  return true;
}

void Spiller::write_next() {
  if (entries_.empty()) return;
  Disk::Spans spans;
  std::uint64_t left = kBytesInJob;
  for (auto entry = entries_.begin(); entry != entries_.end() && left > 0; ++entry) {
    const std::uint64_t from = entry->written;
    const std::uint64_t length = std::min(entry->copy->layout().footprint() - from, left);
    spans.push_back({entry->in_file + from, {entry->copy->own.extent.offset + from, length}});
    entry->written += length;
    left -= length;
  }
  file_.write(std::move(spans), [this](bool succeeded) { on_written(succeeded); });
}

void Spiller::on_written(bool succeeded) {
  failed_ = !succeeded;
  if (failed_) rested_at_ = now_ + kRestAfterFailure;
  std::vector<Extent> unused;
  for (; !entries_.empty(); entries_.pop_front()) {
    const auto& [copy, in_file, written] = entries_.front();
    const std::uint64_t length = copy->layout().footprint();
    if (succeeded && written < length) break;
    queued_ -= copy->own.extent.length;
    if (succeeded) {
      copy->own.spilled_at = in_file;
    } else {
      unused.push_back({in_file, length});
    }
  }
  file_.release(unused);
  write_next();
}

}  // namespace plasmid
