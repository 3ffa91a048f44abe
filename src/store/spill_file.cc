#include "store/spill_file.h"

#include <algorithm>

namespace plasmid {
namespace {

// The file is sparse, and only the bytes in use count toward its limit. So an object that fits no
// hole goes at the end, and the file need never be compacted.
constexpr std::uint64_t kLongestFile = std::uint64_t{1} << 62;

// A file system frees whole blocks, so the free parts of those at either end are erased too.
constexpr std::uint64_t kLargestBlock = 64 * kKiB;

}  // namespace

SpillFile::SpillFile(Disk* disk, std::uint64_t limit, Duration patience, const Time& now)
    : disk_(disk),
      limit_(disk == nullptr ? 0 : limit),
      patience_(patience),
      now_(now),
      ranges_(kLongestFile) {}

std::optional<std::uint64_t> SpillFile::allocate(std::uint64_t length) {
  const auto range = used() + length <= limit_ ? ranges_.allocate(length) : std::nullopt;
  return range ? std::optional(range->offset) : std::nullopt;
}

void SpillFile::release(const std::vector<Extent>& ranges) {
  if (ranges.empty()) return;
  std::vector<Extent> erased;
  erased.reserve(ranges.size());
  for (const Extent& range : ranges) {
    const Extent hole = ranges_.release(range);
    const std::uint64_t from = std::max(hole.offset, range.offset / kLargestBlock * kLargestBlock);
    const std::uint64_t to = std::min(hole.end(), round_up(range.end(), kLargestBlock));
    erased.push_back({from, to - from});
  }
  disk_->erase(std::move(erased));
}

void SpillFile::write(Disk::Spans spans, Done done) {
  expect(std::move(done));
  disk_->write(std::move(spans));
}

void SpillFile::read(Disk::Spans spans, Done done) {
  expect(std::move(done));
  disk_->read(std::move(spans));
}

void SpillFile::expect(Done done) {
  if (jobs_.empty()) busy_since_ = now_;
  jobs_.push_back(std::move(done));
}

void SpillFile::on_done(bool succeeded) {
  const Done done = std::move(jobs_.front());
  jobs_.pop_front();
  busy_since_ = now_;
  if (!succeeded) ++failures_;
  done(succeeded);
}

}  // namespace plasmid
