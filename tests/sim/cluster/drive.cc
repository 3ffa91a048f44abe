#include "sim/cluster/drive.h"

#include <algorithm>

namespace plasmid::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::byte kRubbish{0xdb};

bool take_one(std::uint64_t& count) { return count > 0 && count-- > 0; }

}  // namespace

void Drive::queue(std::function<void(Core&)> finish) {
  const Time start = jobs_.empty() ? run_.now() : std::max(run_.now(), jobs_.back().ends);
  jobs_.push_back({start + run_.dice.spread(20us, 10ms), std::move(finish)});
}

void Drive::write(Spans spans) {
  queue([this, spans = std::move(spans)](Core& core) {
    const bool fails = take_one(writes_to_fail);
    for (const auto& [in_file, in_memory] : fails ? Spans() : spans) {
      file_.resize(std::max<std::size_t>(file_.size(), in_file + in_memory.length));
      std::ranges::copy(in_memory.of(*memory_), file().subspan(in_file).begin());
    }
    core.on_disk_done(!fails);
  });
}

void Drive::write_zeros(Extent range) {
  queue([this, range](Core& core) {
    file_.resize(std::max<std::size_t>(file_.size(), range.end()));
    std::ranges::fill(range.of(file()), std::byte{});
    core.on_disk_done(!take_one(writes_to_fail));
  });
}

void Drive::read(Spans spans) {
  queue([this, spans = std::move(spans), series = series_](Core& core) {
    if (series != series_) return core.on_disk_done(false);
    const bool fails = take_one(reads_to_fail);
    for (const auto& [in_file, in_memory] : spans) {
      const MutableBytes place = in_memory.of(*memory_);
      std::ranges::copy(file().subspan(in_file, place.size()), place.begin());
      if (fails) std::ranges::fill(place, kRubbish);
    }
    if (fails) on_failed_read();
    core.on_disk_done(!fails);
  });
}

void Drive::erase(std::vector<Extent> ranges) {
  queue([this, ranges = std::move(ranges)](Core& core) {
    for (const Extent& range : ranges) {
      const MutableBytes written = file().first(std::min<std::size_t>(file_.size(), range.end()));
      if (range.offset < written.size()) std::ranges::fill(written.subspan(range.offset), kRubbish);
    }
    core.on_disk_done(true);
  });
}

void Drive::dispatch(Core& core) {
  while (deadline() <= run_.now()) {
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    job.finish(core);
  }
}

}  // namespace plasmid::sim
